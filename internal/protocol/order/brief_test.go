package order_test

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// startAt has operator 1 ask for some names of an order. It returns how many of the asks had terms, by peer.
func (c *cast) startAt(o *order.Order, from, to int, lose policy.Set) (inFull [5]int) {
	door := c.operators[1]
	for name := from; name < to; name++ {
		_ = door.machine.Start(order.AuthzID{Order: o.ID, Name: name}, request.DNS01)
	}
	door.machine.Turn(o.ID, "")
	ready := door.machine.Ready()
	for _, o := range ready.Orders {
		door.orders[o.ID] = o
	}
	door.checks = append(door.checks, ready.Checks...)
	for _, m := range ready.Send {
		if ask, ok := m.Message.(order.Ask); ok && !ask.IsBrief() {
			if inFull[m.To]++; lose.Has(m.To) {
				continue
			}
		}
		c.operators[m.To].machine.Receive(1, m.Message)
	}
	c.settle()
	return inFull
}

func TestTermsGoOnceToEachPeer(t *testing.T) {
	c := newCast()
	o, door := c.longOrder(0, 100), c.operators[1].machine
	door.Place(o)
	if inFull := c.startAt(o, 0, 60, 0); inFull != [5]int{2: 1, 3: 1, 4: 1} {
		t.Errorf("asks with terms: %v", inFull)
	}
	for _, p := range c.operators[1:] {
		for _, check := range p.checks {
			p.machine.Checked(check.Authz, request.Verdict{})
		}
	}
	for range 3 { // The door forgets those inquiries.
		c.now += c.policy.Period / 100
		c.settle()
	}
	if inFull := c.startAt(o, 60, 100, 0); inFull != [5]int{} {
		t.Errorf("later asks with terms: %v", inFull)
	}
	for _, p := range c.operators[1:] {
		if len(p.checks) != 100 || p.checks[99].Name != o.Names[99] {
			t.Errorf("operator %d tried %d names", p.number, len(p.checks))
		}
	}
}

func TestPeerThatLacksTheTermsGetsThemAtOnceAndOnlyOnceForAName(t *testing.T) {
	c := newCast()
	o, door := c.longOrder(0, 3), c.operators[1].machine
	door.Place(o)
	if c.startAt(o, 0, 3, policy.Set(0).With(2)); len(c.operators[2].checks) != 2 {
		t.Errorf("without the first ask it tried %+v", c.operators[2].checks)
	}
	for range 10 {
		door.Receive(3, order.Answer{Authz: order.AuthzID{Order: o.ID, Name: 1}})
	}
	if sent := door.Ready().Send; len(sent) != 1 {
		t.Errorf("a liar got %d asks", len(sent))
	}
}

func TestBriefAskIsVettedLikeAnyOther(t *testing.T) {
	c := newCast()
	terms, m := c.draft(c.key, 0), c.operators[2].machine
	c.ask(1, 2, terms, 0)
	for _, ask := range []struct{ door, name int }{{3, 1}, {1, 2}} {
		m.Receive(ask.door, order.Ask{Order: terms.Hash(c.policy), Name: ask.name, Method: request.DNS01})
		if ready := m.Ready(); len(ready.Checks) > 0 || len(ready.Send) != 1 {
			t.Errorf("%+v leads to %+v", ask, ready)
		}
	}
}

func TestAnswerForANameThatTheOrderLacksIsIgnored(t *testing.T) {
	c := newCast()
	o, door := c.longOrder(0, 1), c.operators[1].machine
	door.Place(o)
	c.startAt(o, 0, 1, 0)
	door.Receive(2, order.Answer{Authz: order.AuthzID{Order: o.ID, Name: 1}})
	if sent := door.Ready().Send; len(sent) > 0 {
		t.Errorf("it sends %v", sent)
	}
}

type unreadable struct{}

func (unreadable) Order(mtc.Hash) (*order.Order, error) { return nil, errors.New("bad sector") }

func TestOrderThatCannotBeReadGetsNoSecondTry(t *testing.T) {
	c := newCast()
	c.operators[2].machine.Storage = unreadable{}
	if ready := c.ask(1, 2, c.draft(c.key, 0), 0); len(ready.Checks) > 0 || ready.Send[0].Message.(order.Answer).Tried {
		t.Errorf("got %+v", ready)
	}
}
