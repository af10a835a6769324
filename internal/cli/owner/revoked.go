package owner

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/window"
)

var errCompromised = errors.New("its key is listed as compromised, and is never certified again: make a new one, and run lantern request with it")

// revocations is what a run knows to be revoked. It fetches the public lists and names
// no certificate, so one call serves any number of sites.
type revocations struct {
	updater *mtctls.Updater

	mu    sync.Mutex
	until time.Time // when the next batch closes, and the lists may change
}

// newestWindow returns a window that carries the live lists. If none is to be had it has
// no lists: that must not hold up the renewals that are due.
func (s *session) newestWindow(ctx context.Context) *window.Window {
	r := &s.revocations
	r.mu.Lock()
	defer r.mu.Unlock()
	if !time.Now().Before(r.until) {
		err := r.updater.Refresh(ctx)
		r.until = s.Policy.Close(s.Policy.OpenBatch(time.Now()))
		if err != nil && ctx.Err() == nil {
			r.until = time.Now().Add(standaloneRest)
			s.once("Warning: cannot tell whether any certificate has been revoked: %v", err)
		}
	}
	if view := r.updater.Verifier().View(); len(view) > 0 {
		return view[0].Window
	}
	return new(window.Window)
}

// markRevoked notes which of a site's certificates are revoked.
func (s *session) markRevoked(ctx context.Context, all []*kept) {
	for _, k := range all {
		if k.issuedUnder(s.Policy) {
			_, k.revoked = s.newestWindow(ctx).Revocation(k.Index, k.KeyHash)
		}
	}
}

// compromised reports whether a key is on a list that the run has seen.
func (s *session) compromised(spki []byte) bool {
	view := s.revocations.updater.Verifier().View()
	return len(view) > 0 && view[0].Revoked().HasKey(sha256.Sum256(spki))
}

// soundSubject is subject, but for a key that is compromised. It changes the directory's
// own, and refuses one that the owner gave.
func (s *site) soundSubject(change bool) ([]byte, error) {
	spki, err := s.subject(change)
	if err != nil || !s.compromised(spki) {
		return spki, err
	}
	if s.settings.PublicKey != "" || s.settings.Key != "" {
		return nil, errCompromised
	}
	if err := s.remove(nextKeyFile); err != nil {
		return nil, err
	}
	return s.subject(true)
}
