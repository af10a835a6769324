package verdict

import "github.com/lantern-trust/lantern/request"

// A Reason is a verdict, and the operator that gave it.
type Reason struct {
	Operator int
	request.Verdict
}
