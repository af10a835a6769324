package order

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// logAt is a log whose newest window has the given number.
type logAt uint64

func (n logAt) Latest() *window.Signed {
	return &window.Signed{Window: &window.Window{Number: uint64(n)}}
}
func (logAt) Window(uint64) (*window.Signed, error) { return nil, errors.ErrUnsupported }

// only is a storage with one order.
type only struct{ order *Order }

func (s only) Order(mtc.Hash) (*Order, error) { return s.order, nil }

// replaced returns a policy in which operator 8 has the seat of 7 from batch 12.
func replaced() *policy.Policy {
	p, _ := policytest.New(policy.Policy{}, 7)
	p, _ = p.Amend(policytest.Amendment(p, policytest.Evict(7), policytest.Admit(8)), 10)
	return p
}

func TestPassersMustBeInForceForTheFirstChance(t *testing.T) {
	p, set := replaced(), policy.Set(0).With
	for _, c := range []struct {
		published uint64
		open      uint64
		missed    policy.Set
		newcomer  bool // it has given a pass
		want      error
	}{
		{9, 10, set(1) | set(2), false, nil},
		{9, 11, set(1) | set(2), false, nil},
		{10, 11, set(1) | set(2), false, nil},
		{10, 12, set(1) | set(2), false, ErrPassersLeft},
		{10, 12, set(1) | set(7), false, nil},
		{11, 12, set(1) | set(2), false, ErrPassersLeft},
		{11, 12, set(1) | set(2), true, nil},
	} {
		o := &Order{Authzs: []Authz{{State: Valid}}, Passes: make(Passes, passesSize(p)), Missed: c.missed}
		if c.newcomer {
			o.Passes = o.Passes.add(p, 8, Pass{1})
		}
		m := New(Config{Policy: p, Self: 3, Storage: only{o}, Log: logAt(c.published)})
		m.Tick(p.Opening(c.open), reviewEvery)
		if err := m.Finalize(o.ID, o.Request([]byte{1}, nil)); !errors.Is(err, c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestNewcomersPassTravelsInTheProof(t *testing.T) {
	p := replaced()
	first := make(Passes, passesSize(p)).add(p, 2, Pass{1}).add(p, 8, Pass{2})
	second := make(Passes, passesSize(p)).add(p, 8, Pass{4}).add(p, 2, Pass{8})
	sent := Proof{Finalize: []byte("{}"), Passes: second.with(p, first), KeyChanges: [][]byte{[]byte("{}")}}
	got := ParseProof(p.Founding(), sent.Marshal(p))
	founder, newcomer := Pass{9}, Pass{6}
	if !bytes.Equal(got.Passes.of(p, 2), founder[:]) || !bytes.Equal(got.Passes.of(p, 8), newcomer[:]) || len(got.KeyChanges) != 1 {
		t.Errorf("got %+v", got)
	}
}
