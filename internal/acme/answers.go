package acme

import (
	"maps"

	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// answers are results by operator. One that is there and not Tried has said
// that it cannot tell.
type answers map[int]order.Result

func (a answers) count() (passed, failed int) {
	for _, result := range a {
		if result.Passed() {
			passed++
		} else if result.Failed() {
			failed++
		}
	}
	return passed, failed
}

// within returns the answers as they count for an order, whose names must all pass
// at the same operators.
func (a answers) within(o *order.Order) answers {
	counted := maps.Clone(a)
	for operator := range (o.Failed | o.Missed).All() {
		verdict := request.Verdict{Problem: request.ServerInternal, Detail: "it has no result for another name of this order"}
		if o.Failed.Has(operator) {
			verdict = request.Verdict{Problem: request.Unauthorized, Detail: "another name of this order failed there"}
		}
		if !a[operator].Failed() {
			counted[operator] = order.Result{Tried: true, Verdict: verdict}
		}
	}
	return counted
}

// decided reports whether no further answer can change the outcome.
func (a answers) decided(p *policy.Policy) bool {
	passed, failed := a.count()
	return passed >= p.Quorum || failed > p.Faults()
}
