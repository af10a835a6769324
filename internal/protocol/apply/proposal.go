package apply

import (
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// What one proposal may list of each door, so that no door can crowd out another.
const (
	MaxDoorBytes = 24 << 20
	MaxDoorSeals = 64
)

// A Proposal is what a leader asks a slice to be. It closes the batch if its time is not
// before the batch's close, and then has no seals.
type Proposal struct {
	Rules  seal.Rules
	Number uint64
	Time   time.Time // in whole milliseconds
	Seals  []*seal.Seal

	// Only a closing slice has the rest.
	Amendment *policy.Amendment
	// Proofs are signatures on the last window by operators that are [State.Unproven].
	Proofs []window.Signature
}

// A Verifier checks a signature on a window, under the policy in force for that.
type Verifier interface {
	Cosigned(p *policy.Policy, w *window.Window, s window.Signature) bool
}

// Marshal returns the proposal's one encoding.
func (c *Proposal) Marshal() []byte {
	var w wire.Writer
	seal.WriteSlice(&w, c.Rules, c.Number)
	seal.WriteTime(&w, c.Time)
	w.U32(len(c.Seals))
	for _, s := range c.Seals {
		w.Bytes(s.Marshal())
	}
	writeAmendment(&w, c.Amendment)
	w.U32(len(c.Proofs))
	for _, proof := range c.Proofs {
		w.Bytes(proof.Append(nil))
	}
	return w
}

// Name returns what operators vote on, and a head has.
func (c *Proposal) Name(p *policy.Policy) mtc.Hash {
	return wire.Name(p, "slice proposal", c.Marshal())
}

// ParseProposal decodes a proposal, and keeps body. It checks no signature.
func ParseProposal(p *policy.Policy, body []byte) (*Proposal, error) {
	r := wire.NewReader(body)
	c := new(Proposal)
	c.Rules, c.Number = seal.ReadSlice(r)
	c.Time = seal.ReadTime(r)
	for range r.Count(p.Seats() * MaxDoorSeals) {
		s, err := seal.Parse(p, r.Bytes())
		if err != nil {
			r.Fail("%w", err)
		}
		c.Seals = append(c.Seals, s)
	}
	c.Amendment = readAmendment(r)
	for range r.Count(p.Seats()) {
		proof, err := window.ParseSignature(r.Bytes())
		if err != nil {
			r.Fail("%w", err)
		}
		c.Proofs = append(c.Proofs, proof)
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("proposal: %w", err)
	}
	return c, nil
}

// Fit returns those of the seals, in their order, that the next slice may list together: each
// is of the open batch and for another parcel, and no door is over its limits.
func (s *State) Fit(seals []*seal.Seal) (fit []*seal.Seal) {
	var count, size [policy.MaxOperator + 1]int
	listed := map[mtc.Hash]bool{}
	for _, c := range seals {
		parcel := c.Parcel
		if parcel.Batch != s.Batch() || listed[parcel.Name] || count[parcel.Door] == MaxDoorSeals || size[parcel.Door]+parcel.Size > MaxDoorBytes {
			continue
		}
		count[parcel.Door]++
		size[parcel.Door] += parcel.Size
		fit, listed[parcel.Name] = append(fit, c), true
	}
	return fit
}

// Check returns why a proposal cannot be the next slice, whatever its parcels have. The
// signatures in its seals are the caller's to check, which has mostly done so already.
func (s *State) Check(c *Proposal, v Verifier) error {
	if err := s.follows(c.Rules, c.Number, c.Time); err != nil {
		return err
	}
	switch closes := s.Closes(c.Time); {
	case closes && len(c.Seals) > 0, !closes && (c.Amendment != nil || len(c.Proofs) > 0):
		return errMixed
	case len(s.Fit(c.Seals)) < len(c.Seals):
		return errors.New("a seal is of another batch, repeated, or over its door's limit")
	}
	unproven := s.unproven
	for _, proof := range c.Proofs {
		if !unproven.Has(proof.Operator) || !v.Cosigned(s.policy, s.window, proof) {
			return fmt.Errorf("operator %d needs no proof, or has not signed the last window", proof.Operator)
		}
		unproven &^= policy.Set(0).With(proof.Operator)
	}
	return s.Amendable(c.Amendment, c.Proofs)
}

// Amendable returns why the slice that closes the open batch cannot record an amendment, with those proofs.
func (s *State) Amendable(a *policy.Amendment, proofs []window.Signature) error {
	_, err := s.unprovenAfter(a, proofs)
	return err
}

// unprovenAfter returns the newcomers that have yet to sign after a close, whose amendment may be nil.
func (s *State) unprovenAfter(a *policy.Amendment, proofs []window.Signature) (policy.Set, error) {
	unproven := s.unproven & s.policy.Members()
	for _, proof := range proofs {
		unproven &^= policy.Set(0).With(proof.Operator)
	}
	if a == nil {
		return unproven, nil
	}
	next, err := s.policy.Amend(a, s.Batch())
	if err != nil {
		return 0, err
	}
	if next.TallyVersion != s.policy.TallyVersion {
		return 0, fmt.Errorf("the amendment asks for tally version %d, and this release has only %d", next.TallyVersion, s.policy.TallyVersion)
	}
	return unproven | next.Joined(), next.CheckNewcomers(unproven)
}

func writeAmendment(w *wire.Writer, a *policy.Amendment) {
	if w.Bool(a != nil); a != nil {
		w.Bytes(a.Marshal())
	}
}

func readAmendment(r *wire.Reader) *policy.Amendment {
	if !r.Bool() {
		return nil
	}
	a, err := policy.ParseAmendment(r.Bytes())
	if err != nil {
		r.Fail("%w", err)
	}
	return a
}
