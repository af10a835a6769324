package acme

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestAnAnswerThatEveryResolverLosesIsNotTheCAsFault(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	for losers, want := range map[int]int{3: 500, 6: 500, 7: 400} {
		results := make([]order.OperatorResult, 7)
		for i := range results {
			if results[i].Operator = i + 1; i < losers {
				results[i].Verdict = request.Refusal(request.ServerInternal, 0, verdict.LostAnswer)
			}
		}
		if got := explain(p, "a.test", results); got.Status != want {
			t.Errorf("with %d that lost it: %+v", losers, got)
		}
	}
}
