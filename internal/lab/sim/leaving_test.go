package sim

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/request"
)

// lateOrder submits an order in batch 1 that operators 3 to 7 have passed. One of them has no verdict until then.
func (r *run) lateOrder(late int, until time.Duration) *site {
	q := r.newRequest("order.test")
	q.Batch, q.Method = 1, request.ACME
	q.Proof = proofOf(q.ID(r.policy))
	order := r.addSite(q)
	order.good, order.answers = false, set(3, 4, 5, 6, 7)
	r.after(7*time.Second, func() {
		r.processes[late-1].failingUntil = until
		r.submit([]*site{order})
	})
	return order
}

func TestAnOrderKeepsAFifthPasserThatLeaves(t *testing.T) {
	t.Parallel()
	for _, late := range []int{3, 7} {
		handOver(t, 7, 0, []policytest.Change{policytest.Evict(7)}, func(r *run) {
			order := r.lateOrder(late, 10500*time.Millisecond)
			r.expect(30*time.Second, "the order has an entry", func() bool { return len(order.entries) > 0 })
		})
	}
}

func TestAfterAnOutageAnOrderWaitsForAFifthPasserThatLeaves(t *testing.T) {
	handOver(t, 7, 0, []policytest.Change{policytest.Evict(7)}, func(r *run) {
		order := r.lateOrder(7, 9500*time.Millisecond)
		r.after(9*time.Second, func() {
			r.processes[0].stop(5 * time.Second)
			r.processes[1].stop(5 * time.Second)
			r.processes[6].stop(5*time.Second + r.policy.Patience/2)
		})
		r.expect(35*time.Second, "the order has an entry", func() bool { return len(order.entries) > 0 })
	})
}

func TestAnOperatorThatLeavesHoldsUpItsLastBatchForOnePatience(t *testing.T) {
	handOver(t, 7, 0, []policytest.Change{policytest.Evict(7)}, func(r *run) {
		r.lateOrder(7, r.storm)
		r.expect(11*time.Second+r.policy.Patience, "window 1 is published", func() bool { return r.batch(1).served != 0 })
	})
}
