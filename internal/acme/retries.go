package acme

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/protocol/order"
)

// certbot, lego and dehydrated exit at a 503, and most clients give a call 30 s. But the first two follow redirects, lego for two
// minutes in all, so a door that is slow or cut off has them send the very same call again. dehydrated has no time limit, so the door repeats its call itself.

// retryTime is how long after its first arrival a call may be sent round again.
const retryTime = 90 * time.Second

// A retryState is what a call's tries have done so far.
type retryState struct {
	began time.Time
	// A registration is counted and charged once, unless its key is unfit.
	counted, charged, unfit bool
	// acted says that a try has set out to create or close an account, or to revoke. A repeat that finds that done has succeeded, or certbot would exit.
	acted bool
}

// isOver keeps the retryState of a registration that was counted and failed for as long as a stranger could repeat that, at a customer's cost.
func (t retryState) isOver() bool {
	if (t.counted || t.unfit) && !t.acted {
		return time.Since(t.began) > 2*nonceLife
	}
	return time.Since(t.began) > 2*retryTime
}

// retries has the retryStates. It is safe for concurrent use.
type retries struct {
	mu          sync.Mutex
	retryStates map[callID]retryState
	swept       time.Time
}

// note keeps a call's retryState for its next try, and returns when the first came.
func (e *retries) note(id callID, t retryState, arrived time.Time) (began time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.retryStates == nil {
		e.retryStates = map[callID]retryState{}
	}
	if time.Since(e.swept) > retryTime {
		e.swept = time.Now()
		maps.DeleteFunc(e.retryStates, func(_ callID, t retryState) bool { return t.isOver() })
	}
	t = cmp.Or(t, e.retryStates[id])
	t.began = cmp.Or(t.began, arrived)
	e.retryStates[id] = t
	return t.began
}

// of returns the retryState of a call's earlier tries.
func (e *retries) of(id callID) retryState {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.retryStates[id]
}

// again has the body of a call that is to be served once more.
type again []byte

func (again) Error() string { return "the call is to be served again" }

// untilAnswered serves a call as often as [Server.retry] asks.
func (h handler) untilAnswered(r *http.Request) (response, error) {
	for {
		out, err := h(r)
		body, ok := errors.AsType[again](err)
		if !ok {
			return out, err
		}
		r = r.WithContext(context.WithValue(r.Context(), againKey{}, true))
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
}

// repeatable is for signed calls whose clients may be sent round again.
func (s *Server) repeatable(h func(*call) (response, error)) handler {
	return func(r *http.Request) (out response, err error) {
		c, err := s.read(r)
		if err != nil {
			return out, err
		}
		ctx, cancel := context.WithDeadline(r.Context(), c.lastMoment())
		defer cancel()
		c.Request = r.WithContext(ctx)
		out, err = h(c)
		for errors.Is(err, runner.ErrFailing) && s.awaitDisk(c) {
			out, err = h(c)
		}
		c.Request = r
		return out, s.retry(c, err)
	}
}

// awaitDisk reports whether a call that the disk has refused is worth another try.
func (s *Server) awaitDisk(c *call) bool {
	for c.pause() {
		if !s.Orders.DiskFails() {
			return true
		}
	}
	return false
}

// mayPass reports whether a call may well succeed if it comes again.
func mayPass(err error) bool {
	if p, ok := errors.AsType[*problem](err); ok {
		return p.Status == http.StatusServiceUnavailable && !p.final
	}
	causes := []error{order.ErrUnsure, runner.ErrFailing, runner.ErrOverloaded, context.Canceled, context.DeadlineExceeded}
	return isPassing(err) || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// retry has a repeatable call go round again in the place of a 503, if it has waited as long as it may.
func (s *Server) retry(c *call, err error) error {
	switch {
	case !mayPass(err), c.misplaced:
		return err
	case errors.Is(c.Context().Err(), context.Canceled): // or its client has gone
		return afterStop(c, err)
	case time.Until(c.deadline) > leastHold:
		return err
	}
	follows, stays := c.goesRound()
	switch {
	case !follows && !stays, time.Since(s.retries.note(s.idOf(c), c.retryState, c.arrived)) >= retryTime:
		return err
	case stays:
		return again(c.signed)
	}
	if p, ok := errors.AsType[*problem](err); ok {
		return redirect(p.Detail)
	}
	return redirect("this operator is busy, catching up, cut off or out of disk; send the call again")
}

// goesRound reports whether a call can outlast one hold: by a redirect that its client follows, or since that stays for its answer.
func (c *call) goesRound() (follows, stays bool) {
	follows = strings.Contains(c.UserAgent(), "CertbotACMEClient/") || strings.Contains(c.UserAgent(), "xenolf-acme/")
	return follows, Stays(c.UserAgent())
}
