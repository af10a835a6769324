package owner

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A revoked certificate leaves keptDir, and its entry stays in the log. Its key may be a thief's
// by now, so a copy in keysDir lets a watch know that one entry.
const retiredSuffix = ".retired"

// noteRetired is called before a certificate leaves keptDir.
func (s *site) noteRetired(k *kept, now time.Time) error {
	if !k.revoked || now.After(k.NotAfter) {
		return s.remove(inKeys(k.Certificate, requestSuffix))
	}
	if err := s.makeDir(keysDir); err != nil {
		return err
	}
	return errors.Join(s.write(inKeys(k.Certificate, retiredSuffix), encodeCertificate(k.der())), s.sync(keysDir))
}

// inKeys names a file about a certificate in keysDir.
func inKeys(c *mtc.Certificate, suffix string) string {
	return filepath.Join(keysDir, filepath.Base((&kept{Certificate: c}).file(suffix)))
}

// A request can have more entries than the one that the site got, so each certificate has a note of its request's ID.
const requestSuffix = ".request"

// noteRequest is for the certificate that has answered the site's request. To lose the note risks only a false alarm.
func (s *site) noteRequest(k *kept) {
	_ = errors.Join(s.makeDir(keysDir), s.write(inKeys(k.Certificate, requestSuffix), []byte(s.pending.ID.String())))
}

// requestOf returns the ID that is noted for a certificate, or nil.
func (f *folder) requestOf(c *mtc.Certificate) *request.ID {
	var id request.ID
	if text, _ := os.ReadFile(f.path(inKeys(c, requestSuffix))); id.UnmarshalText(text) != nil {
		return nil
	}
	return &id
}

// Holdings returns what the sites in and below dirs vouch for: the key of each unfinished request, and of each
// certificate that is not revoked, for its names; and that of each other certificate and dropped request,
// for that request's entries. It only reads. If it has found the sites, and only some files cannot be read, the error has [logsearch.ErrKeysUnread].
func Holdings(p *policy.Policy, dirs []string) (keys []logsearch.Key, err error) {
	held := func(spki []byte, names []string) {
		keys = append(keys, logsearch.Key{Hash: sha256.Sum256(spki), Whole: spki, Names: names})
	}
	sites := findSites(dirs, func(dir string, failure error) {
		err = errors.Join(err, &fs.PathError{Op: "reading", Path: dir, Err: failure})
	})
	found := err == nil
	for _, dir := range sites {
		f := &folder{dir: dir}
		unfinished, unread := load(f, pendingFile, parsePending) // first, since a renewal may be turning it into a certificate
		if unread == nil && unfinished != nil {
			held(unfinished.request.Key, unfinished.request.Names)
		}
		retired := func(c *mtc.Certificate) {
			keys = append(keys, logsearch.Key{Hash: c.KeyHash, Entry: new(c.Index), Request: f.requestOf(c)})
		}
		dropped, _ := f.dropped() // To lose one risks only a false alarm.
		for _, r := range dropped {
			keys = append(keys, logsearch.Key{Hash: sha256.Sum256(r.Key), Request: new(r.ID(p))})
		}
		err = errors.Join(err, unread,
			f.eachCertificate(keptDir+"/*"+compactSuffix, func(c *mtc.Certificate) { held(c.PublicKey, c.Names) }),
			f.eachCertificate(keptDir+"/*"+revokedSuffix, retired),
			f.eachCertificate(keysDir+"/*"+retiredSuffix, retired))
	}
	if found && err != nil {
		err = fmt.Errorf("%w: %w", logsearch.ErrKeysUnread, err)
	}
	return keys, err
}

func (f *folder) eachCertificate(pattern string, visit func(*mtc.Certificate)) (unread error) {
	files, _ := fs.Glob(os.DirFS(f.dir), pattern) // The pattern is sound.
	for _, file := range files {
		c, err := userfile.Load(f.path(file), userfile.Lantern)
		if err == nil {
			visit(c)
		} else if !errors.Is(err, fs.ErrNotExist) { // A renewal may be running.
			unread = errors.Join(unread, err)
		}
	}
	return unread
}
