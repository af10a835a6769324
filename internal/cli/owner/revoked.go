package owner

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

var errCompromised = errors.New("its key is listed as compromised, and is never certified again: make a new one, and run lantern request with it")

// revocations is what a run knows to be revoked. It fetches the public lists and names
// no certificate, so one call serves any number of sites.
type revocations struct {
	updater *mtctls.Updater

	mu       sync.Mutex
	until    time.Time // when the next batch closes, and the lists may change
	caughtUp bool
}

// newestWindow returns a window that carries the live lists. If none is to be had it has
// no lists: that must not hold up the renewals that are due.
func (s *session) newestWindow(ctx context.Context) *window.Window {
	r := &s.revocations
	r.mu.Lock()
	defer r.mu.Unlock()
	if !s.now().Before(r.until) {
		refresh := r.updater.Refresh
		if s.Policy.OpenBatch(s.now()) == 0 { // There is no window, unless our clock is slow.
			refresh = s.catchUp
		}
		err := refresh(ctx)
		if view := r.updater.Verifier().View(); len(view) > 0 {
			err = errors.Join(err, s.client.Learn(view))
			if err == nil {
				err = s.catchUp(ctx)
			}
			s.warnOfClock(r.updater.Verifier().View()[0].Window)
		}
		r.until = s.Policy.Close(s.Policy.OpenBatch(s.now()))
		if err != nil && ctx.Err() == nil {
			r.until = s.now().Add(sourceRest)
			s.once("Warning: cannot tell whether any certificate has been revoked: %v", err)
		}
	}
	if view := r.updater.Verifier().View(); len(view) > 0 {
		return view[0].Window
	}
	return new(window.Window)
}

// catchUp hears more operators, once in a run, since a refresh ends with the window that
// the local clock expects. It needs the lock of s.revocations.
func (s *session) catchUp(ctx context.Context) error {
	r := &s.revocations
	if r.caughtUp {
		return nil
	}
	r.caughtUp = true
	view := s.client.CatchUp(ctx)
	if err := r.updater.Verifier().Update(view); len(view) > 0 && !errors.Is(err, verify.ErrRollback) {
		return err
	}
	return nil
}

// blind reports whether the run has no window, and so knows of no new revocation.
func (s *session) blind() bool { return len(s.revocations.updater.Verifier().View()) == 0 }

// judge notes whether a certificate is revoked or invalid, as far as the site's record and
// the run's window show.
func (s *site) judge(ctx context.Context, k *kept) {
	k.revoked = s.has(k.file(revokedSuffix))
	if k.revoked || s.Policy == nil || !k.issuedUnder(s.Policy) || s.fresh.is(k) {
		return
	}
	k.revoked = s.newestWindow(ctx).Revoked().HasIndex(k.Index) || s.compromised(k.PublicKey)
	k.invalid = s.isInvalid(k.der())
	k.fast = s.revocations.updater.Fast()
}

// isInvalid reports whether a certificate is sure not to verify, whatever later windows say.
func (s *session) isInvalid(der []byte) bool {
	err := s.revocations.updater.Verifier().Verify(der, "", s.now())
	return errors.Is(err, verify.ErrInvalid) && !verify.NeedsView(err)
}

// verify checks a certificate that no request of this run has brought.
func (s *session) verify(ctx context.Context, der []byte) error {
	s.newestWindow(ctx) // so that a revocation is known
	return s.revocations.updater.Verify(ctx, der, "")
}

// compromised reports whether a key, or its negated point, is on a list that the run has seen.
func (s *session) compromised(spki []byte) bool {
	view := s.revocations.updater.Verifier().View()
	if len(view) == 0 || len(view[0].Revoked().Keys()) == 0 {
		return false
	}
	list, twin := view[0].Revoked(), revocation.Negated(spki)
	return list.HasKey(sha256.Sum256(spki)) || twin != nil && list.HasKey(sha256.Sum256(twin))
}

// soundSubject is subject, but for a key that is compromised. It changes the directory's
// own, and refuses one that the owner gave.
func (s *site) soundSubject(change bool) ([]byte, error) {
	spki, err := s.subject(change)
	if err != nil || !s.compromised(spki) && !s.isStolen(spki) {
		return spki, err
	}
	if s.isStolen(spki) && s.settings.Key != "" {
		return nil, fmt.Errorf("the key in %s is stolen, and only you can replace it: put a new one there", s.path(s.settings.Key))
	}
	if s.isStolen(spki) && s.settings.PublicKey != "" {
		return nil, errors.New("the key of its CSR is stolen, and only you can replace it: run lantern request with a CSR for a new one")
	}
	return s.rekey()
}

// rekey returns a key in place of one that is compromised.
func (s *site) rekey() ([]byte, error) {
	if s.settings.PublicKey != "" || s.settings.Key != "" {
		return nil, errCompromised
	}
	if err := s.remove(nextKeyFile); err != nil {
		return nil, err
	}
	return s.subject(true)
}
