package acme

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/policy"
)

// The profiles (draft-ietf-acme-profiles) differ in which form of its certificate an order is for.
const (
	defaultProfile = "default"
	compactProfile = "compact"
)

var profiles = map[string]string{
	defaultProfile: "A Merkle Tree Certificate for TLS servers, in the first form that can be had: standalone within seconds, if the CA's policy allows that",
	compactProfile: "The same certificate in its compact form, when its batch closes",
}

type directory struct {
	NewNonce    string `json:"newNonce"`
	NewAccount  string `json:"newAccount"`
	NewOrder    string `json:"newOrder"`
	RevokeCert  string `json:"revokeCert"`
	KeyChange   string `json:"keyChange"`
	RenewalInfo string `json:"renewalInfo"`
	Meta        meta   `json:"meta"`
}

type meta struct {
	TermsOfService string            `json:"termsOfService,omitempty"`
	Website        string            `json:"website"`
	CAAIdentities  []string          `json:"caaIdentities,omitempty"`
	Issuers        []string          `json:"issuerDomainNames,omitempty"`
	Profiles       map[string]string `json:"profiles"`
}

// base returns the URL of this front door in the policy in force, without [Prefix].
func (s *Server) base() string {
	newest := s.newest()
	return cmp.Or(s.baseUnder(newest.At(s.published())), s.baseUnder(newest))
}

// baseUnder returns "" for a policy from before this operator joined. The setting holds until an amendment replaces it.
func (s *Server) baseUnder(p *policy.Policy) string {
	setting, listed := strings.TrimRight(s.Config.URL, "/"), basesOf(p.Latest(s.Self))
	if setting == "" || slices.Contains(listed[:], setting) {
		return cmp.Or(setting, listed[0])
	}
	for earlier := range p.History() {
		if was := basesOf(earlier.Latest(s.Self)); slices.Contains(was[:], setting) {
			return listed[0]
		}
	}
	return setting
}

// basesOf returns the URL of an operator's ACME server, and its own. They are empty for nil.
func basesOf(o *policy.Operator) (bases [2]string) {
	if o == nil {
		return bases
	}
	return [2]string{strings.TrimRight(cmp.Or(o.ACMEURL, o.URL), "/"), strings.TrimRight(o.URL, "/")}
}

// healthyBase returns the URL of the front door at which a new order is best made.
func (s *Server) healthyBase() string {
	p, service := s.newest(), s.Issuer.Service()
	// A leaver's open orders go with it, and a newcomer takes none yet.
	seated := p.Members() & p.At(s.published()).Members()
	if service.Aside != "" || service.Instead != 0 || !seated.Has(s.Self) {
		return otherBase(p, s.Self, cmp.Or(service.Instead&seated, seated))
	}
	return s.base()
}

func otherBase(p *policy.Policy, self int, healthy policy.Set) string {
	others := p.Members() &^ policy.Set(0).With(self)
	numbers := slices.Collect(cmp.Or(others&healthy, others, p.Members()).All())
	return basesOf(p.Operator(numbers[rand.N(len(numbers))]))[0]
}

func (s *Server) identities() []string {
	if listed := s.newest().At(s.published()).CAAIdentities; len(listed) > 0 {
		return listed
	}
	return s.CAAIdentities
}

// persistIssuers returns as many of the identities as a dns-persist-01 challenge may offer.
func (s *Server) persistIssuers() []string { return offered(s.identities()) }

func offered(identities []string) []string { return identities[:min(len(identities), 10)] }

func (s *Server) directory(r *http.Request) (response, error) {
	base := s.base()
	if r.Pattern == PathConsortium {
		if err := s.admitClient(); err != nil {
			return response{}, err
		}
		base = directoryBase(r.UserAgent(), s.sharedBase(), base, s.healthyBase())
	}
	return response{body: directoryAt(base, s.Config, s.identities())}, s.checkPostAsGet(r)
}

// directoryBase chooses between the consortium's name, which may be "", and the door that is best for a new order.
// Some clients keep the directory for months, so those that can be moved later get the name from any door.
func directoryBase(agent, shared, own, best string) string {
	if shared != "" && !needsOneDoor(agent) && (best == own || followsRedirects(agent)) {
		return shared
	}
	return best
}

// needsOneDoor reports whether a client connects anew for a nonce before every call, so that under the
// consortium's name any hung door would stop its order. These read the directory at each run.
func needsOneDoor(agent string) bool {
	return strings.HasPrefix(agent, "dehydrated/") || strings.HasPrefix(agent, "acme-tiny")
}

// Elsewhere returns the consortium's directory, to be sent as JSON, at an operator that has no Server yet.
func Elsewhere(p *policy.Policy, self int, c Config, agent string) any {
	return directoryAt(directoryBase(agent, p.SharedURL, "", otherBase(p, self, 0)), c, p.CAAIdentities)
}

func directoryAt(base string, c Config, identities []string) directory {
	return directory{
		NewNonce:    base + pathNewNonce,
		NewAccount:  base + pathNewAccount,
		NewOrder:    base + pathNewOrder,
		RevokeCert:  base + pathRevoke,
		KeyChange:   base + pathKeyChange,
		RenewalInfo: base + pathRenewalInfo,
		Meta: meta{
			TermsOfService: c.TermsOfService, Website: base + "/", CAAIdentities: identities, Issuers: offered(identities),
			Profiles: profiles,
		},
	}
}

// newNonce has nothing to add to the nonce that comes with every response.
func (s *Server) newNonce(r *http.Request) (response, error) {
	if r.Method == http.MethodHead {
		return response{}, nil
	}
	return response{status: http.StatusNoContent}, s.checkPostAsGet(r)
}

// checkPostAsGet authenticates a POST for a resource that anyone may GET.
func (s *Server) checkPostAsGet(r *http.Request) error {
	if r.Method != http.MethodPost {
		return nil
	}
	c, err := s.byAccount(r)
	if err != nil {
		return err
	}
	return c.onlyRead()
}
