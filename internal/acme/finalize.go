package acme

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// maxRetrying is the number of finalize calls being retried at which the front
// door stops making orders.
const maxRetrying = 200

// lately is how old a sign of life may be for a request to be submitted. A busy front
// door has a newer one of each operator that is up.
const lately = time.Second

// finalize turns a ready order into a request, and answers only when that has
// its receipt (section 7.4). Sending the same key again is harmless.
func (s *Server) finalize(c *call, o *order.Order) (response, error) {
	status := s.statusBeforeOutcome(o)
	if status != statusReady && status != statusProcessing {
		return response{}, notReady(status)
	}
	r, err := s.readFinalize(c, o)
	if err != nil {
		return response{}, err
	}
	keyHash := sha256.Sum256(r.Key)
	if o.IsFinalized() && o.KeyHash == keyHash && len(o.Receipt) > 0 {
		return s.showOrder(c.Context(), o), nil
	}
	// Without the passes, a copy of the request would lose the yes of an operator that has
	// lost its disk. This operator then has the order from f+1 peers that have judged it.
	if o.IsFinalized() && o.KeyHash == keyHash && len(o.Passes) == 0 {
		return response{}, tryLater(time.Second, "this operator cannot get the order a receipt; repeat the call at another, or poll the order")
	}
	if err := s.checkClock(o); err != nil && !s.expired(o) {
		return response{}, err
	}
	if !o.IsFinalized() && o.Reserved == (mtc.Hash{}) {
		if err := s.limits.finalize(c.account.ID, o.Names); err != nil {
			return response{}, err
		}
	}
	if err := s.Orders.Do(c.Context(), func(m *order.Machine) error { return m.Reserve(o.ID, keyHash) }); err != nil {
		return response{}, err
	}

	due := s.published()
	receipt, err := s.submit(c, o, r)
	if err != nil {
		return response{}, err
	}
	encoded, _ := json.Marshal(receipt) // it has only numbers and bytes
	if err := s.Orders.Do(c.Context(), func(m *order.Machine) error { return m.Acknowledge(o.ID, keyHash, due, encoded) }); err != nil {
		return response{}, err
	}
	o, err = s.Orders.Store.Order(o.ID)
	if err != nil {
		return response{}, err
	}
	out := s.showOrder(c.Context(), o)
	if out.retryAfter > 0 {
		out.retryAfter = s.appointment()
	}
	return out, nil
}

func notReady(status string) *problem {
	return newProblem(http.StatusForbidden, typeOrderNotReady, "the order is %s, not ready", status)
}

// readFinalize returns the request that the call makes of the order. It passes
// [order.VerifyProof], whose checks are all made here or on the way here.
func (s *Server) readFinalize(c *call, o *order.Order) (*request.Request, error) {
	if c.URL.RequestURI() != pathFinalize+o.ID.String() {
		return nil, notFound("that is not the order's finalize URL")
	}
	csr, err := order.ReadCSR(c.payload, o.Names)
	if err == nil {
		err = checkCSR(csr, o.Names)
	}
	if err != nil {
		return nil, badRequest(typeBadCSR, "%.400v", err.Error())
	}
	first, _ := request.Thumbprint(o.Account) // it is a key of the account
	proof := order.Proof{Finalize: c.signed, Passes: o.Passes, KeyChanges: c.account.ChangesSince(first)}
	r := o.Request(csr.RawSubjectPublicKeyInfo, proof.Marshal(s.Policy))
	if verdict := s.Rules.Screen(r); !verdict.Yes() {
		return nil, badRequest(typeBadCSR, "%s", verdict.Detail)
	}
	if err := r.Check(); err != nil {
		return nil, badRequest(typeBadCSR, "%v", err)
	}
	return r, s.checkNoAccount(c, r.Key)
}

// checkNoAccount refuses to certify a key that is known to be an account's (section 11.1).
func (s *Server) checkNoAccount(c *call, key []byte) error {
	thumbprint, err := request.Thumbprint(key)
	if err != nil {
		return nil //nolint:nilerr // no account has a key of this type
	}
	r, err := s.Accounts.Record(thumbprint)
	if r.Local || r.Account != "" || c.account.Had(thumbprint) {
		return badRequest(typeBadCSR, "the certificate's key is an account key; make a separate one")
	}
	return err
}

// submit gets a receipt. Most clients abandon an order whose finalize fails, so
// it keeps trying for as long as they will wait.
func (s *Server) submit(c *call, o *order.Order, r *request.Request) (*request.Receipt, error) {
	ctx, cancel := context.WithDeadline(c.Context(), c.deadline)
	defer cancel()
	for first := true; ; first = false {
		if s.expired(o) {
			return nil, notReady(statusExpired)
		}
		if err := s.checkClock(o); err != nil {
			return nil, err
		}
		if err := s.awaitPassers(ctx, o, time.Now().Add(-lately)); err != nil {
			return nil, err
		}
		receipts, err := s.Issuer.Submit(ctx, []*request.Request{r})
		if err == nil && receipts[0] != nil {
			// Those that are up now get the request, and their verdicts need no more checks.
			return receipts[0], s.awaitPassers(ctx, o, time.Now())
		}
		if p, ok := errors.AsType[*api.Problem](err); ok && p.Type == api.TypeLapsed {
			return nil, notReady("invalid (an earlier finalize reached a batch, and too few operators gave a verdict)")
		}
		if first {
			s.retrying.Add(1)
			defer s.retrying.Add(-1)
		}
		retry, ok := errors.AsType[*api.RetryError](err)
		if !ok {
			retry = &api.RetryError{Reason: "too few operators took the request"}
		}
		if retry.After >= holdPoll || !pace.For(ctx, max(retry.After, jitter(250*time.Millisecond))) {
			return nil, tryLater(retry.After, retry.Reason)
		}
	}
}

// awaitPassers returns once five operators that passed the order have been up since a time.
// One that missed the challenge cannot take their place, so otherwise the client does better to
// repeat the call, or to order again, than to wait for a batch that will reject it.
func (s *Server) awaitPassers(ctx context.Context, o *order.Order, since time.Time) error {
	for pause := 20 * time.Millisecond; !s.Orders.PassersUp(o, since); pause = min(pause+pause/4, lately/2) {
		if s.expired(o) {
			return notReady(statusExpired)
		}
		if !pace.For(ctx, pause) {
			return tryLater(lately, "too few of the operators that passed this order are up; repeat the call, or make a new order")
		}
	}
	return nil
}
