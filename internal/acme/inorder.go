package acme

import (
	"cmp"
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
		if err == nil {
			err = s.admitSigner(c)
		}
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
		s.underWay.expect(o.ID, holdPoll+overtime)
		out, err := h(c, o)
		s.underWay.answered(o.ID, out)
		return out, err
	})
}

// authenticateFor checks that the call is signed by an order's account. The order has that account's key, so it needs no registration.
func (s *Server) authenticateFor(c *call, id string, o *order.Order) (err error) {
	orderKey, _ := request.Thumbprint(o.Account) // without one it is nobody's
	if c.account, err = s.lookUpSigner(c, account.ByKey, orderKey); err != nil {
		return err
	}
	if c.account.ID == id {
		if c.account.Key == nil {
			c.account.Key = o.Account
		}
		return s.authenticate(c)
	}
	if err := s.findAccount(c, id); err != nil {
		return err
	}
	return cmp.Or(s.authenticate(c), error(unauthorized("the order is another account's")))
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
	return o.IsFinalized() && !o.Stamped && len(o.Unsent) == 0 && s.published() > o.Batch+1 && s.outcome(ctx, o).isOpen()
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
