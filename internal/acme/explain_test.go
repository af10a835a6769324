package acme

import (
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// besideTwoLiars returns the problem of a challenge that four pass, and whose CAA record forbids one.
func besideTwoLiars() *problem {
	p, _ := policytest.New(policy.Policy{}, 7)
	lie := request.Refusal(request.Unauthorized, 0, "wrong response")
	results := []order.OperatorResult{{Operator: 5, Verdict: request.Refusal(request.CAA, 0, "forbidden")}, {Operator: 6, Verdict: lie}, {Operator: 7, Verdict: lie}}
	for n := 1; n <= 4; n++ {
		results = append(results, order.OperatorResult{Operator: n})
	}
	return explain(p, "a.test", results)
}

func TestTwoLiarsChooseNoAdvice(t *testing.T) {
	if detail := besideTwoLiars().Detail; strings.Contains(detail, "has the response") || !strings.Contains(detail, "forbidden") || !strings.Contains(detail, "for different reasons") {
		t.Error(detail)
	}
}

func TestAProblemIsCompoundUnlessThreeAgreeOnItsType(t *testing.T) {
	got := besideTwoLiars()
	if subs := got.Subproblems; got.Type != errorNamespace+"compound" || len(subs) != 2 ||
		subs[0].Type != errorNamespace+"unauthorized" || subs[1].Type != errorNamespace+"caa" || !strings.Contains(subs[1].Detail, "by 5 (") {
		t.Errorf("beside two liars it is %s, of %+v", got.Type, subs)
	}
	p, _ := policytest.New(policy.Policy{}, 7)
	var results []order.OperatorResult
	for n, kind := range []request.Problem{request.Unauthorized, request.Unauthorized, request.CAA, request.CAA, request.CAA} {
		results = append(results, order.OperatorResult{Operator: n + 1, Verdict: request.Refusal(kind, 0, strings.Repeat("x", max(n, 1)))})
	}
	if got := explain(p, "a.test", results); got.Type != errorNamespace+"caa" || got.Subproblems != nil {
		t.Errorf("if three agree it is %s, of %+v", got.Type, got.Subproblems)
	}
}
