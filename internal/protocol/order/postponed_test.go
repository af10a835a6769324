package order_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

func TestAChallengeWaitsWhileOperatorsWaitForItsHost(t *testing.T) {
	for takes, want := range map[time.Duration]order.State{line.HostPatience: order.Valid, 2 * line.HostPatience: order.Invalid} {
		c := newCast()
		door, o := c.operators[1], c.longOrder(0, 1)
		id := order.AuthzID{Order: o.ID}
		door.machine.Place(o)
		if err := door.machine.Start(id, request.HTTP01); err != nil {
			t.Fatal(err)
		}
		door.machine.Turn(o.ID, "")
		c.settle()
		for _, p := range c.operators[1:] {
			p.machine.Postpone(id)
		}
		for end := c.now + takes; c.now < end; c.settle() {
			c.now += time.Second
		}
		for _, p := range c.operators[1:] {
			p.machine.Checked(id, request.Verdict{})
		}
		if c.settle(); door.orders[o.ID].Authzs[0].State != want {
			t.Errorf("a name whose host takes %v is %v", takes, door.orders[o.ID].Authzs[0].State)
		}
	}
}
