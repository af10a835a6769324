// Package verify decides whether to trust a Lantern certificate.
//
// A certificate is trusted if it is in date and for the name, its proof leads
// to a subtree that the newest known window lists for its batch, and a quorum of
// the operators that validated it have each signed a window with that subtree or,
// if the policy is instant, the log up to a slice that has the entry.
// The last rule makes the operators that checked the domain and the operators
// that vouch for the batch the same ones.
//
// That is the compact form. The standalone form carries the signatures of a quorum
// of its validators on a subtree with its entry, so it needs no window.
//
// A certificate of either form is refused if a revocation list of the newest known
// window has its index, its key, or its key's negated point. A verifier knows of no
// revocation after that window, and with no window it knows of none at all.
//
// Operators, the draft and whether slices count are those in force for the certificate's batch. A view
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
// Its signatures prove that its start has come, but not how long ago: with no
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
	// Any other validity would let keys that were retired long ago date a certificate
	// back, and let it last.
	batch, ok := v.policy.BatchOfValidity(c.NotBefore, c.NotAfter)
	switch {
	case !ok:
		return fmt.Errorf("%w: no batch is valid from %s to %s", ErrInvalid, c.NotBefore.Format(time.RFC3339), c.NotAfter.Format(time.RFC3339))
	case now.Unix() > c.NotAfter.Unix():
		return fmt.Errorf("%w: it was valid until %s", ErrExpired, c.NotAfter.Format(time.RFC3339))
	case name != "" && !slices.ContainsFunc(c.Names, func(pattern string) bool { return matches(pattern, name) }):
		return fmt.Errorf("%w: it is for %q, not %q", ErrWrongName, c.Names, name)
	}
	view := v.View()
	p := view.Newest(v.policy)
	err = checkListed(view, batch)
	standalone, early := len(c.Signatures) > 0, c.NotBefore.Sub(now)
	switch {
	case errors.Is(err, ErrWindowTooOld) && standalone && early <= maxSlowClock:
		return cmp.Or(checkRevoked(view, c), mayBeAmended(verifyAhead(view, p, c, batch), view, lastSigned(p, c, batch, now)))
	case errors.Is(err, ErrWindowTooOld) && early > 0:
		return fmt.Errorf("%w: it is valid from %s; if the clock is slow, the %w", ErrNotYetValid, c.NotBefore.Format(time.RFC3339), err)
	case err != nil:
		return err
	}
	direct, err := checkPlace(view[0].Window, p, c, batch)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := checkRevoked(view, c); err != nil {
		return err
	}
	if direct && (!standalone || p.Sliced(c.NotBefore, c.NotAfter)) {
		// As the draft has it, signatures do not matter on a subtree that is trusted.
		if err := verifySigners(p.At(batch), c, batch, view.SignersOf(p, c.Index)); err == nil || !standalone {
			return err
		}
	}
	if c.End > view[0].Size {
		return mayBeAmended(verifySignatures(p, c), view, lastSigned(p, c, batch, now))
	}
	return verifySignatures(p, c)
}

// checkPlace holds a certificate to the window that lists its batch. It reports whether
// the proof leads to that window's subtree. Only that of a standalone certificate in
// format 3 may lead elsewhere, to the log as of some slice.
func checkPlace(w *window.Window, p *policy.Policy, c *mtc.Certificate, batch uint64) (direct bool, _ error) {
	sliced := p.Sliced(c.NotBefore, c.NotAfter)
	if sliced != (w.FormatOf(batch) == window.Format3) {
		return false, fmt.Errorf("its validity is not that of batch %d, which is of format %d", batch, w.FormatOf(batch))
	}
	if err := checkDraft(p, c, batch); err != nil {
		return false, err
	}
	head, err := c.Head()
	switch own, trusted, ok := w.SubtreeOf(c.Index); {
	case err != nil:
		return false, err
	case !ok || own != batch:
		return false, fmt.Errorf("its index %d is outside batch %d", c.Index, batch)
	case head == trusted:
		return true, nil
	case !sliced || len(c.Signatures) == 0 || head.Start == trusted.Start && head.End == trusted.End:
		return false, fmt.Errorf("its proof does not lead to the signed head of batch %d", batch)
	case !p.At(batch).Instant && c.End <= w.Size && !slices.ContainsFunc(w.Batches, func(b mtc.Subtree) bool { return b.End == c.End }):
		return false, fmt.Errorf("no window has a log of %d entries, and %w", c.End, window.ErrNotInstant)
	}
	return false, nil
}

// checkDraft holds a certificate to its own batch's draft, which is 5 before format 3.
func checkDraft(p *policy.Policy, c *mtc.Certificate, batch uint64) error {
	want := mtc.Draft5
	if p.Sliced(c.NotBefore, c.NotAfter) {
		want = p.At(batch).MTCDraft
	}
	if c.Draft != want {
		return fmt.Errorf("it follows draft %d, and batch %d follows draft %d", c.Draft, batch, want)
	}
	return nil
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
func verifyAhead(view window.View, p *policy.Policy, c *mtc.Certificate, batch uint64) error {
	if err := checkDraft(p, c, batch); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if len(view) > 0 && view[0].Format == window.Format3 && (c.Index < mtc.DenseStart(view[0].Size) || !p.Sliced(c.NotBefore, c.NotAfter)) {
		return fmt.Errorf("%w: no batch after window %d has its index and validity", ErrInvalid, view[0].Number)
	}
	return verifySignatures(p, c)
}

// lastSigned returns the last batch in which a standalone certificate can have been signed.
func lastSigned(p *policy.Policy, c *mtc.Certificate, batch uint64, now time.Time) uint64 {
	if p.Sliced(c.NotBefore, c.NotAfter) {
		return max(batch, p.OpenBatch(now))
	}
	return batch
}

// mayBeAmended marks the failure of a certificate that may have been signed in a batch so
// far ahead of the view that an unknown amendment is in force for it.
func mayBeAmended(err error, view window.View, signed uint64) error {
	if err == nil || signed < policy.Delay || len(view) > 0 && signed <= view[0].Number+policy.Delay {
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

// checkListed returns nil if the view's newest window lists the batch.
func checkListed(view window.View, batch uint64) error {
	switch {
	case len(view) == 0:
		return fmt.Errorf("%w: none is loaded", ErrWindowTooOld)
	case batch > view[0].Number:
		return fmt.Errorf("%w: it ends at batch %d, and the certificate claims batch %d", ErrWindowTooOld, view[0].Number, batch)
	case batch < view[0].First():
		return fmt.Errorf("%w: its batch %d has left window %d", ErrExpired, batch, view[0].Number)
	}
	return nil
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
