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

// dropped returns a site's dropped requests that may have live certificates, for keys that no other job revokes.
func (job Revocation) dropped(others []Revocation) (requests []*request.Request, err error) {
	f := &folder{dir: job.Certificate}
	files, _ := fs.Glob(os.DirFS(f.path(keysDir)), "*"+droppedSuffix) // The pattern is sound.
	for _, file := range files {
		r, unreadable := userfile.Load(f.path(filepath.Join(keysDir, file)), request.Parse)
		if err = errors.Join(err, unreadable); unreadable != nil || time.Now().After(job.Policy.NotAfter(r.Batch+runPeriods)) {
			continue
		}
		if !slices.ContainsFunc(others, func(other Revocation) bool {
			key, _ := userfile.Load(other.Key, userfile.PublicKey)
			return bytes.Equal(key, r.Key)
		}) {
			requests = append(requests, r)
		}
	}
	return requests, err
}

// revokeDropped lists a dropped request's key as compromised, if the request is issued.
func (job Revocation) revokeDropped(ctx context.Context, r *request.Request) (string, error) {
	outcome := client.New(job.Policy, job.Client).Wait(ctx, r)[0]
	if outcome.Certificate == nil {
		if ctx.Err() != nil {
			return "", fmt.Errorf("cannot tell whether the dropped request %v was issued: %w", r.ID(job.Policy), outcome.Err)
		}
		return "", nil
	}
	job.Key = filepath.Join(job.Certificate, savedKeyFile(r.Key))
	return revokeCertificate(ctx, job, outcome.Certificate)
}
