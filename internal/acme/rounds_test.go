package acme

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// slowDown has operator 1 let in one call after each trip, and each trip take so long.
func (w *world) slowDown(trip time.Duration) {
	e := &w.operator(1).server.rounds
	synctest.Wait()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.size, e.free, e.trip = 1, 1, func() { time.Sleep(trip) }
	e.take()
}

func TestFinalizesGoInFirstAndNewOrdersLast(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		pending, ready := must(a.NewOrder(w.ctx, "a.test")), w.ready(a, "b.test")
		w.slowDown(5 * time.Second)
		served := make(chan string, 3)
		call := func(name string, do func() error) {
			go func() { served <- fmt.Sprint(name, " ", do()) }()
			synctest.Wait()
		}
		call("new", func() error { return errorOf(a.NewOrder(w.ctx, "c.test")) })
		call("poll", func() error { return a.Poll(w.ctx, pending) })
		call("finalize", func() error { return a.Finalize(w.ctx, ready, newKey()) })
		if got := [...]string{<-served, <-served, <-served}; got != [...]string{"finalize <nil>", "poll <nil>", "new <nil>"} {
			t.Errorf("they were served in the order %q", got)
		}
	})
}

func TestNoCallIsRefusedForWantOfATurn(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		ready := w.ready(a, "a.test")
		w.slowDown(time.Minute)
		var calls sync.WaitGroup
		calls.Go(func() { w.ok(errorOf(a.NewOrder(w.ctx, "b.test"))) })
		calls.Go(func() { w.ok(a.Finalize(w.ctx, ready, newKey())) })
		start := time.Now()
		if calls.Wait(); time.Since(start) < holdPoll || w.operator(1).server.rounds.length() > 0 {
			t.Errorf("they waited for %v, or kept their places", time.Since(start))
		}
	})
}

// A client can close its half of a connection, which ends its call's context, and still read the answer.
func TestHangingUpSkipsNoTurn(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		s, start := w.operator(1).server, time.Now()
		w.slowDown(time.Second)
		gone, hangUp := context.WithCancel(w.ctx)
		hangUp()
		const calls = 10
		for range calls {
			w.ok(s.enter(&call{Request: httptest.NewRequestWithContext(gone, http.MethodPost, pathRevoke, nil), deadline: time.Now().Add(holdPoll)}))
		}
		if took := time.Since(start); took != calls*time.Second {
			t.Errorf("%d calls went in within %v, at one turn a second", calls, took)
		}
	})
}

// Anyone can send calls that start nothing, as fast as they are answered.
func TestFloodOfCallsUnderWayStarvesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := rounds{size: 64, free: 64, trip: func() { time.Sleep(10 * time.Millisecond) }}
		enter := func(source string, s line.Rank, within time.Duration) bool {
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			e.enter(ctx, source, s, false)
			return ctx.Err() == nil
		}
		var (
			flood sync.WaitGroup
			over  atomic.Bool
		)
		for range 5000 {
			flood.Go(func() {
				for !over.Load() {
					enter("flood", continuing, time.Minute)
				}
			})
		}
		synctest.Wait()
		for _, rank := range []line.Rank{continuing, starting, finishing} {
			if !enter("other", rank, 30*time.Millisecond) {
				t.Errorf("a %s call has no turn in three rounds", rank.Name)
			}
		}
		over.Store(true)
		flood.Wait()
		time.Sleep(time.Second) // for the last trip
	})
}
