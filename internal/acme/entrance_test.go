package acme

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// slowDown has operator 1 let in one call after each trip, and each trip take so long. It has no overdraft left.
func (w *world) slowDown(trip time.Duration) {
	e := &w.operator(1).server.entrance
	synctest.Wait()
	e.mu.Lock()
	defer e.mu.Unlock()
	e.round, e.free, e.trip = 1, 1, func() { time.Sleep(trip) }
	e.overdrawn = overdraftRounds
	e.take()
}

func TestOrdersUnderWayGoInFirstAndThenOwnersWhoHavePassed(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		failed, unknown, passed := w.owner(), w.owner(), w.owner()
		pending := must(failed.NewOrder(w.ctx, "a.test"))
		idOf := func(a *acmeclient.Account) string {
			id, _ := ending.IDOf(a.URL)
			return id
		}
		w.desk.set(func() {
			w.desk.standings = map[string]line.Standing{idOf(failed): line.Failed, idOf(passed): line.Passed}
		})
		w.slowDown(time.Second)
		served := make(chan string, 4)
		call := func(name string, do func() error) {
			go func() { served <- fmt.Sprint(name, " ", do()) }()
			synctest.Wait()
		}
		call("failed", func() error { return errorOf(failed.NewOrder(w.ctx, "b.test")) })
		call("unknown", func() error { return errorOf(unknown.NewOrder(w.ctx, "c.test")) })
		call("passed", func() error { return errorOf(passed.NewOrder(w.ctx, "d.test")) })
		call("under way", func() error { return failed.Poll(w.ctx, pending) })
		got := []string{<-served, <-served, <-served, <-served}
		if !slices.Equal(got, []string{"under way <nil>", "passed <nil>", "unknown <nil>", "failed <nil>"}) {
			t.Errorf("they were served in the order %q", got)
		}
	})
}

func TestOnlyACallThatStartsSomethingIsRefusedForWantOfATurn(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		ready := w.ready(a, "a.test")
		w.slowDown(time.Minute)
		var calls sync.WaitGroup
		calls.Go(func() { w.refused(errorOf(a.NewOrder(w.ctx, "b.test")), 503, typeServerInternal, "busy") })
		calls.Go(func() { w.refused(errorOf(a.Register(w.ctx, newKey())), 503, typeServerInternal, "busy") })
		calls.Go(func() { w.ok(a.Finalize(w.ctx, ready, newKey())) })
		start := time.Now()
		if calls.Wait(); time.Since(start) < holdPoll || w.operator(1).server.entrance.length() > 0 {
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

func TestCrowdedEntranceDropsNewOrdersForThoseUnderWay(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		pending := must(a.NewOrder(w.ctx, "a.test"))
		w.slowDown(time.Second)
		w.room.Store(new(serve.Full))
		var calls sync.WaitGroup
		var refused atomic.Int32
		for range 10 {
			calls.Go(func() {
				if _, err := a.NewOrder(w.ctx, "b.test"); err != nil {
					refused.Add(1)
				}
			})
			synctest.Wait()
		}
		if refused.Load() != 10-fewRounds {
			t.Errorf("%d of 10 were refused at once", refused.Load())
		}
		start := time.Now()
		if w.ok(a.Poll(w.ctx, pending)); time.Since(start) != time.Second || refused.Load() != 11-fewRounds {
			t.Errorf("a poll took %v, and %d were refused by then", time.Since(start), refused.Load())
		}
		calls.Wait()
	})
}

func TestBurstThatCannotWaitGoesOutOfTurnForAWhile(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, junk := w.owner(), w.owner()
		id, _ := ending.IDOf(junk.URL)
		w.desk.set(func() { w.desk.standings = map[string]line.Standing{id: line.Failed} })
		w.slowDown(time.Second)
		w.room.Store(new(serve.Fair)) // What is left is for polls.
		const orders = 2*overdraftRounds + 20
		burst := func(a *acmeclient.Account) (early, refused int32) {
			var calls sync.WaitGroup
			for range orders {
				calls.Go(func() {
					start := time.Now()
					if _, err := a.NewOrder(w.ctx, "a.test"); err != nil {
						atomic.AddInt32(&refused, 1)
					} else if time.Since(start) < time.Second/2 {
						atomic.AddInt32(&early, 1)
					}
				})
				synctest.Wait()
			}
			calls.Wait()
			return early - 2, refused // which had their turns
		}
		e := &w.operator(1).server.entrance
		e.mu.Lock()
		e.round = 2
		e.mu.Unlock()
		for range 2 { // The overdraft is new each time that the door has caught up.
			time.Sleep(time.Minute)
			for e.tryEnter() {
			}
			time.Sleep(time.Minute)
			if early, refused := burst(a); early != 2*overdraftRounds || refused != orders-early-2-2*fewRounds {
				t.Errorf("of %d orders, %d went out of turn, and %d refused", orders, early, refused)
			}
		}
		time.Sleep(time.Minute)
		if early, _ := burst(junk); early != overdraftRounds {
			t.Errorf("%d orders of an account that has failed went out of turn, and not half of the overdraft", early)
		}
	})
}

// Anyone can send calls that start nothing, as fast as they are answered.
func TestFloodOfCallsUnderWayStarvesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := entrance{round: 64, free: 64, trip: func() { time.Sleep(10 * time.Millisecond) }}
		enter := func(source string, s line.Standing, within time.Duration) bool {
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			return e.enter(ctx, source, s, 1, false)
		}
		var (
			flood sync.WaitGroup
			over  atomic.Bool
		)
		for range 5000 {
			flood.Go(func() {
				for !over.Load() {
					enter("flood", line.UnderWay, time.Minute)
				}
			})
		}
		synctest.Wait()
		for s, within := range map[line.Standing]time.Duration{line.UnderWay: 30 * time.Millisecond, line.Unknown: 30 * time.Millisecond, line.Failed: 30 * time.Millisecond} {
			if !enter("other", s, within) {
				t.Errorf("a call of standing %d has no turn in %v", s, within)
			}
		}
		over.Store(true)
		flood.Wait()
		time.Sleep(time.Second) // for the last trip
	})
}
