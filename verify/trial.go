package verify

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// maxSlowClock is how far ahead of the clock a standalone certificate may start.
// Its signatures prove that its start has come, but not how long ago: with no
// bound, a clock that was reset would take every certificate ever issued.
const maxSlowClock = time.Hour

// A trial decides whether the consortium issued a certificate, and stands by it.
type trial struct {
	p    *policy.Policy // the newest known
	view window.View
	now  time.Time

	c          *mtc.Certificate
	batch      uint64 // by its validity
	sliced     bool   // its validity is that of format 3
	standalone bool   // it has signatures
}

func (t *trial) judge() error {
	err := t.checkListed()
	switch {
	case errors.Is(err, ErrWindowTooOld):
		return t.judgeAhead(err)
	case err != nil:
		return err
	}
	direct, err := t.checkPlace(t.view[0].Window)
	if err != nil {
		return invalid(err)
	}
	if err := t.checkRevoked(); err != nil {
		return err
	}
	if direct && (!t.standalone || t.sliced) {
		// As the draft has it, signatures do not matter on a subtree that is trusted.
		if err := t.checkSigners(); err == nil || !t.standalone || t.checkSignatures() != nil {
			return err
		}
		return nil
	}
	if t.c.End > t.view[0].Size {
		return t.mayBeAmended(t.checkSignatures())
	}
	return t.checkSignatures()
}

// judgeAhead judges a certificate of a batch that the view has not reached.
func (t *trial) judgeAhead(tooOld error) error {
	early := t.c.NotBefore.Sub(t.now)
	if len(t.view) > 0 {
		early = min(early, t.c.NotBefore.Sub(t.p.Close(t.view[0].Number)))
	}
	switch {
	case t.standalone && early <= maxSlowClock:
		return cmp.Or(t.checkRevoked(), t.mayBeAmended(t.mayBeCompact(t.checkAhead())))
	case early > 0:
		return fmt.Errorf("%w: it is valid from %s; if the clock is slow, the %w", ErrNotYetValid, t.c.NotBefore.Format(time.RFC3339), tooOld)
	}
	return tooOld
}

func invalid(cause error) error { return fmt.Errorf("%w: %w", ErrInvalid, cause) }

// checkListed returns nil if the view's newest window lists the batch.
func (t *trial) checkListed() error {
	switch view := t.view; {
	case len(view) == 0:
		return fmt.Errorf("%w: none is loaded", ErrWindowTooOld)
	case t.batch > view[0].Number:
		return fmt.Errorf("%w: it ends at batch %d, and the certificate claims batch %d", ErrWindowTooOld, view[0].Number, t.batch)
	case t.batch < view[0].First():
		return fmt.Errorf("%w: its batch %d has left window %d", ErrExpired, t.batch, view[0].Number)
	}
	return nil
}

// checkPlace holds the certificate to the window that lists its batch. It reports whether
// the proof leads to that window's subtree. Only that of a standalone certificate in
// format 3 may lead elsewhere, to the log as of some slice.
func (t *trial) checkPlace(w *window.Window) (direct bool, _ error) {
	c, batch := t.c, t.batch
	if t.sliced != (w.FormatOf(batch) == window.Format3) {
		return false, fmt.Errorf("its validity is not that of batch %d, which is of format %d", batch, w.FormatOf(batch))
	}
	if err := t.checkDraft(); err != nil {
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
	case !t.sliced || !t.standalone || head.Start == trusted.Start && head.End == trusted.End:
		return false, fmt.Errorf("its proof does not lead to the signed head of batch %d", batch)
	case !t.p.At(batch).Instant && c.End <= w.Size && !slices.ContainsFunc(w.Batches, func(b mtc.Subtree) bool { return b.End == c.End }):
		return false, fmt.Errorf("no window has a log of %d entries, and %w", c.End, window.ErrNotInstant)
	}
	return false, nil
}

// checkDraft holds the certificate to its own batch's draft, which is 5 before format 3.
func (t *trial) checkDraft() error {
	want := mtc.Draft5
	if t.sliced {
		want = t.p.At(t.batch).MTCDraft
	}
	if t.c.Draft != want {
		return fmt.Errorf("it follows draft %d, and batch %d follows draft %d", t.c.Draft, t.batch, want)
	}
	return nil
}

func (t *trial) checkRevoked() error {
	if len(t.view) == 0 {
		return nil
	}
	c := t.c
	if how, revoked := t.view[0].RevocationOfEither(c.Index, c.KeyHash, func() []byte { return c.PublicKey }); revoked {
		return &RevokedError{how}
	}
	return nil
}

// checkAhead judges a standalone certificate of a batch that the view has not reached.
func (t *trial) checkAhead() error {
	if err := t.checkDraft(); err != nil {
		return invalid(err)
	}
	if view := t.view; len(view) > 0 && view[0].Format == window.Format3 && (t.c.Index < mtc.DenseStart(view[0].Size) || !t.sliced) {
		return fmt.Errorf("%w: no batch after window %d has its index and validity", ErrInvalid, view[0].Number)
	}
	return t.checkSignatures()
}

// mayBeAmended marks the failure of a standalone certificate that may have been signed so
// far ahead of the view that an unknown amendment was in force. In format 3 any slice up
// to now may have signed it.
func (t *trial) mayBeAmended(err error) error {
	signed := t.batch
	if t.sliced {
		signed = max(signed, t.p.OpenBatch(t.now))
	}
	if err == nil || signed < policy.Delay || len(t.view) > 0 && signed <= t.view[0].Number+policy.Delay {
		return err
	}
	return fmt.Errorf("%w, %w", err, errMayBeAmended)
}

// mayBeCompact marks the failure of a certificate whose range a window may yet list, after
// which its signatures will not matter. Such a range starts at 0 only if it is a full subtree.
func (t *trial) mayBeCompact(err error) error {
	if err == nil || !t.sliced || t.c.Start == 0 && bits.OnesCount64(t.c.End) != 1 {
		return err
	}
	return fmt.Errorf("%w, %w", err, errMayBeCompact)
}

// checkSignatures judges a standalone certificate by the signatures in it.
func (t *trial) checkSignatures() error {
	check := window.VerifyStandalone
	if len(t.view) > 0 && t.batch <= t.view[0].Number {
		check = t.view[0].VerifyStandalone
	}
	if err := check(t.p, t.c); err != nil {
		return invalid(err)
	}
	return nil
}

// checkSigners judges a compact certificate by the signers that the view has for its entry.
func (t *trial) checkSigners() error {
	p, signers := t.p.At(t.batch), t.view.SignersOf(t.p, t.c.Index)
	validators := policy.Set(t.c.Validators) & p.Members()
	switch quorum := p.Quorum; {
	case validators.Len() < quorum:
		return fmt.Errorf("%w: it has %d validators, want %d", ErrInvalid, validators.Len(), quorum)
	case (validators & signers).Len() < quorum:
		return &MissingSignersError{Batch: t.batch, Validators: validators, Signers: signers, Quorum: quorum}
	}
	return nil
}
