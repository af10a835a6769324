package acme

import (
	"context"
	"crypto/sha256"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// finalize turns a ready order into a request, and answers when that has its receipt and a quorum's
// yeses (section 7.4), or without the receipt when the client can wait no longer.
// Sending the same key again is harmless.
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
	if o.IsFinalized() && o.KeyHash == keyHash && o.Receipt != nil {
		return s.showOrder(c.Context(), c.base, o), nil
	}
	// Without the passes, a copy of the request would lose the yes of an operator that has
	// lost its disk. This operator then has the order from f+1 peers that have judged it.
	if o.IsFinalized() && o.KeyHash == keyHash && len(o.Passes) == 0 {
		return response{}, tryLater(time.Second, "this operator cannot get the order a receipt; repeat the call at another, or poll the order")
	}
	if s.hasLeft() {
		return response{}, errLeft()
	}
	leave, _ := s.gates.enter(c.Context(), c.deadline, c.account.ID, together) // see changeKey
	defer leave()
	if err := s.checkMayOrder(c); err != nil {
		return response{}, err
	}
	if !o.IsFinalized() && o.Reserved == (mtc.Hash{}) {
		if err := s.payForKey(c, r.Key); err != nil {
			return response{}, err
		}
		if err := s.limits.finalize(c.account.ID, o.Names); err != nil {
			return response{}, err
		}
	}
	var reserved bool
	err = s.Orders.Do(c.Context(), o.ID, func(m *order.Machine) error {
		err := m.Reserve(o.ID, r)
		reserved = err == nil
		return err
	})
	if !reserved {
		return response{}, err
	}
	submitted := s.submit(o, r) // also if the call has ended before the disk had the request
	if err != nil {
		return response{}, err
	}
	ctx, cancel := context.WithDeadline(c.Context(), c.deadline)
	defer cancel()
	select {
	case <-submitted:
	case <-ctx.Done():
	}
	o, err = s.Orders.Store.Order(o.ID)
	if err != nil {
		return response{}, err
	}
	// An order that has ended with no receipt was promised nothing, so it is the call that fails.
	if o.Receipt == nil {
		if _, failure, _ := s.outcome(c.Context(), o); failure != nil {
			return response{}, failure
		}
	}
	out := s.showOrder(c.Context(), c.base, o)
	if out.retryAfter > 0 {
		out.retryAfter = s.untilNews(o)
	}
	return out, s.checkCanGoOn(o, out)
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
	if c.subject == nil {
		var err error
		if c.subject, err = subjectOf(c.payload, o.Names); err != nil {
			return nil, badRequest(typeBadCSR, "%.400v", err.Error())
		}
	}
	first, _ := request.Thumbprint(o.Account) // it is a key of the account
	proof := order.Proof{Finalize: c.signed, Passes: o.Passes.Noting(o.Replaces), KeyChanges: c.account.ChangesSince(first)}
	r := o.Request(c.subject, proof.Marshal(s.Policy))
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
	r, err := s.record(c, thumbprint)
	if r.Local || r.Account != "" || len(r.Ends) > 0 || c.account.Had(thumbprint) {
		return badRequest(typeBadCSR, "the certificate's key is an account key; make a separate one")
	}
	return err
}
