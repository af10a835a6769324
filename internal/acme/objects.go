package acme

import (
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

// The objects of RFC 8555, section 7.1. Some clients find a member by what stands beside it, so their order matters.

type orderObject struct {
	Status         string       `json:"status"`
	Expires        string       `json:"expires"`
	Identifiers    []identifier `json:"identifiers"`
	Authorizations []string     `json:"authorizations"`
	Finalize       string       `json:"finalize"`
	Certificate    string       `json:"certificate,omitempty"`
	Replaces       string       `json:"replaces,omitempty"`
	Request        request.ID   `json:"lanternRequest,omitzero"`
	Profile        string       `json:"profile"`
	Error          any          `json:"error,omitempty"`
}

// newOrderObject leaves out what follows from the order's outcome.
func (s *Server) newOrderObject(base string, o *order.Order, status string, expires time.Time) *orderObject {
	object := &orderObject{
		Status: status, Expires: timestamp(expires), Finalize: base + pathFinalize + o.ID.String(), Replaces: s.replacedBy(o), Profile: defaultProfile,
	}
	for i, name := range o.Names {
		object.Identifiers = append(object.Identifiers, identifier{"dns", name})
		object.Authorizations = append(object.Authorizations, base+pathAuthz+order.AuthzID{Order: o.ID, Name: i}.String())
	}
	if o.IsFinalized() {
		object.Request = o.RequestID(s.Policy)
	}
	if o.Wishes().Compact {
		object.Profile = compactProfile
	}
	return object
}

type authzObject struct {
	Status     string            `json:"status"`
	Expires    string            `json:"expires"`
	Identifier identifier        `json:"identifier"`
	Wildcard   bool              `json:"wildcard,omitempty"`
	Challenges []challengeObject `json:"challenges"`
}

func (s *Server) showAuthz(base, accountBase string, o *order.Order, name int) *authzObject {
	domain, wildcard := strings.CutPrefix(o.Names[name], "*.")
	object := &authzObject{Status: s.authzStatus(o, name), Expires: timestamp(o.Expiry(s.newest())), Identifier: identifier{"dns", domain}, Wildcard: wildcard}
	authz, shown := &o.Authzs[name], methodsFor(o.Names[name], s.persistIssuers())
	if concluded := authz.State >= order.Valid && authz.State != order.Deactivated; concluded && !authz.IsRecalled() {
		shown = []request.Method{authz.Method}
	}
	for _, method := range shown {
		object.Challenges = append(object.Challenges, s.showChallenge(base, accountBase, o, name, method))
	}
	return object
}

type challengeObject struct {
	// Only dns-persist-01 has these. The issuers come under the name that each draft has for them.
	Issuers      []string `json:"issuerDomainNames,omitzero"`
	DraftIssuers []string `json:"issuer-domain-names,omitzero"`
	Account      string   `json:"accounturi,omitempty"`

	Type      string `json:"type"`
	URL       string `json:"url"`
	Token     string `json:"token"`
	Status    string `json:"status"`
	Validated string `json:"validated,omitempty"`
	Error     any    `json:"error,omitempty"`
}

func (s *Server) showChallenge(base, accountBase string, o *order.Order, name int, method request.Method) challengeObject {
	object := challengeObject{
		Type: method.String(), Token: request.Token(o.ID, o.Names[name]), Status: statusPending,
		URL: base + pathChallenge + order.AuthzID{Order: o.ID, Name: name}.String() + "/" + method.String(),
	}
	if method == request.DNSPersist01 {
		issuers := append([]string{}, s.persistIssuers()...) // An amendment may have left none.
		object.Issuers, object.DraftIssuers, object.Account = issuers, issuers, accountBase+pathAccount+o.Owner
	}
	switch authz := &o.Authzs[name]; {
	case authz.Method != method && !authz.IsRecalled(): // The client has not answered this one.
	case authz.State == order.Processing && s.Orders.PastTrying(o):
		object.Status, object.Error = statusInvalid, abandoned("the order expired before the operators could try it")
	case authz.State == order.Valid:
		object.Status, object.Validated = statusValid, timestamp(time.Unix(authz.At, 0))
	default:
		object.Status, object.Error = authz.State.String(), failureOf(s.newest(), o, name)
	}
	return object
}
