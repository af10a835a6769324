package pledge

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// The labels under which a [Point] is signed.
const (
	readyLabel  = "ready for slices"
	pledgeLabel = "pledge to slices"
)

// A Point is a place in the log at which slices could begin. The zero value is its founding.
type Point struct {
	Batch  uint64   // the first in format 3
	Window mtc.Hash // the hash of the one before
}

// After returns the point that follows a window, which is nil if there has been none.
func After(w *window.Window) Point {
	if w == nil {
		return Point{}
	}
	return Point{w.Number + 1, w.Hash()}
}

func (at Point) write(w *wire.Writer) {
	w.U64(at.Batch)
	w.Hash(at.Window)
}

func (at Point) message(p *policy.Policy, label string) []byte {
	var w wire.Writer
	at.write(&w)
	return p.Message(label, w)
}

// A Statement is all that an operator has for one point.
type Statement struct {
	Point
	Ready, Pledges Signatures
	// Begun is the sender's own word that the point is slice 0.
	Begun bool
}

// Signatures are by operator, with the peer keys in force for a point's batch.
type Signatures map[int][]byte

// Signers returns the operators that have signed.
func (s Signatures) Signers() (set policy.Set) {
	for operator := range s {
		set = set.With(operator)
	}
	return set
}

// with leaves s as it is, since a statement that has left the machine may share it.
func (s Signatures) with(operator int, signature []byte) Signatures {
	more := Signatures{operator: signature}
	maps.Copy(more, s)
	return more
}

// Marshal returns the statement's one encoding.
func (s Statement) Marshal() []byte {
	var w wire.Writer
	s.write(&w)
	w.Bool(s.Begun)
	for _, signatures := range []Signatures{s.Ready, s.Pledges} {
		w.U32(len(signatures))
		for _, operator := range slices.Sorted(maps.Keys(signatures)) {
			w.U8(operator)
			w.Raw(signatures[operator])
		}
	}
	return w
}

// Parse decodes a statement. A [Machine] checks its signatures.
func Parse(body []byte) (Statement, error) {
	r := wire.NewReader(body)
	s := Statement{Point: Point{r.Batch(), r.Hash()}, Begun: r.Bool(), Ready: readSignatures(r), Pledges: readSignatures(r)}
	if err := r.Done(); err != nil {
		return Statement{}, fmt.Errorf("pledges: %w", err)
	}
	return s, nil
}

func readSignatures(r *wire.Reader) (s Signatures) {
	for range r.Count(policy.MaxOperator) {
		operator := r.U8()
		if operator < 1 || operator > policy.MaxOperator {
			r.Fail("no operator has the number %d", operator)
		}
		s = s.with(operator, r.Signature())
	}
	return s
}
