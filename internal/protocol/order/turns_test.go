package order_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/request"
)

// Each order has one turn in the line, for its first name. The names that follow are all silent.
func TestLaterNamesLeaveRoomForOthersChallenges(t *testing.T) {
	c := castWithCapacity(1_000_000)
	door, responder := c.operators[1], c.operators[2]
	// tried runs the door and one responder for some steps, and returns how many challenges that began.
	tried := func(steps int) (count int) {
		for range steps {
			c.now += time.Millisecond
			for _, link := range [][2]*player{{door, responder}, {responder, door}} {
				p, to := link[0], link[1]
				p.machine.Tick(c.policy.Start.Add(c.now), c.now)
				ready := p.machine.Ready()
				for _, o := range ready.Orders {
					p.orders[o.ID] = o
				}
				for _, m := range ready.Send {
					if m.To == to.number {
						to.machine.Receive(p.number, m.Message)
					}
				}
				if p == responder {
					count += len(ready.Checks)
				}
			}
		}
		return count
	}
	place := func(domain string, count int) {
		names := make([]string, count)
		for i := range names {
			names[i] = fmt.Sprintf("n%02d.%s", i, domain)
		}
		o := door.machine.Draft(&account.Account{Key: c.key.SPKI}, names, order.Wishes{}, order.Random{})
		door.machine.Place(o)
		for name := range names {
			_ = door.machine.Start(order.AuthzID{Order: o.ID, Name: name}, request.HTTP01)
			if _, skipsTheLine := door.machine.Waits(o.ID); name == 0 || skipsTheLine {
				door.machine.Turn(o.ID, domain)
			}
		}
	}
	if place("early.test", 1); tried(100) != 1 {
		t.Fatal("at an idle door, a challenge is not tried")
	}
	const orders = 1<<16/request.MaxNames + 1
	for i := range orders {
		place(fmt.Sprintf("r%d.silent.test", i), request.MaxNames)
	}
	silent := tried(1000)
	if place("good.test", 1); tried(100) == 0 {
		t.Errorf("%d turns have begun %d challenges, and another owner's is not tried", orders, silent)
	}
}
