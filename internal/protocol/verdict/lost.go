package verdict

import "github.com/lantern-trust/lantern/policy"

// One operator cannot tell its own firewall from a name server that fails only its resolver, so its no is a
// ServerInternal with the detail LostAnswer. A front door that finds [IsSitesLoss] gives a DNS with LostEverywhere in its place.
const (
	LostAnswer     = "this operator's resolver cannot fetch a large answer that the name's server gives by TCP; its own firewall may block TCP to port 53"
	LostEverywhere = "no operator's resolver can fetch the large answer that the name's server gives by TCP; check that all name servers answer resolvers, by UDP and TCP"
)

// IsSitesLoss reports whether a name's servers are to blame for a lost answer, given how many operators have
// passed the name, and how many have lost the answer or blame the site. It would take a quorum's firewalls otherwise.
func IsSitesLoss(p *policy.Policy, passed, failed int) bool { return passed == 0 && failed >= p.Quorum }
