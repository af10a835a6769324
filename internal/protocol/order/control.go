package order

import (
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// CAA says who may issue, and not who may revoke. So an operator that CAA forbids still looks at the
// challenge's response. Its result stays a no and has no pass, so no release can take it for a yes.
// But if the response was right the no says so, and a quorum of those lets the account revoke.

// rightResponse begins the detail of such a no. It is stored. No text that a site chooses comes first in a detail.
const rightResponse = "the response is right, but: "

// WithControl returns a no for CAA that also says that the response was right.
func WithControl(no request.Verdict) request.Verdict {
	return request.Refusal(request.CAA, int(no.Name), rightResponse+no.Detail)
}

func forbidsOnly(v request.Verdict) bool {
	return v.Problem == request.CAA && strings.HasPrefix(v.Detail, rightResponse)
}

// ShowsControl reports whether the operator saw the right response, whatever CAA said.
func (r Result) ShowsControl() bool {
	return !r.GivenUp && (r.Passed() || r.Tried && forbidsOnly(r.Verdict))
}

// ControlShownTo returns the operators that saw the right response for a name of this front door's
// order, unless the client has given the authorization up. It may have numbers that are no member's.
func (o *Order) ControlShownTo(name int) (operators policy.Set) {
	switch a := &o.Authzs[name]; {
	case a.State == Valid:
		return ^(o.Failed | o.Missed)
	case a.isForbidden():
		for _, result := range a.Results {
			if result.Yes() || forbidsOnly(result.Verdict) {
				operators = operators.With(result.Operator)
			}
		}
	}
	return operators
}

// isForbidden reports whether an authorization is invalid, and may still show control.
func (a *Authz) isForbidden() bool {
	return a.State == Invalid && slices.ContainsFunc(a.Results, func(r OperatorResult) bool { return forbidsOnly(r.Verdict) })
}

// awaitsControl reports whether more answers could make a quorum that has seen a forbidden name's response.
func (m *Machine) awaitsControl(in *inquiry) bool {
	seen := in.Passed | in.forbidden
	return in.forbidden != 0 && seen.Len() < m.Policy.Quorum && (seen|m.unanswered(in)&^m.pace.silent).Len() >= m.Policy.Quorum
}
