// Package chromium writes a profile with which an unmodified Chromium trusts
// Lantern certificates.
//
// Chromium takes a list of heads on trust, and knows nothing of operators. So the
// heads come from a verified view, and each entry that lacks a quorum of
// validators among its signers is marked as revoked, beside those that the
// consortium has revoked.
package chromium

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// A Profile is a user data directory of Chromium's.
type Profile struct {
	Dir    string
	Policy *policy.Policy
	// Log supplies entries, if any must be read. If it is nil, that is an error.
	Log *logsearch.Log
	// Progress is told of each batch that has been read.
	Progress func(done, total int)
}

// own returns the path of a file that Chromium does not read.
func (p *Profile) own(kind string) string {
	hash := p.Policy.Hash()
	return filepath.Join(p.Dir, fmt.Sprintf("lantern-%x.%s", hash[:4], kind))
}

// StateFile makes the directory, and returns the place in it for a view.
func (p *Profile) StateFile() (string, error) { return p.own("view"), os.MkdirAll(p.Dir, 0o700) }

// Write makes the profile trust a verified view, less what that revokes, and returns
// the number of entries that it marked for lack of signing validators. If it cannot
// tell which entries to mark, or the profile has had a newer window, it leaves the profile as it was.
func (p *Profile) Write(ctx context.Context, view window.View, now time.Time) (short uint64, err error) {
	if err := view[0].CheckLists(); err != nil {
		return 0, err
	}
	if err := os.MkdirAll(p.Dir, 0o700); err != nil {
		return 0, err
	}
	if err := p.checkComponents(); err != nil {
		return 0, err
	}
	lock := flock.New(p.own("lock"))
	if _, err := lock.TryLockContext(ctx, 100*time.Millisecond); err != nil {
		return 0, fmt.Errorf("locking %s: %w", lock.Path(), err)
	}
	defer lock.Close()
	if view, err = p.advance(view); err != nil {
		return 0, fmt.Errorf("the profile is left as it was: %w", err)
	}
	ranges, err := p.short(ctx, view)
	if err != nil {
		return 0, err
	}
	compromised, err := p.compromised(ctx, view)
	if err != nil {
		return 0, err
	}
	revoked := revocation.Merge(view[0].Revoked(), revocation.New(ranges, nil), revocation.New(compromised, nil))
	for _, f := range files(view.Newest(p.Policy), view[0].Window, revoked, now) {
		if err := writeFile(filepath.Join(p.Dir, f.component, componentVersion, f.name), f.data); err != nil {
			return 0, err
		}
	}
	for _, r := range ranges {
		short += r.End - r.Start
	}
	return short, nil
}

// advance adds a view to the profile's own, and returns the two merged.
func (p *Profile) advance(view window.View) (window.View, error) {
	u, err := mtctls.NewUpdater(p.Policy, mtctls.Options{StateFile: p.own("view")})
	if err != nil {
		return nil, err
	}
	err = u.Learn(view)
	return u.Verifier().View(), err
}

// checkComponents refuses a profile in which Chromium would pass ours over.
func (p *Profile) checkComponents() error {
	for _, component := range []string{issuersComponent, headsComponent} {
		versions, _ := os.ReadDir(filepath.Join(p.Dir, component)) // a new profile has none
		for _, v := range versions {
			if v.IsDir() && v.Name() != componentVersion {
				return fmt.Errorf("the browser has downloaded %s, and would read that instead: remove it, or use a new directory",
					filepath.Join(p.Dir, component, v.Name()))
			}
		}
	}
	return nil
}

func writeFile(path string, data []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}
