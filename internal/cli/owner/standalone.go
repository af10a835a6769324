package owner

import (
	"context"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

const (
	standaloneTries = 3
	// standaloneRest keeps sources that cannot be reached from costing each of
	// ten thousand sites its own wait.
	standaloneRest = 5 * time.Minute
)

// addStandalone gives k its standalone form, if it lacks that. The compact form
// serves meanwhile, so only a failure of the disk is an error.
func (s *site) addStandalone(ctx context.Context, k *kept) error {
	if k.standalone != nil || k.revoked || k.invalid || s.now().After(k.NotAfter) || !k.issuedUnder(s.Policy) {
		return nil
	}
	der := s.fetchStandalone(ctx, k.compact)
	if der == nil {
		return nil
	}
	if err := s.store(k, standaloneSuffix, der); err != nil {
		return err
	}
	k.standalone = der
	return nil
}

// soundStandalone reports whether the standalone form on disk is fit to be served.
func (s *site) soundStandalone(k *kept) bool {
	if !k.issuedUnder(s.Policy) || s.holds(standaloneFile, encodeCertificate(k.standalone)) { // two copies agree
		return true
	}
	err := s.revocations.updater.Verifier().Verify(k.standalone, "", s.now())
	return !errors.Is(err, verify.ErrInvalid) || verify.NeedsView(err)
}

func (s *session) fetchStandalone(ctx context.Context, compact []byte) []byte {
	for try := 1; time.Now().UnixNano() >= s.restUntil.Load(); try++ {
		der, err := s.builder.Standalone(ctx, compact)
		if err == nil || errors.Is(err, window.ErrNoStandalone) {
			return der
		}
		if try == standaloneTries || !pace.For(ctx, 2*time.Second) {
			s.restUntil.Store(time.Now().Add(standaloneRest).UnixNano())
			s.once("Warning: there is no %s yet, and lantern renew will try again: %v", standaloneFile, err)
		}
	}
	return nil
}
