package slicer

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// liar takes any signature of operator 4 as good, and checks the others. The samples are
// of another log, so where they come in, others' signatures on heads are refused.
type liar struct {
	message.SliceVerifier
	alone bool
}

func (v liar) Signed(p *policy.Policy, operator int, m, signature []byte) bool {
	return operator == 4 || v.SliceVerifier.Signed(p, operator, m, signature)
}

func (v liar) CosignedSlice(p *policy.Policy, head *window.Slice, s window.Signature) bool {
	return s.Operator == 4 || !v.alone && v.SliceVerifier.CosignedSlice(p, head, s)
}

var brief = policy.Policy{Instant: true, Period: 4 * time.Second}

// samples returns one message of each kind that operator 4 sends, as a door and as a teacher.
func samples(f *testing.F) [][]byte {
	c, byKind := newCast(f, brief, 4), map[message.Kind][]byte{}
	c.lose = func(from, to int, m *message.Message) bool {
		if (from == 4 || to == 4) && byKind[m.Kind] == nil {
			byKind[m.Kind] = m.Raw
		}
		return false
	}
	c.op(4).issue()
	c.op(1).amend(policytest.Rotate(2))
	c.wait(8 * brief.Period)
	c.op(4).disk = newDisk()
	c.op(4).boot()
	c.wait(2 * time.Second)
	if kinds := int(message.SliceOffer-message.SliceParcel) + 2; len(byKind) != kinds {
		f.Fatalf("only these of the %d kinds were sent: %v", kinds, slices.Sorted(maps.Keys(byKind)))
	}
	var list [][]byte
	for _, kind := range slices.Sorted(maps.Keys(byKind)) {
		list = append(list, byKind[kind])
	}
	return list
}

// FuzzLiar gives a liar's messages to the others. None may panic or fail, or be unable
// to read its own disk afterwards, and they must go on to issue.
func FuzzLiar(f *testing.F) {
	list := samples(f)
	for i, raw := range list {
		f.Add(raw, list[(i+1)%len(list)])
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		c := newCast(t, brief, 4)
		c.op(4).crash()
		c.verifier = liar{SliceVerifier: message.NewVerifier()}
		for _, raw := range [][]byte{first, second} {
			for _, a := range c.actors[:3] {
				if m, err := message.DecodeSliced(c.founding, liar{message.NewVerifier(), true}, raw); err == nil && m.Kind != message.Amended {
					a.event(func(machine *Machine) { machine.Receive(4, m) })
				}
			}
		}
		c.sites = 100
		c.expect(c.op(1).submit(c.request()), 2*brief.Period, Complete)
	})
}
