package owner

import (
	"errors"
	"path/filepath"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/request"
)

// A request that a site drops unfinished may be issued all the same. Its key stays in keysDir,
// where a thief would find it, so the request stays there too, to lead to that certificate.

const droppedSuffix = ".dropped"

// noteDropped is called before the site's unfinished request is given up.
func (s *site) noteDropped() error {
	if s.pending == nil || !s.has(savedKeyFile(s.pending.request.Key)) {
		return nil
	}
	return errors.Join(s.write(filepath.Join(keysDir, s.pending.ID.String()+droppedSuffix), s.pending.Request), s.sync(keysDir))
}

// noteEnded is noteDropped for a request that has failed, if it may yet have a certificate.
func (s *site) noteEnded(cause error) error {
	if _, rejected := errors.AsType[*client.RejectedError](cause); rejected || !s.sent {
		return nil
	}
	return s.noteDropped()
}

// unfinished returns the site's request, and those that it has dropped.
func (f *folder) unfinished() (requests []*request.Request, _ error) {
	current, err := load(f, pendingFile, parsePending)
	if err == nil && current != nil {
		requests = append(requests, current.request)
	}
	dropped, damaged := f.dropped()
	return append(requests, dropped...), errors.Join(err, damaged)
}

func (f *folder) dropped() (requests []*request.Request, err error) {
	files, unlisted := f.list(keysDir, droppedSuffix)
	for _, file := range files {
		r, unreadable := userfile.Load(f.path(file), request.Parse)
		if err = errors.Join(err, unreadable); unreadable == nil {
			requests = append(requests, r)
		}
	}
	return requests, errors.Join(err, unlisted)
}
