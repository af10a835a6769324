package acme

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme/order"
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
	Replaces       string          `json:"replaces,omitempty"`
	Error          any             `json:"error,omitempty"`
	Request        request.ID      `json:"lanternRequest,omitzero"`
	Receipt        json.RawMessage `json:"lanternReceipt,omitempty"`
}

// newOrder makes an order (section 7.4). No other operator hears of it until
// the client asks for a challenge.
func (s *Service) newOrder(r *http.Request) (response, error) {
	c, err := s.byAccount(r)
	if err != nil {
		return response{}, err
	}
	names, replaces, err := s.readOrder(c)
	if err != nil {
		return response{}, err
	}
	terms := order.Terms{Account: c.account.Key, Names: names}
	terms.Batch, terms.Salt = s.anchors.next()
	if err := s.admit(&terms, c.thumbprint); err != nil {
		return response{}, err
	}
	if err := s.limits.newOrder(r, c.thumbprint, names); err != nil {
		return response{}, err
	}
	o, err := s.orders.Upsert(terms.Hash(s.Policy), &terms, func(o *order.Order) bool {
		o.Authzs, o.Replaces = make([]order.Authz, len(names)), replaces
		return true
	})
	if err != nil {
		return response{}, err
	}
	s.lists.add(c.thumbprint, o)
	out, err := s.showOrder(c.Context(), o)
	out.status = http.StatusCreated
	return out, err
}

// admit refuses an order that could not be finalized, before any work is spent on it.
func (s *Service) admit(t *order.Terms, account string) error {
	switch now := s.Now(); {
	case s.Policy.OpenBatch(now) > t.Batch+1 || expiry(s.Policy, t).Sub(now) < s.Policy.Period/2:
		return tryLater(s.pause(), "this operator has no recent batch")
	case s.retrying.Load() >= maxRetrying:
		return tryLater(s.pause(), "the CA is taking no more requests for now")
	case s.inquiries.busy(account):
		return tryLater(s.pause(), "the operators have as many challenges as they can try")
	}
	if retry, ok := errors.AsType[*api.RetryError](s.Issuer.Refusal(1)); ok {
		return tryLater(retry.After, retry.Reason)
	}
	return nil
}

func (s *Service) readOrder(c *call) (names []string, replaces string, err error) {
	var in struct {
		Identifiers                   []identifier
		NotBefore, NotAfter, Replaces string
	}
	switch err := c.decode(&in); {
	case err != nil:
		return nil, "", err
	case len(in.Identifiers) == 0 || len(in.Identifiers) > request.MaxNames:
		return nil, "", malformed("an order has 1 to %d identifiers", request.MaxNames)
	case in.NotBefore != "" || in.NotAfter != "":
		return nil, "", malformed("leave out notBefore and notAfter: a certificate's dates are those of its batch")
	}
	if _, _, err := parseCertificateID(in.Replaces); err != nil && in.Replaces != "" {
		return nil, "", err
	}
	for _, id := range in.Identifiers {
		if id.Type != "dns" {
			return nil, "", badRequest(typeUnsupportedIdentifier, "this CA certifies only DNS names, not identifiers of type %.20q", id.Type)
		}
		names = append(names, id.Value)
	}
	names = canonicalNames(names)
	return names, in.Replaces, s.checkNames(names)
}

// checkNames reports every name that no operator would pass (section 6.7.1).
func (s *Service) checkNames(names []string) error {
	var bad []*problem
	for _, name := range names {
		if err := s.Validator.CheckName(name); err != nil {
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

// pollOrder holds a poll of a finalized order until there is news, which costs
// little even when the client ignores Retry-After.
func (s *Service) pollOrder(c *call, o *order.Order) (response, error) {
	if err := c.onlyRead(); err != nil {
		return response{}, err
	}
	deadline := time.Now().Add(holdPoll)
	o, err := s.dispelDoubt(c.Context(), o)
	if err != nil {
		return response{}, err
	}
	for {
		changed := s.room.join() // before looking, so that no change is missed
		out, err := s.showOrder(c.Context(), o)
		if waiting := err == nil && out.retryAfter > 0 && o.IsFinalized(); !waiting {
			return out, err
		}
		if !s.hold(c.Context(), changed, deadline) {
			out.retryAfter = s.untilNews()
			return out, nil
		}
	}
}

func (s *Service) showOrder(ctx context.Context, o *order.Order) (response, error) {
	id := o.ID.String()
	object := &orderObject{
		Status:   s.statusBeforeOutcome(o),
		Expires:  timestamp(expiry(s.Policy, &o.Terms)),
		Finalize: s.base + pathFinalize + id,
		Replaces: o.Replaces,
		Receipt:  o.Receipt,
	}
	for i, name := range o.Names {
		object.Identifiers = append(object.Identifiers, identifier{"dns", name})
		object.Authorizations = append(object.Authorizations, s.base+pathAuthz+authzID{o.ID, i}.String())
	}
	if i := slices.IndexFunc(o.Authzs, func(a order.Authz) bool { return a.State == order.Invalid }); i >= 0 {
		object.Error = json.RawMessage(o.Authzs[i].Problem)
	} else if object.Status == statusInvalid {
		object.Error = malformed("the order expired or had an authorization deactivated before it was finalized; make a new one")
	}

	out := response{location: s.base + pathOrder + id, body: object}
	if o.IsFinalized() {
		// A client gives up on an order at its expiry, which must now be past
		// the last batch that can settle it.
		object.Request, object.Expires = o.RequestID(s.Policy), timestamp(s.Policy.Close(o.Batch+2*s.Policy.Lifetime))
		switch der, failure := s.outcome(ctx, o); {
		case der != nil:
			object.Status, object.Certificate = statusValid, s.base+pathCertificate+id
		case failure != nil:
			object.Status, object.Error = statusInvalid, failure
		default:
			out.retryAfter = s.untilNews()
		}
	}
	return out, o.Durable(ctx)
}

// statusBeforeOutcome returns an order's status as far as the order itself shows it.
func (s *Service) statusBeforeOutcome(o *order.Order) string {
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

// outcome returns a finalized order's certificate or why it will have none, or
// neither if it is too early to say.
func (s *Service) outcome(ctx context.Context, o *order.Order) (der []byte, failure *problem) {
	published := s.published()
	if published <= o.Due {
		return nil, nil
	}
	status, err := s.status(ctx, o.RequestID(s.Policy))
	switch over := published > o.Batch+s.Policy.Lifetime; {
	case errors.Is(err, api.ErrExpired) || errors.Is(err, api.ErrUnknown) && over:
		return nil, notFound("the order is too old for this operator to know its outcome; make a new one")
	case status == nil:
		return nil, nil
	case status.State == api.Rejected:
		return nil, explainVerdicts(s.Policy, strings.Join(o.Names, ", "), status.Verdicts)
	case status.Certificate == nil && status.LastChancePassed && over:
		// "Invalid" is final, and the missing signer may come back at any time, so
		// this is put off for as long as the outcome is known.
		return nil, newProblem(http.StatusInternalServerError, typeServerInternal,
			"the certificate is in the log, but does not verify until %s signs its batch; make a new order",
			nameOperators(s.Policy, status.MissingSigners))
	}
	return status.Certificate, nil
}

func (s *Service) status(ctx context.Context, id request.ID) (*api.Status, error) {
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
