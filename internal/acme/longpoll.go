package acme

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
)

// A longPoll is all that is kept of a poll while it waits. There may be tens of thousands,
// so it must not refer to its call.
type longPoll struct {
	order    mtc.Hash
	news     context.Context
	deadline time.Time
	// optional says that it is held only while there is ample room. Polls of challenges come first.
	optional bool
	// look makes the answer again. If that is still to be held, it has renewed news.
	look func() (response, error)
}

// hold answers a poll when there is news or at its deadline, and reports whether there
// was room for that. That keeps a client from coming straight back, since some ignore Retry-After.
func (s *Server) hold(w http.ResponseWriter, r *http.Request, e envelope, poll *longPoll) bool {
	if poll.optional && serve.RoomFor(r.Context()) < serve.Ample || !s.pollSlots.TryAcquire(1) {
		return false
	}
	s.metrics.longPolls.Inc()
	until, cancel := context.WithDeadline(poll.news, poll.deadline)
	leave := func() {
		cancel()
		s.metrics.longPolls.Dec()
		s.pollSlots.Release(1)
	}
	wake := func(w http.ResponseWriter, end error) context.Context {
		cancel()
		out, err := poll.look()
		if out.poll != nil && end == nil && time.Now().Before(poll.deadline) {
			until, cancel = context.WithDeadline(poll.news, poll.deadline)
			return until
		}
		if leave(); errors.Is(end, serve.ErrHungUp) {
			s.Orders.HangUp(poll.order)
		}
		out.poll = nil
		s.underWay.answered(poll.order, out)
		s.answer(w, e, out, s.asProblem(context.Background(), e.pattern, err))
		return nil
	}
	if !poll.optional && serve.Await(until, r) && wake(w, nil) == nil {
		return true
	}
	parked := serve.Park(until, w, r, wake)
	if !parked {
		leave()
	}
	return parked
}

// awaitOutcome shows an order, and asks that the answer be held until a time while a challenge
// is in progress. Each look also tells the line that the client is there.
func (s *Server) awaitOutcome(c *call, id order.AuthzID, until time.Time, show func(*order.Order) response) (response, error) {
	var (
		source, deadline = sourceOf(c.Request), c.deadline
		starts           = len(c.payload) > 0
		poll             = &longPoll{order: id.Order, deadline: until}
		mayHold          = s.mayHold(c)
	)
	poll.look = func() (out response, err error) {
		o, changed, err := s.Orders.Poll(id, source)
		if err == nil {
			o, err = s.Orders.Show(context.Background(), time.Now().Add(max(overtime, time.Until(deadline))), o, true)
		}
		if err != nil {
			return out, err
		} else if !o.IsOwn() {
			return out, errNotKept
		}
		if out = show(o); changed != nil && mayHold && time.Now().Before(until) {
			out.poll, poll.news = poll, changed
		}
		// One that could not be held must not come straight back, or a backlog would bring the calls that make
		// it grow. And certbot's 30 polls must outlast the line and the challenge. So the pause grows with the wait.
		authz, left := o.Authzs[id.Name], time.Until(deadline)
		switch pause := min(max(s.Now().Sub(time.Unix(authz.At, 0)), firstRetry), holdPoll); {
		case authz.State != order.Processing:
		case starts:
			out.retryAfter = firstRetry
		case left <= 0:
			out.retryAfter = time.Second
		default:
			out.retryAfter = pause
		}
		return out, nil
	}
	return poll.look()
}
