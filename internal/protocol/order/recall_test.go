package order_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// stripped returns operator 2, which has passed an order of operator 1's and lost its disk, just
// after it was given a copy of the request with no passes. The message is what it has sent.
func stripped(t *testing.T) (*cast, *order.Machine, order.Seek) {
	c, subject := newCast(), ordertest.NewKey("subject")
	door, p := c.operators[1].machine, c.operators[2]
	o := door.Draft(&account.Account{Key: c.key.SPKI}, []string{"a.test", "b.test"}, "", order.Random{})
	door.Place(o)
	for name := range o.Names {
		_ = door.Start(order.AuthzID{Order: o.ID, Name: name}, request.DNS01)
		door.Turn(o.ID, "")
		c.settle()
		for _, p := range c.operators[1:] {
			p.machine.Checked(p.checks[name].Authz, request.Verdict{})
		}
		c.settle()
	}
	p.orders, c.now = ordertest.Orders{}, c.now+time.Second
	c.start(p)
	c.settle()
	proof := order.Proof{Finalize: c.key.Finalize(o.ID, subject, o.Names)}
	p.machine.Judge(order.NewCase(c.policy, o.Request(subject.SPKI, proof.Marshal(c.policy))))
	ready := p.machine.Ready()
	if len(ready.Verdicts) > 0 || len(ready.Send) != 1 || ready.Send[0].To != 1 {
		t.Fatalf("it says %+v, and sends %+v", ready.Verdicts, ready.Send)
	}
	return c, p.machine, ready.Send[0].Message.(order.Seek)
}

func TestLiarCannotStripAnOrdersPasses(t *testing.T) {
	c, m, seek := stripped(t)
	m.Receive(3, order.Found{Order: seek.Order})
	m.Receive(3, order.Answer{Authz: order.AuthzID{Order: seek.Order}, Pass: order.Pass{1}})
	c.operators[1].machine.Receive(2, seek)
	for _, sent := range c.operators[1].machine.Ready().Send {
		m.Receive(1, sent.Message)
	}
	if got := m.Ready().Verdicts; len(got) != 1 || !got[0].Yes() {
		t.Errorf("it says %+v", got)
	}
}

func TestDoorThatReturnsNoTruePassGetsANo(t *testing.T) {
	for name, reply := range map[string]func(mtc.Hash) order.Message{
		"forged": func(id mtc.Hash) order.Message {
			return order.Answer{Authz: order.AuthzID{Order: id}, Pass: order.Pass{1}}
		},
		"none": func(id mtc.Hash) order.Message { return order.Found{Order: id} },
	} {
		_, m, seek := stripped(t)
		m.Receive(1, reply(seek.Order))
		if got := m.Ready().Verdicts; len(got) != 1 || got[0].Yes() {
			t.Errorf("%s: it says %+v", name, got)
		}
	}
}

func TestASeekThatTheDoorDropsIsSentAgain(t *testing.T) {
	c, m, seek := stripped(t)
	door := c.operators[1].machine
	for range 256 {
		door.Receive(2, order.Seek{})
	}
	door.Receive(2, seek)
	door.Ready()
	c.now += 500 * time.Millisecond
	m.Tick(c.policy.Start.Add(c.now), c.now-c.operators[2].started)
	for _, sent := range m.Ready().Send {
		door.Receive(2, sent.Message)
	}
	for _, sent := range door.Ready().Send {
		m.Receive(1, sent.Message)
	}
	if got := m.Ready().Verdicts; len(got) != 1 || !got[0].Yes() {
		t.Errorf("it says %+v", got)
	}
}
