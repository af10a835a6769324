package verdict

import (
	"slices"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// One operator cannot tell its own firewall from a name server that fails only its resolver, so its no is a
// ServerInternal with the detail LostAnswer. A front door may give a DNS with LostEverywhere in its place.
const (
	LostAnswer     = "this operator's resolver cannot fetch a large answer that the name's server gives by TCP; its own firewall may block TCP to port 53"
	LostEverywhere = "no operator's resolver can fetch the large answer that the name's server gives by TCP; check that all name servers answer resolvers, by UDP and TCP"
)

// BlameForLoss returns verdicts in which the noes for a lost answer are about the name's servers, if no operator has passed the
// name, and a quorum have lost the answer or blame the site. It would take a quorum's firewalls otherwise. It changes no argument.
func BlameForLoss(p *policy.Policy, verdicts []Reason) (_ []Reason, changed bool) {
	isLost := func(r Reason) bool { return r.Problem == request.ServerInternal && r.Detail == LostAnswer }
	if !slices.ContainsFunc(verdicts, isLost) || slices.ContainsFunc(verdicts, Reason.Yes) {
		return verdicts, false
	}
	blamed, failed := slices.Clone(verdicts), 0
	for i := range blamed {
		if isLost(blamed[i]) {
			blamed[i].Problem, blamed[i].Detail = request.DNS, LostEverywhere
		}
		if blamed[i].Problem != request.ServerInternal {
			failed++
		}
	}
	if failed < p.Quorum {
		return verdicts, false
	}
	return blamed, true
}
