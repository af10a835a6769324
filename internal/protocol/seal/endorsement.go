package seal

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
)

// A Bitmap is a set of a parcel's items, by position.
type Bitmap [MaxItems / 64]uint64

// Has reports whether item i is in b.
func (b Bitmap) Has(i int) bool { return b[i/64]>>(i%64)&1 != 0 }

// With returns b with item i added.
func (b Bitmap) With(i int) Bitmap {
	b[i/64] |= 1 << (i % 64)
	return b
}

// Len returns the number of items in b.
func (b Bitmap) Len() (n int) {
	for _, word := range b {
		n += bits.OnesCount64(word)
	}
	return n
}

// An Endorsement is one operator's yeses to the requests of a parcel. It is immutable.
type Endorsement struct {
	Parcel   Ref
	Operator int
	Yes      Bitmap
	// Rules are the only ones under which it counts. Its yeses rely on what those check.
	Rules Rules
	// Slice is the last that the operator had applied. Its yeses answer for all that the log
	// has up to there, and agreement checks the slices after it.
	Slice     uint64
	Clock     time.Time
	Signature []byte
}

// Endorse signs an operator's yeses. The parcel and the evidence must be on its disk
// before the result leaves.
func Endorse(p *policy.Policy, parcel Ref, operator int, yes Bitmap, slice uint64, clock time.Time, sign Signer) *Endorsement {
	e := &Endorsement{Parcel: parcel, Operator: operator, Yes: yes, Rules: CurrentRules, Slice: slice, Clock: Rounded(clock)}
	e.Signature = sign(e.message(p))
	return e
}

// ParseEndorsement decodes an endorsement, without checking its signature.
func ParseEndorsement(p *policy.Policy, body []byte) (*Endorsement, error) {
	r := wire.NewReader(body)
	e := readEndorsement(p, r, readRef(p, r))
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("endorsement: %w", err)
	}
	return e, nil
}

// Marshal returns the endorsement's one encoding.
func (e *Endorsement) Marshal() []byte { return append(e.unsigned(), e.Signature...) }

// Verify checks the operator's signature.
func (e *Endorsement) Verify(p *policy.Policy, v Verifier) error {
	if !v.Signed(p.At(e.Parcel.Batch), e.Operator, e.message(p), e.Signature) {
		return fmt.Errorf("operator %d has not signed its endorsement", e.Operator)
	}
	return nil
}

// Yeses returns the operators whose endorsement says yes to an item.
func Yeses(endorsements []*Endorsement, item int) (yes policy.Set) {
	for _, e := range endorsements {
		if e.Yes.Has(item) {
			yes = yes.With(e.Operator)
		}
	}
	return yes
}

func (e *Endorsement) message(p *policy.Policy) []byte { return p.Message("endorsement", e.unsigned()) }

func (e *Endorsement) unsigned() (w wire.Writer) {
	e.Parcel.write(&w)
	e.writeOwn(&w)
	return w
}

// writeOwn appends what the endorsements of a parcel do not share, short of the signature.
func (e *Endorsement) writeOwn(w *wire.Writer) {
	w.U8(e.Operator)
	for _, word := range e.Yes {
		w.U64(word)
	}
	WriteSlice(w, e.Rules, e.Slice)
	WriteTime(w, e.Clock)
}

func readEndorsement(p *policy.Policy, r *wire.Reader, parcel Ref) *Endorsement {
	e := &Endorsement{Parcel: parcel, Operator: r.Operator(p)}
	for i := range e.Yes {
		if e.Yes[i] = r.U64(); e.Yes[i]>>max(parcel.Count-64*i, 0) != 0 {
			r.Fail("a yes is past the parcel's %d requests", parcel.Count)
		}
	}
	e.Rules, e.Slice = ReadSlice(r)
	e.Clock, e.Signature = ReadTime(r), r.Signature()
	return e
}
