package acme

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

const (
	// holdChallenge is how long the call that starts a challenge may wait for the outcome, which saves a poll.
	holdChallenge = 3 * time.Second
	// firstRetry is the least Retry-After of the call that starts a challenge. lego waits for 100
	// times that in all, and polls at once.
	firstRetry = 4 * time.Second
)

// methodsFor returns the challenges that are offered for a name. A persistent record needs an issuer to name.
func methodsFor(name string, issuers []string) []request.Method {
	return slices.DeleteFunc([]request.Method{request.HTTP01, request.DNS01, request.TLSALPN01, request.DNSPersist01}, func(m request.Method) bool {
		return strings.HasPrefix(name, "*.") && !m.ByDNS() || m == request.DNSPersist01 && len(issuers) == 0
	})
}

var errNotKept = notFound("authorizations are kept only by the operator that made the order, and not across a lost or restored disk; the order itself says how it has fared")

// authzIn returns the authorization that the path names. Its Name is also set with errNotKept.
func (c *call) authzIn(o *order.Order) (order.AuthzID, error) {
	text := c.PathValue("name")
	name, err := strconv.Atoi(text)
	if err != nil || name < 0 || name >= len(o.Names) || strconv.Itoa(name) != text {
		return order.AuthzID{}, notFound("the order has no such authorization")
	}
	if !o.IsOwn() || o.IsFinalized() && o.Authzs[name].State < order.Valid { // The disk is from before it was decided.
		return order.AuthzID{Name: name}, errNotKept
	}
	return order.AuthzID{Order: o.ID, Name: name}, nil
}

// authorization reads or deactivates an authorization (sections 7.5 and 7.5.2).
func (s *Server) authorization(c *call, o *order.Order) (response, error) {
	id, err := c.authzIn(o)
	// mod_md reads them before it fetches an earlier run's certificate, and never gets past an error.
	// They were valid at finalize, and it deactivates none. Another client may have.
	if errors.Is(err, errNotKept) && o.IsFinalized() && len(c.payload) == 0 && strings.Contains(c.UserAgent(), "mod_md/") {
		name, wildcard := strings.CutPrefix(o.Names[id.Name], "*.")
		return response{body: map[string]any{
			"status": statusValid, "expires": o.Expiry(s.newest()), "identifier": identifier{"dns", name}, "wildcard": wildcard, "challenges": []any{},
		}}, nil
	} else if err != nil {
		return response{}, err
	}
	if len(c.payload) > 0 {
		if err := s.deactivateAuthz(c, id); err != nil {
			return response{}, err
		}
	}
	base, accountBase := c.base, s.accountBase(c) // A held poll must not refer to its call.
	show := func(o *order.Order) response { return response{body: s.showAuthz(base, accountBase, o, id.Name)} }
	if len(c.payload) == 0 && o.Authzs[id.Name].State != order.Processing {
		return show(o), nil
	}
	return s.awaitOutcome(c, id, c.deadline, show)
}

func (s *Server) authzStatus(o *order.Order, name int) string {
	return string(o.AuthzStatus(s.view(), name))
}

func (s *Server) deactivateAuthz(c *call, id order.AuthzID) error {
	var in struct{ Status string }
	if err := c.decode(&in); err != nil {
		return err
	}
	if in.Status != statusDeactivated {
		return malformed(`the only change to an authorization is to set "status" to "deactivated"`)
	}
	if err := s.Orders.Do(c.Context(), id.Order, func(m *order.Machine) error { return m.Deactivate(id) }); err != nil {
		return err
	}
	o, err := s.Orders.Store.Order(id.Order)
	if err == nil {
		_, err = s.Orders.Show(c.Context(), c.deadline, o, true)
	}
	return err
}

// challenge reads a challenge, or has the operators try it (section 7.5.1).
func (s *Server) challenge(c *call, o *order.Order) (response, error) {
	id, err := c.authzIn(o)
	if err != nil {
		return response{}, err
	}
	methods := methodsFor(o.Names[id.Name], s.persistIssuers())
	i := slices.IndexFunc(methods, func(m request.Method) bool { return m.String() == c.PathValue("type") })
	if i < 0 {
		return response{}, notFound("the authorization has no such challenge")
	}
	deadline := c.deadline
	if len(c.payload) > 0 {
		deadline = time.Now()
		last := !slices.ContainsFunc(o.Authzs[:id.Name], isPending) && !slices.ContainsFunc(o.Authzs[id.Name+1:], isPending)
		if gainsByHold(c.UserAgent(), last) {
			deadline = deadline.Add(holdChallenge)
		}
		if err := s.startChallenge(c, o, id, methods[i]); err != nil {
			return response{}, err
		}
	}
	base, accountBase := c.base, s.accountBase(c)
	return s.awaitOutcome(c, id, deadline, func(o *order.Order) response {
		return response{body: s.showChallenge(base, accountBase, o, id.Name, methods[i]), up: base + pathAuthz + id.String()}
	})
}

// gainsByHold reports whether a client is better off if the call that starts a challenge waits for the outcome.
func gainsByHold(agent string, last bool) bool {
	switch {
	case strings.Contains(agent, "xenolf-acme/"), strings.HasPrefix(agent, "dehydrated/"): // They see each name through before the next, and believe this answer.
		return true
	case strings.Contains(agent, "CertbotACMEClient/"), strings.Contains(agent, "acmez"): // They sleep and poll, whatever it says.
		return false
	}
	return last // Others may have more challenges to start.
}

// startChallenge has the operators try a challenge at the order's turn, unless the authorization has had one.
func (s *Server) startChallenge(c *call, o *order.Order, id order.AuthzID, method request.Method) error {
	if err := c.decode(&struct{}{}); err != nil || o.Authzs[id.Name].State != order.Pending {
		return err
	}
	if s.Orders.PastTrying(o) {
		return malformed("the order has expired; make a new one")
	}
	s.metrics.day.Began(o.ID[:])
	if !slices.ContainsFunc(o.Authzs, func(a order.Authz) bool { return !isPending(a) }) { // A stuck order must not count again with each name.
		s.forecast.begin(string(o.ID[:]))
	}
	return s.Orders.Start(c.Context(), o, id.Name, method, sourceOf(c.Request))
}

func isPending(a order.Authz) bool { return a.State == order.Pending }

func isInvalid(a order.Authz) bool { return a.State == order.Invalid }

func sourceOf(r *http.Request) string { return source.Of(r.RemoteAddr).String() }

// mayHold reports whether the listener has room to hold a poll. Accounts that fail wait longest, and get the least.
func (s *Server) mayHold(c *call) bool {
	room := serve.RoomFor(c.Context())
	return room == serve.Ample || room == serve.Fair && s.Orders.Line.Standing(line.Owner{Source: sourceOf(c.Request), Account: c.account.ID}) != line.Failed
}

// concluded counts a challenge's outcome. It charges the account for a failure that is its
// own, and tells the line how the order has fared.
func (s *Server) concluded(c order.Conclusion) {
	o, authz := c.Order, c.Order.Authzs[c.Name]
	s.metrics.challenges.WithLabelValues(authz.Method.String(), authz.State.String()).Inc()
	failed := authz.State == order.Invalid && explain(s.newest(), o.Names[c.Name], authz.Results).Status < http.StatusInternalServerError
	if failed {
		s.metrics.day.Rejected(o.ID[:])
		s.limits.failed(o.Owner, o.Names[c.Name])
	}
	if authz.State == order.Invalid && !slices.ContainsFunc(o.Authzs[:c.Name], isInvalid) {
		s.forecast.finish(string(o.ID[:]), false)
	}
	if o.IsReady() {
		s.backlog.expect()
	}
	if failed || o.IsReady() {
		s.Orders.Line.Note(line.Owner{Source: c.Source, Account: o.Owner}, !failed)
	}
}
