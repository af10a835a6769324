// Package verify decides whether to trust a Lantern certificate.
//
// A certificate is trusted if it is in date and for the name, its proof leads
// to the head that the newest known window lists for its batch, and a quorum of
// the operators that validated it have each signed a window with that head.
// The last rule makes the operators that checked the domain and the operators
// that vouch for the batch the same ones.
//
// That is the compact form. The standalone form carries the signatures of a quorum
// of its validators on that head, so it needs no window.
//
// A certificate of either form is refused if a revocation list of the newest known
// window has its index, its key, or its key's negated point. A verifier knows of no
// revocation after that window, and with no window it knows of none at all.
//
// Operators and their keys are those in force for the certificate's batch. A view
// brings the amendments that it needs, so the founding policy is enough for ever.
//
// The package does no I/O and reads no clock outside the TLS hook. The caller
// supplies views; package mtctls fetches them.
package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// maxSlowClock is how far ahead of the clock a standalone certificate may start.
// Its signatures prove that its batch has closed, but not how long ago: with no
// bound, a clock that was reset would take every certificate ever issued.
const maxSlowClock = time.Hour

// Verifier verifies the certificates of one consortium. It is safe for
// concurrent use, and Verify never waits for Update.
type Verifier struct {
	policy *policy.Policy

	updating sync.Mutex                  // held while view is replaced
	view     atomic.Pointer[window.View] // never nil
}

// New returns a verifier that trusts only standalone certificates until its first
// Update.
func New(p *policy.Policy) *Verifier {
	v := &Verifier{policy: p}
	v.view.Store(new(window.View))
	return v
}

// View returns all that the verifier has learned, or nil before the first
// Update. Giving it to a new verifier restores this one's state, which keeps a
// restart from being a rollback. The caller must not change it.
func (v *Verifier) View() window.View { return *v.view.Load() }

// Policy returns the newest policy that the verifier knows.
func (v *Verifier) Policy() *policy.Policy { return v.View().Newest(v.policy) }

// Verify returns nil if the DER certificate, of either form, is to be trusted for
// the DNS name at the given time. As in crypto/x509, an empty name is not checked.
//
// No batch is signed before its close, so the time is taken to be no earlier than
// the close of the newest window held.
//
// An error wraps one of this package's Err values, or is a *MissingSignersError.
func (v *Verifier) Verify(der []byte, name string, now time.Time) error {
	c, err := mtc.ParseCertificate(der)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if c.CAID != v.policy.CAID {
		return fmt.Errorf("%w: its issuer is CA %s, not %s", ErrInvalid, c.CAID, v.policy.CAID)
	}
	batch, ok := v.policy.BatchOf(c.NotBefore)
	switch {
	case !ok:
		return fmt.Errorf("%w: no batch closed at %s", ErrInvalid, c.NotBefore.Format(time.RFC3339))
	case !c.NotAfter.Equal(v.policy.NotAfter(batch)):
		// Or keys that were retired long ago could date a certificate back, and let it last.
		return fmt.Errorf("%w: it ends at %s, unlike those of batch %d", ErrInvalid, c.NotAfter.Format(time.RFC3339), batch)
	case now.Unix() > c.NotAfter.Unix():
		return fmt.Errorf("%w: it was valid until %s", ErrExpired, c.NotAfter.Format(time.RFC3339))
	case name != "" && !slices.ContainsFunc(c.Names, func(pattern string) bool { return matches(pattern, name) }):
		return fmt.Errorf("%w: it is for %q, not %q", ErrWrongName, c.Names, name)
	}
	view := v.View()
	trusted, err := trustedHead(view, batch)
	standalone, early := len(c.Signatures) > 0, c.NotBefore.Sub(now)
	switch {
	case errors.Is(err, ErrWindowTooOld) && standalone && early <= maxSlowClock:
		return cmp.Or(checkRevoked(view, c), verifyAhead(view, view.Newest(v.policy), c, batch))
	case errors.Is(err, ErrWindowTooOld) && early > 0:
		return fmt.Errorf("%w: it is valid from %s; if the clock is slow, the %w", ErrNotYetValid, c.NotBefore.Format(time.RFC3339), err)
	case err != nil:
		return err
	}
	head, err := c.Head()
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	case head != trusted:
		return fmt.Errorf("%w: its proof does not lead to the signed head of batch %d", ErrInvalid, batch)
	}
	if err := checkRevoked(view, c); err != nil {
		return err
	}
	if standalone {
		return verifySignatures(view.Newest(v.policy), c)
	}
	return verifySigners(view.Newest(v.policy).At(batch), c, batch, view.Signers(batch))
}

func checkRevoked(view window.View, c *mtc.Certificate) error {
	if len(view) == 0 {
		return nil
	}
	if how, revoked := view[0].RevocationOfEither(c.Index, c.KeyHash, func() []byte { return c.PublicKey }); revoked {
		return &RevokedError{how}
	}
	return nil
}

// verifyAhead judges a standalone certificate of a batch that the view has not reached.
// Far enough ahead, signatures that fail may be by keys which an amendment brought in.
func verifyAhead(view window.View, p *policy.Policy, c *mtc.Certificate, batch uint64) error {
	err := verifySignatures(p, c)
	if err == nil || batch < policy.Delay || len(view) > 0 && batch-view[0].Number <= policy.Delay {
		return err
	}
	return fmt.Errorf("%w, %w", err, errMayBeAmended)
}

// verifySignatures judges a standalone certificate by the signatures in it.
func verifySignatures(p *policy.Policy, c *mtc.Certificate) error {
	if err := window.VerifyStandalone(p, c); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// verifySigners judges a compact certificate by the signers of its batch, for which
// p is in force.
func verifySigners(p *policy.Policy, c *mtc.Certificate, batch uint64, signers policy.Set) error {
	validators := policy.Set(c.Validators) & p.Members()
	switch quorum := p.Quorum; {
	case validators.Len() < quorum:
		return fmt.Errorf("%w: it has %d validators, want %d", ErrInvalid, validators.Len(), quorum)
	case (validators & signers).Len() < quorum:
		return &MissingSignersError{Batch: batch, Validators: validators, Signers: signers, Quorum: quorum}
	}
	return nil
}

func trustedHead(view window.View, batch uint64) (mtc.Subtree, error) {
	if len(view) == 0 {
		return mtc.Subtree{}, fmt.Errorf("%w: none is loaded", ErrWindowTooOld)
	}
	newest := view[0]
	head, ok := newest.Batch(batch)
	switch {
	case ok:
		return head, nil
	case batch > newest.Number:
		return head, fmt.Errorf("%w: it ends at batch %d, and the certificate claims batch %d", ErrWindowTooOld, newest.Number, batch)
	}
	return head, fmt.Errorf("%w: its batch %d has left window %d", ErrExpired, batch, newest.Number)
}

// matches reports whether a certificate's lower-case name covers name. A
// wildcard stands for one whole label (RFC 9525, section 6.3).
func matches(pattern, name string) bool {
	name = strings.Map(lowerASCII, strings.TrimSuffix(name, "."))
	if parent, wild := strings.CutPrefix(pattern, "*."); wild {
		label, rest, _ := strings.Cut(name, ".")
		return label != "" && rest == parent
	}
	return pattern == name
}

// lowerASCII leaves other letters alone: Unicode folds the Kelvin sign to "k".
func lowerASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}
