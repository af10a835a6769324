package order_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/passes"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestTheLastNameWaitsForOneThatMissedTheFirst(t *testing.T) {
	const slow, step = 4, 250 * time.Millisecond
	for then, want := range map[string]time.Duration{"catches up": time.Second, "stays slow": passes.Grace, "goes down": 0} {
		c := newCast()
		door, o := c.operators[1], c.longOrder(0, 2)
		visit := func(operators ...*player) {
			for _, p := range operators {
				for c.settle(); len(p.checks) > 0; c.settle() {
					p.machine.Checked(p.checks[0].Authz, request.Verdict{})
					p.checks = p.checks[1:]
				}
			}
		}
		door.machine.Place(o)
		var waited time.Duration
		for name := range o.Names {
			if err := door.machine.Start(order.AuthzID{Order: o.ID, Name: name}, request.HTTP01); err != nil {
				t.Fatal(err)
			}
			door.machine.Turn(o.ID, "")
			visit(c.operators[1:slow]...)
			for waited = 0; door.orders[o.ID].Authzs[name].State == order.Processing; c.settle() {
				if c.now, waited = c.now+step, waited+step; name == 1 && then == "catches up" && waited == want {
					visit(c.operators[slow])
				}
			}
			if then == "goes down" {
				door.machine.Up = func() policy.Set { return c.policy.Members() &^ policy.Set(0).With(slow) }
			}
			c.now += step
			c.settle()
		}
		if o = door.orders[o.ID]; o.Has(order.Invalid) || waited < want || waited > want+step || o.Missed.Has(slow) == (then == "catches up") {
			t.Errorf("if the fourth %s, the last name waits for %v, and %v have missed one", then, waited, o.Missed)
		}
	}
}
