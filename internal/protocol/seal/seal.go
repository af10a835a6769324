package seal

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A Seal is the endorsements that a door has chosen for its parcel. The door signs it, so
// that no leader can leave a yes out and make an entry with fewer validators. It is immutable.
type Seal struct {
	Parcel Ref
	// Endorsements are all of Parcel, and by ascending operator. There is a quorum of them, so
	// honest operators have the parcel.
	Endorsements []*Endorsement
	Signature    []byte
}

// New seals a quorum or more of the endorsements of one parcel, as its door.
func New(p *policy.Policy, endorsements []*Endorsement, sign Signer) *Seal {
	byOperator := func(a, b *Endorsement) int { return cmp.Compare(a.Operator, b.Operator) }
	s := &Seal{Parcel: endorsements[0].Parcel, Endorsements: slices.SortedFunc(slices.Values(endorsements), byOperator)}
	s.Signature = sign(s.message(p))
	return s
}

// Parse decodes a seal, without checking its signatures.
func Parse(p *policy.Policy, body []byte) (*Seal, error) {
	r := wire.NewReader(body)
	s := &Seal{Parcel: readRef(p, r)}
	s.Endorsements = make([]*Endorsement, r.Count(p.Seats()))
	if len(s.Endorsements) < p.Quorum {
		r.Fail("%d endorsements are fewer than %d", len(s.Endorsements), p.Quorum)
	}
	for i := range s.Endorsements {
		s.Endorsements[i] = readEndorsement(p, r, s.Parcel)
		if i > 0 && s.Endorsements[i].Operator <= s.Endorsements[i-1].Operator {
			r.Fail("an endorser is repeated, or out of order")
		}
	}
	s.Signature = r.Signature()
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("seal: %w", err)
	}
	return s, nil
}

// Marshal returns the seal's one encoding.
func (s *Seal) Marshal() []byte { return append(s.unsigned(), s.Signature...) }

// Name covers the signatures too, so a seal with the name of one that has been verified is valid.
func (s *Seal) Name(p *policy.Policy) mtc.Hash { return wire.Name(p, "seal", s.Marshal()) }

// Verify checks the signatures of the door and of every endorser.
func (s *Seal) Verify(p *policy.Policy, v Verifier) error {
	if !v.Signed(p.At(s.Parcel.Batch), s.Parcel.Door, s.message(p), s.Signature) {
		return fmt.Errorf("operator %d has not signed its seal", s.Parcel.Door)
	}
	for _, e := range s.Endorsements {
		if err := e.Verify(p, v); err != nil {
			return fmt.Errorf("seal: %w", err)
		}
	}
	return nil
}

// Endorsers returns the operators whose endorsements s has.
func (s *Seal) Endorsers() (endorsers policy.Set) {
	for _, e := range s.Endorsements {
		endorsers = endorsers.With(e.Operator)
	}
	return endorsers
}

func (s *Seal) message(p *policy.Policy) []byte { return p.Message("seal signature", s.unsigned()) }

func (s *Seal) unsigned() (w wire.Writer) {
	s.Parcel.write(&w)
	w.U32(len(s.Endorsements))
	for _, e := range s.Endorsements {
		e.writeOwn(&w)
		w.Raw(e.Signature)
	}
	return w
}
