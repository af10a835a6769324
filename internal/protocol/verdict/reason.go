package verdict

import (
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Reason is a verdict, and the operator that gave it.
type Reason struct {
	Operator int
	request.Verdict
}

// Blaming returns the operators whose no is about the site or its owner.
func Blaming(noes []Reason) (operators policy.Set) {
	for _, no := range noes {
		if no.Problem != request.ServerInternal {
			operators = operators.With(no.Operator)
		}
	}
	return operators
}
