package observe

import (
	"errors"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// checkLifetimes replays the windows before end to a relying party, with one
// certificate from each batch. Once it has verified, it must do so in every
// window that lists its batch, and not in the next. checkLifetimes returns how
// many did that from their own window on.
func (o *Observer) checkLifetimes(end uint64) (expired int) {
	verifier := verify.New(o.policy)
	verifiedFrom := make(map[uint64]uint64) // by batch
	for n := o.first; n < end; n++ {
		w := o.ledger.batch(n).window
		if err := verifier.Update(window.View{w}.WithLists(verifier.View(), o.audit.lists[n])); err != nil {
			o.violations.Addf(judge.TwoHeads, "a relying party refuses window %d: %v", n, err)
			break
		}
		for b := max(w.First(), o.first); b <= n; b++ {
			der := o.audit.samples[b]
			if der == nil {
				continue
			}
			err := verifier.Verify(der, "", o.policy.Close(n))
			if errors.Is(err, verify.ErrRevoked) && len(o.Scenario.Revocations) > 0 {
				continue // Package revoker judges that.
			}
			_, before := verifiedFrom[b]
			if _, early := errors.AsType[*verify.MissingSignersError](err); err != nil && (before || !early) {
				o.violations.Addf(judge.WrongLifetime, "a certificate of batch %d fails in window %d: %v", b, n, err)
			} else if err == nil && !before {
				verifiedFrom[b] = n
			}
		}
		b := w.First() - 1
		if from, ok := verifiedFrom[b]; ok && o.checkExpired(verifier, b) && from == b {
			expired++
		}
	}
	return expired
}

// checkExpired uses a time at which the certificate is in date, so that only the
// window can refuse it.
func (o *Observer) checkExpired(verifier *verify.Verifier, batch uint64) bool {
	err := verifier.Verify(o.audit.samples[batch], "", o.policy.NotAfter(batch))
	if !errors.Is(err, verify.ErrExpired) {
		o.violations.Addf(judge.WrongLifetime, "a certificate of batch %d has left the window, and verifying it gives: %v", batch, err)
	}
	return errors.Is(err, verify.ErrExpired)
}
