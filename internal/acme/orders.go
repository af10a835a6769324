package acme

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

// The statuses of RFC 8555, section 7.1.6.
const (
	statusPending     = "pending"
	statusReady       = "ready"
	statusProcessing  = "processing"
	statusValid       = "valid"
	statusInvalid     = "invalid"
	statusDeactivated = "deactivated"
	statusExpired     = "expired"
)

type identifier struct {
	Type  string `json:"type"`
	Value string `json:"value"`
}

type orderObject struct {
	Status         string          `json:"status"`
	Expires        string          `json:"expires"`
	Identifiers    []identifier    `json:"identifiers"`
	Authorizations []string        `json:"authorizations"`
	Finalize       string          `json:"finalize"`
	Certificate    string          `json:"certificate,omitempty"`
	Profile        string          `json:"profile"`
	Replaces       string          `json:"replaces,omitempty"`
	Error          any             `json:"error,omitempty"`
	Request        request.ID      `json:"lanternRequest,omitzero"`
	Receipt        json.RawMessage `json:"lanternReceipt,omitempty"`
}

// newOrder makes an order (section 7.4). No other operator hears of it until
// the client asks for a challenge.
func (s *Server) newOrder(r *http.Request) (response, error) {
	c, err := s.byAccount(r)
	if err != nil {
		return response{}, err
	}
	names, replaces, err := s.readOrder(c)
	if err != nil {
		return response{}, err
	}
	var (
		random order.Random
		o      *order.Order
		load   order.Load
	)
	rand.Read(random[:])
	s.Orders.Look(func(m *order.Machine) {
		o = m.Draft(&c.account, names, replaces, random)
		load = m.Load(c.account.ID)
	})
	if err := s.admit(r, o, load); err != nil {
		return response{}, err
	}
	if err := s.limits.newOrder(r, c.account.ID, names); err != nil {
		return response{}, err
	}
	err = s.Orders.Do(c.Context(), func(m *order.Machine) error {
		m.Place(o)
		return nil
	})
	out := s.showOrder(c.Context(), o)
	out.status = http.StatusCreated
	return out, err
}

// admit refuses an order that could not be finalized, before any work is spent on it.
func (s *Server) admit(r *http.Request, o *order.Order, load order.Load) error {
	switch now := s.Now(); {
	case s.Policy.OpenBatch(now) > o.Batch+1 || o.Expiry(s.newest()).Sub(now) < s.Policy.Period/2:
		return tryLater(s.pause(), "this operator has no recent batch")
	case s.retrying.Load() >= maxRetrying:
		return tryLater(s.pause(), "the CA is taking no more requests for now")
	case s.isFull(load):
		return tryLater(s.pause(), "the operators have as many challenges as they can try")
	}
	err := s.Issuer.Refusal(1)
	if err == nil {
		err = s.Issuer.Admit(source.Of(r.RemoteAddr), o.Account, o.Names)
	}
	if retry, ok := errors.AsType[*api.RetryError](err); ok {
		return tryLater(retry.After, retry.Reason)
	}
	return nil
}

// isFull reports whether this front door has used its own room for challenges, and the
// others have left none. Half of the room is kept for accounts with none in flight.
func (s *Server) isFull(load order.Load) bool {
	room := s.usualChallenges()
	if !load.OwnerHasAny {
		room *= 2
	}
	return load.Undecided >= room && (load.Trying >= room*len(s.Policy.Operators) || load.Undecided >= maxShares*room)
}

// maxShares is how many doors' room one may use. Its own validator may be the fastest.
const maxShares = 3

// usualChallenges returns how many undecided challenges a front door may have
// before it makes fewer orders. If every door has twice as many, the validators
// have a quarter of a period's work, and at most half of a challenge's time. With
// more, challenges would fail for the wait and delay requests that have a receipt.
func (s *Server) usualChallenges() int {
	p := s.newest()
	work := min(p.Period/4, order.ChallengeTime(p)/2).Seconds() * float64(s.Capacity())
	work = min(work, float64(p.Capacity)/4) // what a batch cannot hold is not worth trying
	return max(1, int(work)/(2*len(p.Operators)))
}

func (s *Server) readOrder(c *call) (names []string, replaces string, err error) {
	var in struct {
		Identifiers                            []identifier
		NotBefore, NotAfter, Replaces, Profile string
	}
	switch err := c.decode(&in); {
	case err != nil:
		return nil, "", err
	case len(in.Identifiers) == 0 || len(in.Identifiers) > request.MaxNames:
		return nil, "", malformed("an order has 1 to %d identifiers", request.MaxNames)
	case in.NotBefore != "" || in.NotAfter != "":
		return nil, "", malformed("leave out notBefore and notAfter: a certificate's dates are those of its batch")
	case in.Profile != "" && in.Profile != profile:
		return nil, "", badRequest(typeInvalidProfile, "this CA has no profile %.40q, only %q", in.Profile, profile)
	}
	for _, id := range in.Identifiers {
		if id.Type != "dns" {
			return nil, "", badRequest(typeUnsupportedIdentifier, "this CA certifies only DNS names, not identifiers of type %.20q", id.Type)
		}
		names = append(names, id.Value)
	}
	names = order.CanonicalNames(names)
	if err := s.checkNames(names); err != nil {
		return nil, "", err
	}
	return names, in.Replaces, s.checkReplaces(c, in.Replaces, names)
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
	news := s.room.join() // before looking, so that no change is missed
	out := s.showOrder(c.Context(), o)
	if out.retryAfter > 0 {
		out.held = &heldPoll{o.ID, news, c.deadline}
	}
	return out, nil
}

func (s *Server) showOrder(ctx context.Context, o *order.Order) response {
	id := o.ID.String()
	object := &orderObject{
		Status:   s.statusBeforeOutcome(o),
		Expires:  timestamp(o.Expiry(s.newest())),
		Finalize: s.base() + pathFinalize + id,
		Profile:  profile,
		Replaces: o.Replaces,
		Receipt:  o.Receipt,
	}
	for i, name := range o.Names {
		object.Identifiers = append(object.Identifiers, identifier{"dns", name})
		object.Authorizations = append(object.Authorizations, s.base()+pathAuthz+order.AuthzID{Order: o.ID, Name: i}.String())
	}
	if i := slices.IndexFunc(o.Authzs, func(a order.Authz) bool { return a.State == order.Invalid }); i >= 0 {
		object.Error = failureOf(s.newest(), o, i)
	} else if object.Status == statusInvalid {
		object.Error = malformed("the order expired or had an authorization deactivated before it was finalized; make a new one")
	}

	out := response{location: s.base() + pathOrder + id, body: object}
	if o.IsFinalized() {
		// A client gives up on an order at its expiry, which must now be past
		// the last batch that can settle it.
		object.Request, object.Expires = o.RequestID(s.Policy), timestamp(s.Policy.Close(o.Batch+2*s.newest().At(o.Batch).Lifetime))
		switch issued, failure := s.outcome(ctx, o); {
		case issued != nil:
			object.Status, object.Certificate = statusValid, s.base()+pathCertificate+id
		case failure != nil:
			object.Status, object.Error = statusInvalid, failure
		default:
			out.retryAfter = s.untilNews()
		}
	}
	return out
}

// statusBeforeOutcome returns an order's status as far as the order itself shows it.
func (s *Server) statusBeforeOutcome(o *order.Order) string {
	if o.IsFinalized() {
		return statusProcessing
	}
	status := statusReady
	for name := range o.Authzs {
		switch s.authzStatus(o, name) {
		case statusValid:
		case statusPending:
			status = statusPending
		default:
			return statusInvalid
		}
	}
	return status
}

// outcome returns the status that has a finalized order's certificate, or why it
// will have none, or neither if it is too early to say.
func (s *Server) outcome(ctx context.Context, o *order.Order) (issued *api.Status, failure *problem) {
	published := s.published()
	if published <= o.Due {
		return nil, nil
	}
	status, err := s.status(ctx, o.RequestID(s.Policy))
	switch over := published > o.Batch+s.newest().At(o.Batch).Lifetime; {
	case errors.Is(err, api.ErrExpired) || errors.Is(err, api.ErrUnknown) && over:
		return nil, notFound("the order is too old for this operator to know its outcome; make a new one")
	case status == nil:
		return nil, nil
	case status.Barred(s.Policy.Quorum):
		return nil, badRequest(typeBadPublicKey, "%s", status.Detail)
	case status.State == api.Rejected:
		return nil, explainVerdicts(s.newest(), strings.Join(o.Names, ", "), status.Verdicts)
	case status.Certificate == nil && status.LastChancePassed && o.Batch <= s.Orders.OldestKept() && over:
		// "Invalid" is final, and the missing signer may come back at any time, so
		// this is put off for as long as the order is kept.
		return nil, newProblem(http.StatusInternalServerError, typeServerInternal,
			"the certificate is in the log, but does not verify until %s signs its batch; make a new order",
			nameOperators(s.newest(), status.MissingSigners))
	case status.Certificate == nil:
		return nil, nil
	}
	return status, nil
}

func (s *Server) status(ctx context.Context, id request.ID) (*api.Status, error) {
	if err := s.cores.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	// A call that takes long is waiting for peers, and needs no core.
	release := sync.OnceFunc(func() { s.cores.Release(1) })
	defer release()
	defer time.AfterFunc(50*time.Millisecond, release).Stop()
	statuses, errs := s.Issuer.Status(ctx, id)
	return statuses[0], errs[0]
}

func timestamp(t time.Time) string { return t.UTC().Format(time.RFC3339) }
