package acme

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/request"
)

const (
	// holdChallenge is how long the request for a challenge waits for the
	// outcome. Clients ask for their challenges one after another, so it is short.
	holdChallenge = time.Second
	// challengeRetry can be short too, since the poll that follows is held.
	challengeRetry = time.Second
)

type authzObject struct {
	Status     string            `json:"status"`
	Expires    string            `json:"expires"`
	Identifier identifier        `json:"identifier"`
	Wildcard   bool              `json:"wildcard,omitempty"`
	Challenges []challengeObject `json:"challenges"`
}

type challengeObject struct {
	Type      string          `json:"type"`
	URL       string          `json:"url"`
	Status    string          `json:"status"`
	Token     string          `json:"token"`
	Validated string          `json:"validated,omitempty"`
	Error     json.RawMessage `json:"error,omitempty"`
}

func stateName(state order.State) string {
	return [...]string{
		order.Pending: statusPending, order.Processing: statusProcessing, order.Valid: statusValid,
		order.Invalid: statusInvalid, order.Deactivated: statusDeactivated,
	}[state]
}

// methodsFor returns the challenges that are offered for a name.
func methodsFor(name string) []request.Method {
	if strings.HasPrefix(name, "*.") {
		return []request.Method{request.DNS01}
	}
	return []request.Method{request.HTTP01, request.DNS01, request.TLSALPN01}
}

// authzIn returns the authorization that the path names.
func (c *call) authzIn(o *order.Order) (authzID, error) {
	text := c.PathValue("name")
	name, err := strconv.Atoi(text)
	if err != nil || name < 0 || name >= len(o.Names) || strconv.Itoa(name) != text {
		return authzID{}, notFound("the order has no such authorization")
	}
	if len(o.Authzs) == 0 {
		return authzID{}, notFound("authorizations are kept only by the operator that made the order")
	}
	return authzID{o.ID, name}, nil
}

// authorization reads or deactivates an authorization (sections 7.5 and 7.5.2).
func (s *Service) authorization(c *call, o *order.Order) (response, error) {
	id, err := c.authzIn(o)
	if err != nil {
		return response{}, err
	}
	if len(c.payload) > 0 {
		o, err = s.deactivateAuthz(c, o, id)
	} else {
		o, err = s.awaitInquiry(c, id, holdPoll)
	}
	if err != nil {
		return response{}, err
	}

	name, wildcard := strings.CutPrefix(o.Names[id.name], "*.")
	object := authzObject{
		Status: s.authzStatus(o, id.name), Expires: timestamp(expiry(s.Policy, &o.Terms)),
		Identifier: identifier{"dns", name}, Wildcard: wildcard,
	}
	authz := o.Authzs[id.name]
	for _, method := range methodsFor(o.Names[id.name]) {
		if concluded := authz.State == order.Valid || authz.State == order.Invalid; !concluded || method == authz.Method {
			object.Challenges = append(object.Challenges, s.showChallenge(o, id, method))
		}
	}
	return response{body: object, retryAfter: retryWhileProcessing(authz)}, o.Durable(c.Context())
}

func (s *Service) authzStatus(o *order.Order, name int) string {
	switch state := o.Authzs[name].State; {
	case state == order.Invalid || state == order.Deactivated:
		return stateName(state)
	case s.expired(o):
		return statusExpired
	case state == order.Valid:
		return statusValid
	}
	return statusPending
}

func (s *Service) deactivateAuthz(c *call, o *order.Order, id authzID) (*order.Order, error) {
	var in struct{ Status string }
	if err := c.decode(&in); err != nil {
		return nil, err
	}
	if in.Status != statusDeactivated {
		return nil, malformed(`the only change to an authorization is to set "status" to "deactivated"`)
	}
	return s.orders.Update(o.ID, func(o *order.Order) bool {
		old := o.Authzs[id.name].State
		o.Authzs[id.name] = order.Authz{State: order.Deactivated, At: s.Now().Unix()}
		return old != order.Invalid && old != order.Deactivated
	})
}

// challenge reads a challenge, or has the operators try it (section 7.5.1).
func (s *Service) challenge(c *call, o *order.Order) (response, error) {
	id, err := c.authzIn(o)
	if err != nil {
		return response{}, err
	}
	methods := methodsFor(o.Names[id.name])
	i := slices.IndexFunc(methods, func(m request.Method) bool { return m.String() == c.PathValue("type") })
	if i < 0 || c.URL.RequestURI() != challengePath(id, methods[i]) {
		return response{}, notFound("the authorization has no such challenge")
	}
	hold := holdPoll
	if len(c.payload) > 0 {
		hold = holdChallenge
		if err := s.startChallenge(c, o, id, methods[i]); err != nil {
			return response{}, err
		}
	}
	if o, err = s.awaitInquiry(c, id, hold); err != nil {
		return response{}, err
	}
	return response{
		body: s.showChallenge(o, id, methods[i]), up: s.base + pathAuthz + id.String(),
		retryAfter: retryWhileProcessing(o.Authzs[id.name]),
	}, o.Durable(c.Context())
}

// startChallenge starts an inquiry, unless the authorization has had one.
func (s *Service) startChallenge(c *call, o *order.Order, id authzID, method request.Method) error {
	if err := c.decode(&struct{}{}); err != nil || o.Authzs[id.name].State != order.Pending {
		return err
	}
	if err := s.checkClock(o); err != nil && s.expired(o) {
		return malformed("the order has expired; make a new one")
	} else if err != nil {
		return err
	}
	if !s.inquiries.room(c.thumbprint) {
		return tryLater(challengeTime(s.Policy), "too many challenges are being tried")
	}
	var in *inquiry
	_, err := s.orders.Update(o.ID, func(o *order.Order) bool {
		if o.Authzs[id.name].State != order.Pending {
			return false
		}
		o.Authzs[id.name] = order.Authz{State: order.Processing, Method: method, At: s.Now().Unix(), Signed: c.signed}
		in = s.inquiries.open(id, c.thumbprint) // before a poll can see the new state
		return true
	})
	if in != nil && err != nil {
		s.inquiries.close(id, in)
	} else if in != nil {
		go s.inquire(in, id, &ask{o.Terms, id.name, method, c.signed})
	}
	return err
}

// awaitInquiry returns the order once the inquiry, if there is one, has ended,
// or after a time.
func (s *Service) awaitInquiry(c *call, id authzID, limit time.Duration) (*order.Order, error) {
	s.hold(c.Context(), s.inquiries.done(id), time.Now().Add(limit))
	return s.orders.Get(id.order)
}

func (s *Service) showChallenge(o *order.Order, id authzID, method request.Method) challengeObject {
	object := challengeObject{
		Type: method.String(), URL: s.base + challengePath(id, method),
		Status: statusPending, Token: request.Token(o.ID, o.Names[id.name]),
	}
	if authz := o.Authzs[id.name]; authz.Method == method {
		object.Status, object.Error = stateName(authz.State), authz.Problem
		if authz.State == order.Valid {
			object.Validated = timestamp(time.Unix(authz.At, 0))
		}
	}
	return object
}

func retryWhileProcessing(authz order.Authz) time.Duration {
	if authz.State == order.Processing {
		return challengeRetry
	}
	return 0
}
