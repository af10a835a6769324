package acme

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

const (
	// holdChallenge is how long the request for an order's last challenge waits for the
	// outcome, which saves a poll. Clients ask for their challenges one after another.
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
	Type      string `json:"type"`
	URL       string `json:"url"`
	Status    string `json:"status"`
	Token     string `json:"token"`
	Validated string `json:"validated,omitempty"`
	Error     any    `json:"error,omitempty"`
}

// methodsFor returns the challenges that are offered for a name.
func methodsFor(name string) []request.Method {
	if strings.HasPrefix(name, "*.") {
		return []request.Method{request.DNS01}
	}
	return []request.Method{request.HTTP01, request.DNS01, request.TLSALPN01}
}

// authzIn returns the authorization that the path names.
func (c *call) authzIn(o *order.Order) (order.AuthzID, error) {
	text := c.PathValue("name")
	name, err := strconv.Atoi(text)
	if err != nil || name < 0 || name >= len(o.Names) || strconv.Itoa(name) != text {
		return order.AuthzID{}, notFound("the order has no such authorization")
	}
	if !o.IsOwn() {
		return order.AuthzID{}, notFound("authorizations are kept only by the operator that made the order")
	}
	return order.AuthzID{Order: o.ID, Name: name}, nil
}

// authorization reads or deactivates an authorization (sections 7.5 and 7.5.2).
func (s *Server) authorization(c *call, o *order.Order) (response, error) {
	id, err := c.authzIn(o)
	if err != nil {
		return response{}, err
	}
	if len(c.payload) > 0 {
		if err := s.deactivateAuthz(c, id); err != nil {
			return response{}, err
		}
	}
	o, err = s.awaitOutcome(c, id, c.deadline)
	if err != nil {
		return response{}, err
	}

	name, wildcard := strings.CutPrefix(o.Names[id.Name], "*.")
	object := authzObject{
		Status: s.authzStatus(o, id.Name), Expires: timestamp(o.Expiry(s.newest())),
		Identifier: identifier{"dns", name}, Wildcard: wildcard,
	}
	authz := o.Authzs[id.Name]
	for _, method := range methodsFor(o.Names[id.Name]) {
		if concluded := authz.State >= order.Valid && authz.State != order.Deactivated; !concluded || method == authz.Method {
			object.Challenges = append(object.Challenges, s.showChallenge(o, id, method))
		}
	}
	return response{body: object, retryAfter: retryWhileProcessing(authz)}, nil
}

func (s *Server) authzStatus(o *order.Order, name int) string {
	switch state := o.Authzs[name].State; {
	case state > order.Valid:
		return state.String()
	case s.expired(o):
		return statusExpired
	case state == order.Valid:
		return statusValid
	}
	return statusPending
}

func (s *Server) deactivateAuthz(c *call, id order.AuthzID) error {
	var in struct{ Status string }
	if err := c.decode(&in); err != nil {
		return err
	}
	if in.Status != statusDeactivated {
		return malformed(`the only change to an authorization is to set "status" to "deactivated"`)
	}
	return s.Orders.Do(c.Context(), func(m *order.Machine) error { return m.Deactivate(id) })
}

// challenge reads a challenge, or has the operators try it (section 7.5.1).
func (s *Server) challenge(c *call, o *order.Order) (response, error) {
	id, err := c.authzIn(o)
	if err != nil {
		return response{}, err
	}
	methods := methodsFor(o.Names[id.Name])
	i := slices.IndexFunc(methods, func(m request.Method) bool { return m.String() == c.PathValue("type") })
	if i < 0 {
		return response{}, notFound("the authorization has no such challenge")
	}
	deadline := c.deadline
	if len(c.payload) > 0 {
		deadline = time.Now()
		if !slices.ContainsFunc(o.Authzs[id.Name+1:], func(a order.Authz) bool { return a.State == order.Pending }) {
			deadline = deadline.Add(holdChallenge)
		}
		if err := s.startChallenge(c, o, id, methods[i]); err != nil {
			return response{}, err
		}
	}
	o, err = s.awaitOutcome(c, id, deadline)
	if err != nil {
		return response{}, err
	}
	return response{
		body: s.showChallenge(o, id, methods[i]), up: s.base() + pathAuthz + id.String(),
		retryAfter: retryWhileProcessing(o.Authzs[id.Name]),
	}, nil
}

// startChallenge has the operators try a challenge, unless the authorization has had one.
func (s *Server) startChallenge(c *call, o *order.Order, id order.AuthzID, method request.Method) error {
	if err := c.decode(&struct{}{}); err != nil || o.Authzs[id.Name].State != order.Pending {
		return err
	}
	if err := s.checkClock(o); err != nil && s.expired(o) {
		return malformed("the order has expired; make a new one")
	} else if err != nil {
		return err
	}
	usual := s.usualChallenges()
	return s.Orders.Do(c.Context(), func(m *order.Machine) error { return m.Start(id, method, 4*m.Load(o.Owner).Undecided > usual) })
}

// awaitOutcome returns the order once the challenge, if one is in progress, has its
// outcome, or at the deadline.
func (s *Server) awaitOutcome(c *call, id order.AuthzID, deadline time.Time) (*order.Order, error) {
	for {
		o, changed, err := s.Orders.Watch(id)
		if !s.hold(c.Context(), changed, deadline) {
			return o, err
		}
	}
}

// concluded counts a challenge's outcome, and charges the account for a failure
// that is its own.
func (s *Server) concluded(c order.Conclusion) {
	s.metrics.challenges.WithLabelValues(c.Authz.Method.String(), c.Authz.State.String()).Inc()
	if c.Authz.State == order.Invalid && explain(s.newest(), c.Name, c.Authz.Results).Status < http.StatusInternalServerError {
		s.limits.failed(c.Owner, c.Name)
	}
}

func (s *Server) showChallenge(o *order.Order, id order.AuthzID, method request.Method) challengeObject {
	object := challengeObject{
		Type: method.String(), URL: s.base() + challengePath(id, method),
		Status: statusPending, Token: request.Token(o.ID, o.Names[id.Name]),
	}
	if authz := o.Authzs[id.Name]; authz.Method == method {
		object.Status, object.Error = authz.State.String(), failureOf(s.newest(), o, id.Name)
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
