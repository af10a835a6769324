package order_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/request"
)

func TestKnownBugALiarStripsAnOrdersPasses(t *testing.T) {
	c, subject := newCast(), ordertest.NewKey("subject")
	terms, p := c.draft(c.key, 0), c.operators[2]
	passes := make(order.Passes, c.policy.Seats()*len(order.Pass{}))
	for name := range terms.Names {
		p.machine.Checked(c.ask(1, 2, terms, name).Checks[0].Authz, request.Verdict{})
		pass := p.machine.Ready().Send[0].Message.(order.Answer).Pass
		for i, b := range pass {
			passes[len(pass)+i] ^= b
		}
	}
	withPasses := func(passes order.Passes) *request.Request {
		proof := order.Proof{Finalize: c.key.Finalize(terms.Hash(c.policy), subject, terms.Names), Passes: passes}
		return terms.Request(subject.SPKI, proof.Marshal(c.policy))
	}
	afterALostDisk := func(r *request.Request) request.Verdict {
		p.orders, c.now = ordertest.Orders{}, c.now+time.Second
		c.start(p)
		c.settle()
		p.machine.Judge(order.NewCase(c.policy, r))
		return p.machine.Ready().Verdicts[0].Verdict
	}
	whole, stripped := withPasses(passes), withPasses(nil)
	if v := afterALostDisk(whole); !v.Yes() {
		t.Fatalf("on the door's own copy: %+v", v)
	}
	var failure error
	if v := afterALostDisk(stripped); !v.Yes() && stripped.ID(c.policy) == whole.ID(c.policy) && order.VerifyProof(c.policy, stripped) == nil {
		failure = fmt.Errorf("an operator says no to a copy of an order that it passed: %s", v.Detail)
	}
	knownbug.Shows(t, failure)
}
