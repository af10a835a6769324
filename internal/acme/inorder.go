package acme

import (
	"context"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// inOrder admits only the account of the order that the path names.
func (s *Server) inOrder(h func(*call, *order.Order) (response, error)) handler {
	return s.repeatable(func(c *call) (response, error) {
		id, err := c.claimedAccount()
		if err != nil {
			return response{}, err
		}
		o, err := s.findOrder(c)
		if err != nil {
			return response{}, err
		}
		c.names, c.misplaced = o.Names, !o.MayPack(s.Self) && len(c.payload) > 0
		if err := s.authenticateFor(c, id, o); err != nil {
			return response{}, err
		}
		if o, err = s.confirmStarts(c, o); err != nil {
			return response{}, err
		}
		return h(c, o)
	})
}

// authenticateFor checks that the call is signed by an order's account. While the
// account cannot be had, the order's own key may still wait for its certificate,
// which is public: a client that has waited for an hour must not be turned away.
func (s *Server) authenticateFor(c *call, id string, o *order.Order) error {
	err := s.findAccount(c, id)
	lacking := isPassing(err) || err == nil && !c.account.Exists()
	if lacking && o.IsFinalized() && s.mayStandIn(o, err == nil) && s.verify(c, o.Account) == nil && len(c.payload) == 0 {
		return nil
	}
	if err != nil {
		return err
	}
	if err := s.authenticate(c); err != nil {
		return err
	}
	if c.account.ID != o.Owner {
		if orderKey, _ := request.Thumbprint(o.Account); !c.account.Had(orderKey) { // without one it is nobody's
			return unauthorized("the order is another account's")
		}
	}
	return s.checkMayUse(c, o)
}

// mayStandIn reports whether an order's key may do without the account that a call claims. The caller
// chooses that, so what counts is what is known of the key's own.
func (s *Server) mayStandIn(o *order.Order, claimIsFalse bool) bool {
	orderKey, _ := request.Thumbprint(o.Account)
	own, err := account.ByKey(s.Accounts, orderKey)
	return err != nil || !own.Exists() || !claimIsFalse && own.Allows(orderKey) == nil
}

// findOrder returns the order in the path, if it was made here or is finalized.
func (s *Server) findOrder(c *call) (*order.Order, error) {
	r, id := c.Request, mtc.Hash{}
	if id.UnmarshalText([]byte(r.PathValue("order"))) != nil {
		return nil, notFound("that is not an order's URL")
	}
	o, err := s.untilSure(c, id, func(ctx context.Context, id mtc.Hash) (*order.Order, error) {
		o, err := s.Orders.Find(id)
		if err != nil {
			return nil, err
		}
		return s.Orders.Show(ctx, c.deadline, o, r.PathValue("name") != "")
	})
	switch {
	case errors.Is(err, order.ErrUnknown) || err == nil && !o.IsOwn() && !o.IsFinalized():
		if err := s.limits.seek(r); err != nil {
			return nil, err
		}
		if o, err = s.untilSure(c, id, s.Orders.Seek); err == nil {
			s.limits.found(r)
		}
	case err == nil && s.lacksStamp(r.Context(), o) && s.limits.seek(r) == nil:
		if found, err := s.Orders.Seek(r.Context(), id); err == nil && found.Stamped { // Otherwise it ends with its lifetime.
			s.limits.found(r)
			o = found
		}
	}
	if err == nil && s.isGone(r.Context(), o) {
		return nil, order.ErrUnknown
	}
	return o, err
}

// leaversSearch is ample for peers that still answer an operator which has left.
const leaversSearch = 3 * time.Second

// untilSure repeats a look for an order while this operator or its peers cannot tell, and the client can wait.
func (s *Server) untilSure(c *call, id mtc.Hash, look func(context.Context, mtc.Hash) (*order.Order, error)) (*order.Order, error) {
	first := c.Context()
	if s.hasLeft() { // Its peers may never answer again.
		var cancel func()
		first, cancel = context.WithTimeout(first, leaversSearch)
		defer cancel()
	}
	o, err := look(first, id)
	if errors.Is(err, order.ErrUnsure) {
		if s.hasLeft() {
			return nil, errLeft()
		}
		for errors.Is(err, order.ErrUnsure) && c.pause() {
			ctx, cancel := context.WithDeadline(c.Context(), c.deadline)
			o, err = look(ctx, id)
			cancel()
		}
	}
	return o, err
}

// lacksStamp reports whether an order may have ended by a stamp that this operator, which has not endorsed it, does not know.
func (s *Server) lacksStamp(ctx context.Context, o *order.Order) bool {
	return o.IsFinalized() && !o.Stamped && len(o.Unsent) == 0 && s.published() > o.Batch+1 && s.outcome(ctx, o) == outcome{}
}

// isGone reports whether an order has ended, and has no failure to show. One that was told
// that it has expired must not turn valid. One that an upgrade holds does not expire, and one whose outcome is no longer kept has ended.
func (s *Server) isGone(ctx context.Context, o *order.Order) bool {
	if o.IsFinalized() && o.Batch < s.Orders.HeldBefore() {
		id := o.RequestID(s.Policy)
		if _, err := s.Issuer.Logged(ctx, id); errors.Is(err, api.ErrExpired) {
			return true
		} else if s.Orders.Held.Owes(id) {
			return false
		}
	}
	if o.Batch >= s.Orders.OldestLive() {
		return false
	}
	if o.Batch < s.Orders.OldestKept() {
		return true
	}
	return s.outcome(ctx, o).failure == nil
}
