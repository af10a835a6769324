package owner

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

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

// keyFileOf returns the file that has a request's key, or "".
func (f *folder) keyFileOf(r *request.Request) string {
	for _, file := range []string{savedKeyFile(r.Key), nextKeyFile} {
		if f.findKey(r.Key, file) != nil {
			return f.path(file)
		}
	}
	return ""
}

// dropped returns a site's dropped and unfinished requests that may have live certificates, for keys that no other job revokes.
func (job Revocation) dropped(others []Revocation) (requests []*request.Request, err error) {
	f := &folder{dir: job.Certificate}
	unfinished, err := load(f, pendingFile, parsePending)
	if err == nil && unfinished != nil && f.keyFileOf(unfinished.request) != "" {
		requests = append(requests, unfinished.request)
	}
	files, _ := fs.Glob(os.DirFS(f.path(keysDir)), "*"+droppedSuffix) // The pattern is sound.
	for _, file := range files {
		r, unreadable := userfile.Load(f.path(filepath.Join(keysDir, file)), request.Parse)
		if err = errors.Join(err, unreadable); unreadable == nil {
			requests = append(requests, r)
		}
	}
	return slices.DeleteFunc(requests, func(r *request.Request) bool {
		return time.Now().After(job.Policy.NotAfter(r.Batch+runPeriods)) || slices.ContainsFunc(others, func(other Revocation) bool {
			key, _ := userfile.Load(other.Key, userfile.PublicKey)
			return bytes.Equal(key, r.Key)
		})
	}), err
}

// revokeDropped lists a dropped request's key as compromised, if the request is issued.
func (job Revocation) revokeDropped(ctx context.Context, r *request.Request) (string, error) {
	outcome := client.New(job.Policy, job.Client).Wait(ctx, r)[0]
	if outcome.Certificate == nil {
		if ctx.Err() != nil {
			return "", fmt.Errorf("cannot tell whether the request %v was issued: %w", r.ID(job.Policy), outcome.Err)
		}
		if errors.As(outcome.Err, new(*client.UnusableError)) {
			return "", fmt.Errorf("the key of request %v is not revoked: %w; it is valid if they do, so run this again then", r.ID(job.Policy), outcome.Err)
		}
		return "", nil
	}
	if job.Key = (&folder{dir: job.Certificate}).keyFileOf(r); job.Key == "" {
		return "", fmt.Errorf("the request %v was issued, but its key is not in the directory, so this has not revoked it", r.ID(job.Policy))
	}
	return revokeCertificate(ctx, job, outcome.Certificate)
}
