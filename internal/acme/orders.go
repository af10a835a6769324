package acme

import (
	"context"
	"encoding/base64"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/request"
)

// The statuses, as they are sent.
const (
	statusPending     = string(order.StatusPending)
	statusReady       = string(order.StatusReady)
	statusProcessing  = string(order.StatusProcessing)
	statusValid       = string(order.StatusValid)
	statusInvalid     = string(order.StatusInvalid)
	statusDeactivated = string(order.StatusDeactivated)
)

type identifier struct {
	Type  string `json:"type"`
	Value string `json:"value"`
}

// newOrder makes an order (section 7.4). No other operator hears of it until
// the client asks for a challenge.
func (s *Server) newOrder(c *call) (response, error) {
	if err := s.findClaimed(c); err != nil {
		return response{}, err
	}
	if err := s.authenticate(c); err != nil {
		return response{}, err
	}
	names, wishes, err := s.readOrder(c)
	if err != nil {
		return response{}, err
	}
	if no := s.Rules.Refusal(names, c.account.ID, c.account.Thumbprint); !no.Yes() {
		return response{}, badRequest(typeRejectedIdentifier, "cannot certify %q: %s", names[no.Name], no.Detail)
	}
	id := s.idOf(c)
	random, turn := order.Random(id[:]), string(id[:])
	if wishes.Replaces != "" {
		turn = c.account.ID + wishes.Replaces
	}
	leave, err := s.takeTurn(c, turn) // The store shows an order only once it is on disk.
	defer leave()
	if err != nil {
		return response{}, err
	}
	made, err := s.Orders.Made(c.account.Key, names, wishes, random)
	if err == nil {
		made, err = s.Orders.Show(c.Context(), c.deadline, made, false)
	}
	if err == nil {
		return s.showNewOrder(c, made), nil
	} else if !errors.Is(err, order.ErrUnknown) {
		return response{}, err
	}
	same, err := s.checkReplaces(c, names, wishes)
	if err != nil {
		return response{}, err
	}
	admitted, err := s.admitOrder(c)
	if err != nil {
		return response{}, err
	}
	defer s.forecast.forget(admitted)
	if same != nil {
		return s.showNewOrder(c, same), nil
	}
	var (
		o        *order.Order
		scarcity int
		paid     bill
	)
	s.Orders.Look(func(m *order.Machine) { o, scarcity = m.Draft(&c.account, names, wishes, random), m.Scarcity() })
	if err := paid.add(s.limits.newOrder(c, names, scarcity)); err != nil {
		return response{}, err
	}
	if err := paid.add(s.payForOrder(c, names)); err != nil {
		paid.refund()
		return response{}, err
	}
	if err = s.Orders.Place(c.Context(), o); errors.Is(err, runner.ErrFailing) || errors.Is(err, runner.ErrOverloaded) {
		paid.refund()
	}
	s.forecast.inherit(admitted, string(o.ID[:]))
	return s.showNewOrder(c, o), err
}

func (s *Server) showNewOrder(c *call, o *order.Order) response {
	s.underWay.expect(o.ID, nextCall)
	out := s.showOrder(c.Context(), s.home(c), o)
	out.status = http.StatusCreated
	return out
}

func (s *Server) readOrder(c *call) (names []string, wishes order.Wishes, err error) {
	var in struct {
		Identifiers                            []identifier
		NotBefore, NotAfter, Replaces, Profile string
	}
	switch err := c.decode(&in); {
	case err != nil:
		return nil, wishes, err
	case len(in.Identifiers) == 0 || len(in.Identifiers) > request.MaxNames:
		return nil, wishes, malformed("an order has 1 to %d identifiers", request.MaxNames)
	case in.NotBefore != "" || in.NotAfter != "":
		return nil, wishes, malformed("leave out notBefore and notAfter: a certificate's dates are those of its batch")
	case in.Profile != "" && profiles[in.Profile] == "":
		return nil, wishes, badRequest(typeInvalidProfile, "this CA has no profile %.40q, only %q and %q", in.Profile, defaultProfile, compactProfile)
	}
	for _, id := range in.Identifiers {
		if id.Type != "dns" {
			return nil, wishes, badRequest(typeUnsupportedIdentifier, "this CA certifies only DNS names, not identifiers of type %.20q", id.Type)
		}
		names = append(names, id.Value)
	}
	if names = order.CanonicalNames(names); c.finalizeSize(names) > jws.MaxSize {
		return nil, wishes, malformed("these names are too long together: the call to finalize the order would be over its limit of %d bytes; order fewer at a time", jws.MaxSize)
	}
	return names, order.Wishes{Compact: in.Profile == compactProfile, Replaces: in.Replaces}, s.checkNames(names)
}

// finalizeSize returns how long this client's call to finalize an order would be, with a usual subject key. Its CSR is in base64 twice.
func (c *call) finalizeSize(names []string) int {
	const signature, commonName, framing = 512, 64, 128
	csr, encoded := usualKeySize+signature+commonName+framing, base64.RawURLEncoding.EncodedLen
	for _, name := range names {
		csr += 3 + len(name)
	}
	return len(c.signed) - encoded(len(c.payload)) + encoded(encoded(csr))
}

// checkNames reports every name that no operator would pass (section 6.7.1).
func (s *Server) checkNames(names []string) error {
	var bad []*problem
	for _, name := range names {
		if err := s.Rules.CheckName(name); err != nil {
			p := badRequest(typeRejectedIdentifier, "%.260q: %v", name, err)
			p.Identifier, bad = &identifier{"dns", name}, append(bad, p)
		}
	}
	if bad == nil {
		return nil
	}
	p := badRequest(typeRejectedIdentifier, "cannot certify %s", bad[0].Detail)
	if p.Subproblems = bad; len(bad) > 1 {
		p.Detail += " (and see the subproblems)"
	}
	return p
}

// pollOrder asks to hold a poll of a finalized order until there is news, which costs
// little even when the client ignores Retry-After.
func (s *Server) pollOrder(c *call, o *order.Order) (response, error) {
	if err := c.onlyRead(); err != nil {
		return response{}, err
	}
	if i := slices.IndexFunc(o.Authzs, func(a order.Authz) bool { return a.State == order.Processing }); i >= 0 {
		// Some clients poll the order in place of its authorizations.
		return s.awaitOutcome(c, order.AuthzID{Order: o.ID, Name: i}, time.Now(), func(o *order.Order) response { return s.showOrder(c.Context(), c.base, o) })
	}
	return s.awaitNews(c, o)
}

func (s *Server) showOrder(ctx context.Context, base string, o *order.Order) response {
	return s.showOutcome(base, o, s.outcome(ctx, o))
}

func (s *Server) showOutcome(base string, o *order.Order, known outcome) response {
	object := s.newOrderObject(base, o, s.statusBeforeOutcome(o), o.Expiry(s.newest()))
	if i := slices.IndexFunc(o.Authzs, isInvalid); i >= 0 {
		object.Error = failureOf(s.newest(), o, i)
	} else if o.Abandoned != "" {
		object.Error = abandoned(o.Abandoned)
	} else if object.Status == statusInvalid {
		object.Error = malformed("the order expired or had an authorization deactivated before it was finalized; make a new one")
	}

	out := response{location: base + pathOrder + o.ID.String(), body: object}
	if object.Status == statusProcessing {
		// A client gives up on an order at its expiry, which must now be past
		// the last batch that can settle it.
		object.Expires = timestamp(s.Policy.Close(s.Orders.End(o.Batch)))
		if known.revoked != nil {
			object.Error = known.revoked
		}
		switch {
		case known.issued != nil:
			object.Status, object.Certificate = statusValid, base+pathCertificate+o.ID.String()
		case known.failure != nil:
			object.Status, object.Error = statusInvalid, known.failure
		case known.untilClose:
			out.retryAfter, out.untilClose = s.untilTurn(s.room.turn(s.published(), o.ID)), true
		default:
			out.retryAfter = pollAgain
			latest, _ := s.Issuing.Order(o.RequestID(s.Policy)).Progress()
			if p := s.opposition(o, latest); p != nil && known.revoked == nil {
				object.Error = p
			}
		}
	}
	return out
}

// statusBeforeOutcome returns an order's status as far as the order itself shows it.
func (s *Server) statusBeforeOutcome(o *order.Order) string { return string(o.Status(s.view())) }

// An orderList is one page of an account's orders (section 7.1.2.1).
type orderList struct {
	Orders []string `json:"orders"`
	// Incomplete says that this front door has lately lost orders with its disk, perhaps the account's, or cannot read some yet.
	Incomplete bool `json:"lanternIncomplete,omitempty"`
}

func (s *Server) ordersOf(c *call, page int) (list orderList, more bool, _ error) {
	ctx, cancel := context.WithDeadline(c.Context(), c.deadline)
	defer cancel()
	if err := s.Orders.AwaitKnowing(ctx); err != nil {
		return list, false, err
	}
	list = orderList{Orders: []string{}, Incomplete: s.Orders.HasForgotten()}
	ids, more := s.Orders.Store.List(c.account.ID, page*ordersPerPage, ordersPerPage)
	for _, id := range ids {
		o, err := s.Orders.Store.Order(id)
		if err != nil {
			list.Incomplete = list.Incomplete || errors.Is(err, order.ErrUnsure)
			continue
		}
		if o, err = s.Orders.Show(ctx, c.deadline, o, false); err != nil {
			return list, false, err
		}
		if (o.IsOwn() || o.IsFinalized()) && s.statusBeforeOutcome(o) != statusInvalid {
			list.Orders = append(list.Orders, c.base+pathOrder+id.String())
		}
	}
	return list, more, nil
}

func timestamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }
