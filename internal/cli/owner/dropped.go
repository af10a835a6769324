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

const (
	droppedSuffix = ".dropped"
	// A site that keeps failing has one more of these at each run, so they stay only while their certificates could be live.
	rejectedSuffix = ".rejected"
)

// noteDropped is called before the site's unfinished request is given up.
func (s *site) noteDropped() error { return s.notePending(droppedSuffix) }

func (s *site) notePending(suffix string) error {
	if s.pending == nil || !s.has(savedKeyFile(s.pending.request.Key)) {
		return nil
	}
	return errors.Join(s.write(filepath.Join(keysDir, s.pending.ID.String()+suffix), s.pending.Request), s.sync(keysDir))
}

// noteEnded is noteDropped for a request that has failed, if it may yet have a certificate.
func (s *site) noteEnded(cause error) error {
	switch rejection, rejected := errors.AsType[*client.RejectedError](cause); {
	case rejected && !rejection.Until.IsZero():
		s.forgetRejected()
		return s.notePending(rejectedSuffix)
	case rejected || !s.sent:
		return nil
	}
	return s.noteDropped()
}

// forgetRejected removes the rejected requests that can have no live certificate. Failing only wastes space.
func (s *site) forgetRejected() {
	files, _ := s.list(keysDir, rejectedSuffix)
	for _, file := range files {
		if r, err := userfile.Load(s.path(file), request.Parse); err == nil && !s.mayBeLive(r) {
			_ = s.remove(file)
		}
	}
}

// mayBeLive reports whether a certificate of a request could be valid now or later.
func (s *session) mayBeLive(r *request.Request) bool {
	return s.now().Before(s.Policy.NotAfter(r.Batch + max(runPeriods, s.client.Policy().At(r.Batch).Lifetime)))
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
	rejected, _ := f.list(keysDir, rejectedSuffix) // It fails as the first does.
	for _, file := range append(files, rejected...) {
		r, unreadable := userfile.Load(f.path(file), request.Parse)
		if err = errors.Join(err, unreadable); unreadable == nil {
			requests = append(requests, r)
		}
	}
	return requests, errors.Join(err, unlisted)
}
