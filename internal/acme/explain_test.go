package acme

import (
	"errors"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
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

func TestKnownBugTwoLiarsChooseAProblemsType(t *testing.T) {
	var failure error
	if p := besideTwoLiars(); p.Type != errorNamespace+request.CAA.String() {
		failure = errors.New(p.Type)
	}
	knownbug.Shows(t, failure)
}
