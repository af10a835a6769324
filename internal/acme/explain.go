package acme

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// explain returns the problem of a challenge that too few operators passed. It
// all goes in the detail, which is the one part that every client prints.
func explain(p *policy.Policy, name string, results []order.OperatorResult) *problem {
	results, _ = verdict.BlameForLoss(p, results)
	return explainVerdicts(p, name, verdictsOf(results, nil))
}

func verdictsOf(results []order.OperatorResult, names []string) (verdicts []api.Verdict) {
	for _, result := range results {
		verdicts = append(verdicts, api.NewVerdict(result.Operator, result.Verdict, names))
	}
	return verdicts
}

// failureOf returns the problem of an order's name, or nil if it has not failed.
func failureOf(p *policy.Policy, o *order.Order, name int) any {
	switch authz := o.Authzs[name]; {
	case authz.State == order.Skipped:
		return malformed("%s was not tried: another name of the order has failed, and the CA is busy", o.Names[name])
	case authz.State != order.Invalid:
		return nil
	case len(authz.Problem) > 0:
		return json.RawMessage(authz.Problem)
	case authz.IsRecalled():
		var noes []order.OperatorResult // of all names, since they may fail the order only together
		for i := range o.Authzs {
			for _, no := range o.Authzs[i].Results {
				if no.Name = uint8(i); o.Authzs[i].IsRecalled() {
					noes = append(noes, no)
				}
			}
		}
		noes, _ = verdict.BlameForLoss(p, noes)
		findings, _, _ := findingsOf(verdictsOf(noes, o.Names))
		kind, _ := diagnose(p, findings, 0)
		detail := "the order has failed, and this operator has since lost all of its outcome but these noes"
		for _, f := range findings {
			detail += ". " + f.describe(p)
		}
		return badRequest(kind, "%s.", detail)
	}
	found := explain(p, o.Names[name], o.Authzs[name].Results)
	if found.Status == http.StatusInternalServerError && o.MetExpiry(p, name) {
		return abandoned(fmt.Sprintf("the order expired at %s, before %s was checked", timestamp(o.Expiry(p)), o.Names[name]))
	}
	return found
}

// A finding is one thing that some operators saw.
type finding struct {
	verdict   api.Verdict // without its operator
	operators policy.Set
}

func (f finding) describe(p *policy.Policy) string {
	seen := api.Problem{Type: f.verdict.Problem, Name: f.verdict.Name, Detail: f.verdict.Detail}
	return fmt.Sprintf("Failed at %s: %s", nameOperators(p, f.operators), seen.Error())
}

// findingsOf groups the noes, the commonest first.
func findingsOf(verdicts []api.Verdict) (findings []finding, passed, heard policy.Set) {
	for _, v := range verdicts {
		operator := v.Operator
		if heard = heard.With(operator); v.Yes {
			passed = passed.With(operator)
			continue
		}
		v.Operator, v.Final = 0, false
		i := slices.IndexFunc(findings, func(f finding) bool { return f.verdict == v })
		if i < 0 {
			i, findings = len(findings), append(findings, finding{verdict: v})
		}
		findings[i].operators = findings[i].operators.With(operator)
	}
	slices.SortStableFunc(findings, func(a, b finding) int { return b.operators.Len() - a.operators.Len() })
	return findings, passed, heard
}

// explainVerdicts says what each operator found about subject, and what that
// suggests.
func explainVerdicts(p *policy.Policy, subject string, verdicts []api.Verdict) *problem {
	findings, passed, heard := findingsOf(verdicts)
	kind, hint := diagnose(p, findings, passed)
	parts := []string{fmt.Sprintf("%s: %d of %d operators passed it, and %d must", subject, passed.Len(), len(p.Operators), p.Quorum)}
	for _, f := range findings {
		parts = append(parts, f.describe(p))
	}
	if passed != 0 {
		parts = append(parts, "Passed at "+nameOperators(p, passed))
	}
	if silent := p.Members() &^ heard; silent != 0 && passed == 0 && kind != typeServerInternal {
		parts = append(parts, "That settles it, with no result from "+nameOperators(p, silent))
	} else if silent != 0 {
		parts = append(parts, "No result from "+nameOperators(p, silent))
	}
	if hint != "" {
		parts = append(parts, hint)
	}
	status := http.StatusBadRequest
	if kind == typeServerInternal {
		status = http.StatusInternalServerError
	}
	explained := newProblem(status, kind, "%s.", strings.Join(parts, ". "))
	if kind == typeCompound {
		for _, f := range byProblem(findings) {
			explained.Subproblems = append(explained.Subproblems, badRequest(typeOf(f.verdict.Problem), "Reported by %s.", nameOperators(p, f.operators)))
		}
	}
	return explained
}

// typeCompound is that of a failure on whose cause too few operators agree (RFC 8555, section 6.7).
const typeCompound = "compound"

// byProblem merges the findings that blame the site for the same kind of problem, the commonest first.
func byProblem(findings []finding) []finding {
	var noes []api.Verdict
	for _, f := range findings {
		for operator := range f.operators.All() {
			if f.verdict.Problem != typeServerInternal {
				noes = append(noes, api.Verdict{Operator: operator, Problem: f.verdict.Problem})
			}
		}
	}
	merged, _, _ := findingsOf(noes)
	return merged
}

// typeOf gives a type to a problem that this release knows only by its number too.
func typeOf(problem string) string {
	if strings.HasPrefix(problem, "problem") {
		return typeUnauthorized
	}
	return problem
}

// diagnose returns the problem's type and, where the pattern of results shows
// more than any one of them, what to do about it.
func diagnose(p *policy.Policy, findings []finding, passed policy.Set) (kind, hint string) {
	problems, failed := byProblem(findings), 0 // Details differ more than problems do.
	for _, f := range problems {
		failed += f.operators.Len()
	}
	if failed <= p.Faults() {
		return typeServerInternal, "Too few operators could check, which is the CA's fault: try again later"
	}
	switch kind = problems[0].verdict.Problem; {
	case problems[0].operators.Len() <= p.Faults(): // Liars could have chosen it.
		return typeCompound, "Those that failed it did so for different reasons, and too few give any one to be sure of it"
	case passed == 0 || typeOf(kind) != kind:
		return typeOf(kind), ""
	case kind == request.RejectedIdentifier.String():
		return kind, "That is those operators' own decision, and no fault of the site's"
	case kind == request.Connection.String() || kind == request.TLS.String():
		return kind, fmt.Sprintf("The site is reachable from some operators' countries and not from %d others: look for geo-blocking or a firewall rule. If it has neither, the fault is in those operators' networks, which they cannot always tell", failed)
	case kind == request.DNS.String() || kind == request.CAA.String():
		return kind, "The operators get different DNS answers: check that all name servers agree and answer every country. If they do, the fault is in those operators' resolvers, which they cannot always tell"
	}
	return kind, "The operators get different answers: check that every server, CDN region and name server has the response before validation starts"
}

func nameOperators(p *policy.Policy, operators policy.Set) string {
	if operators == p.Members() {
		return "all operators"
	}
	var names []string
	for number := range operators.All() {
		if o := p.Operator(number); o != nil {
			names = append(names, fmt.Sprintf("%d (%s)", number, o.Name))
		}
	}
	return strings.Join(names, ", ")
}
