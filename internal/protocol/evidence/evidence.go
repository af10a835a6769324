// Package evidence proves that an operator has contradicted itself. A proof is
// two signed messages that no operator with a sound disk would both sign, and
// anyone can check it with the policy file.
package evidence

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// MaxSize is the size of the largest proof.
const MaxSize = 8 << 20

const magic = "lantern evidence v1\n"

// New returns the proof that consists of two messages.
func New(a, b []byte) []byte {
	w := wire.Writer(magic)
	w.Bytes(a)
	w.Bytes(b)
	return w
}

// A Finding is what a proof shows.
type Finding struct {
	Operators policy.Set `json:"operators"`
	Batch     uint64     `json:"batch"`
	// Kind is "records", "reports", "proposals", "votes", "windows" or "slices".
	Kind string `json:"kind"`
}

func (f Finding) String() string {
	return fmt.Sprintf("operator %v signed conflicting %s for batch %d", f.Operators, f.Kind, f.Batch)
}

// Check returns what a proof shows, or why it shows nothing.
func Check(p *policy.Policy, v message.SliceVerifier, proof []byte) (Finding, error) {
	body, ok := bytes.CutPrefix(proof, []byte(magic))
	if !ok || len(proof) > MaxSize {
		return Finding{}, errors.New("not an evidence file of this version")
	}
	r := wire.NewReader(body)
	first, second := r.Bytes(), r.Bytes()
	if err := r.Done(); err != nil {
		return Finding{}, err
	}
	a, errA := decode(p, v, first)
	b, errB := decode(p, v, second)
	if err := errors.Join(errA, errB); err != nil {
		return Finding{}, err
	}
	if a.Kind == b.Kind {
		if f, conflict := compare(p, a.Body, b.Body); conflict {
			return f, nil
		}
	}
	return Finding{}, errors.New("the two statements do not conflict")
}

// compare takes two bodies of one kind.
func compare(p *policy.Policy, first, second any) (f Finding, conflict bool) {
	by := policy.Set(0).With
	switch a := first.(type) {
	case *lane.Record:
		b := second.(*lane.Record)
		return Finding{by(a.Operator), a.Batch, "records"},
			a.Operator == b.Operator && a.Batch == b.Batch && a.Seq == b.Seq && a.Name != b.Name
	case *lane.Report:
		b := second.(*lane.Report)
		return Finding{by(a.Operator), a.Batch, "reports"},
			a.Operator == b.Operator && a.Batch == b.Batch && !bytes.Equal(a.Message(p), b.Message(p))
	case *agree.Proposal:
		b := second.(*agree.Proposal)
		return Finding{by(a.Operator), a.Batch, "proposals"},
			a.Operator == b.Operator && a.Batch == b.Batch && a.Slice == b.Slice && a.Round == b.Round && !bytes.Equal(a.Message(p), b.Message(p))
	case agree.Votes:
		v, w := a[0], second.(agree.Votes)[0]
		return Finding{by(v.Operator), v.Batch, "votes"},
			v.Operator == w.Operator && v.Batch == w.Batch && v.Slice == w.Slice && v.Round == w.Round && v.Step == w.Step && v.Value != w.Value
	case *window.Signed:
		b := second.(*window.Signed)
		if a.Number > b.Number {
			a, b = b, a
		}
		return Finding{a.Signers() & b.Signers(), a.Number, "windows"}, a.Hash() != b.Hash() && b.Extends(a.Window) != nil
	case *window.SignedSlice:
		b := second.(*window.SignedSlice)
		both := a.Signers() & b.Signers()
		return Finding{both, min(a.Batch, b.Batch), "slices"}, both != 0 && a.Agrees(b.Slice) != nil
	}
	return Finding{}, false
}
