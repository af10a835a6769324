package owner

import (
	"bytes"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A stray key is one that a site has asked with lately, and has neither a certificate nor a request
// for. Earlier releases kept no record of a request that they dropped, so only the log can say if it was issued.

// strays returns the files of a site's stray keys.
func (job Revocation) strays(others []Revocation, dropped []*request.Request) (files []string) {
	var known [][]byte
	for _, other := range others {
		key, _ := userfile.Load(other.Key, userfile.PublicKey)
		known = append(known, key)
	}
	for _, r := range dropped {
		known = append(known, r.Key)
	}
	f := &folder{dir: job.Certificate}
	saved, _ := fs.Glob(os.DirFS(f.dir), keysDir+"/*.key") // The pattern is sound.
	saved = only(saved, func(file string) bool {           // A key is saved after all that an earlier release did with it.
		info, err := os.Stat(f.path(file))
		return err == nil && time.Now().Before(job.Policy.NotAfter(job.Policy.OpenBatch(info.ModTime())+runPeriods))
	})
	for _, file := range append(saved, nextKeyFile) { // not keyFile, where the owner may have put the new key of several sites
		private, err := f.readKey(file)
		if err != nil {
			continue
		}
		key, err := userfile.SPKI(private)
		if err == nil && !slices.ContainsFunc(known, func(other []byte) bool { return bytes.Equal(other, key) }) {
			files, known = append(files, f.path(file)), append(known, key)
		}
	}
	return files
}

// revokeStrays lists as compromised each stray key that has a live entry.
func (job Revocation) revokeStrays(ctx context.Context, files []string) (_ string, err error) {
	if len(files) == 0 {
		return "", nil
	}
	keys := make([]crypto.Signer, len(files))
	for i, file := range files {
		if keys[i], err = userfile.Load(file, userfile.PrivateKey); err != nil {
			return "", err
		}
	}
	_, _ = fmt.Fprintf(job.Progress, "Searching the log for %d keys that have no certificate in the directory.\n", len(keys))
	log, err := logsearch.OpenWith(job.Policy, nil, job.Client.HTTP)
	if err != nil {
		return "", err
	}
	return job.revokeFound(ctx, log, keys, files)
}

// revokeFound lists as compromised each key that has a live entry.
func (job Revocation) revokeFound(ctx context.Context, log *logsearch.Log, keys []crypto.Signer, files []string) (_ string, err error) {
	public := make([][]byte, len(keys))
	for i, key := range keys {
		if public[i], err = userfile.SPKI(key); err != nil {
			return "", err
		}
	}
	found, unread := log.Newest(ctx, public)
	if unread != nil {
		unread = fmt.Errorf("cannot tell whether the keys in %v have certificates: %w", files, unread)
	}
	var revocations []func() (string, error)
	for i, der := range found {
		if cert, err := mtc.ParseCertificate(der); err == nil && time.Now().Before(cert.NotAfter) {
			job := job
			job.signer = keys[i]
			revocations = append(revocations, func() (string, error) { return revokeCertificate(ctx, job, der) })
		}
	}
	said, err := sideBySide(revocations)
	return said, errors.Join(err, unread)
}
