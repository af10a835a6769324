package order_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A door may have 65,536 questions open, and a liar can drop its link at will.
func TestPeerThatKeepsComingBackIsNotAskedEachTime(t *testing.T) {
	const liar = 4
	c := newCast()
	m, o := c.operators[1].machine, c.longOrder(0, 1)
	m.Place(o)
	if err := m.Start(order.AuthzID{Order: o.ID}, request.HTTP01); err != nil {
		t.Fatal(err)
	}
	m.Turn(o.ID, "")
	asks := 0
	for step := range 200 { // of ten seconds
		m.Up = func() policy.Set { return c.policy.Members() &^ (policy.Set(step%2) << liar) }
		m.Tick(c.policy.Start, c.now+time.Duration(step)*50*time.Millisecond)
		ready := m.Ready()
		for _, o := range ready.Orders {
			c.operators[1].orders[o.ID] = o
		}
		for _, out := range ready.Send {
			if mark, ok := out.Message.(order.Mark); ok {
				m.Receive(out.To, order.Marked(mark))
			} else if out.To == liar {
				asks++
			}
		}
	}
	if asks < 5 || asks > 10 {
		t.Errorf("it was asked %d times", asks)
	}
}

func TestDoorThatStoodStillFailsNoChallengeForThat(t *testing.T) {
	c := newCast()
	m, o := c.operators[1].machine, c.longOrder(0, 1)
	m.Place(o)
	if err := m.Start(order.AuthzID{Order: o.ID}, request.HTTP01); err != nil {
		t.Fatal(err)
	}
	m.Turn(o.ID, "")
	m.Ready()
	if m.Tick(c.policy.Start, c.now+10*time.Minute); len(m.Ready().Concluded) > 0 {
		t.Error("it has decided before it has read the answers")
	}
}
