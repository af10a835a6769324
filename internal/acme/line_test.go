package acme

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A desk stands in for every operator's line. It gives turns at once, unless it is shut.
type desk struct {
	mu         sync.Mutex
	busy       bool
	shut       bool
	closed     error
	catchingUp bool
	expect     time.Duration
	waiting    []*func(bool)
	joins      int
	notes      []bool
	lag        int
	standings  map[string]line.Standing // by account
	// stopped has when each operator that is down was last heard from.
	stopped map[int]time.Time
	joined  policy.Set
}

// with returns what f reads, or does, under the lock.
func with[T any](d *desk, f func() T) T {
	d.mu.Lock()
	defer d.mu.Unlock()
	return f()
}

func (d *desk) set(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

func (d *desk) Join(_ line.Owner, _ []string, _ request.Method, turn func(bool)) func() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.joins++; d.shut {
		d.waiting = append(d.waiting, &turn)
	} else {
		go turn(true)
	}
	return func() bool {
		return with(d, func() bool {
			i := slices.Index(d.waiting, &turn)
			if i >= 0 {
				d.waiting = slices.Delete(d.waiting, i, i+1)
			}
			return i >= 0
		})
	}
}

// call gives all who wait their turn, or drops them.
func (d *desk) call(granted bool) {
	d.set(func() {
		for _, turn := range d.waiting {
			go (*turn)(granted)
		}
		d.waiting = nil
	})
}

func (d *desk) length() int { return with(d, func() int { return len(d.waiting) }) }

func (d *desk) Expect(line.Owner) time.Duration {
	return with(d, func() time.Duration { return d.expect })
}
func (d *desk) Busy() bool { return with(d, func() bool { return d.busy }) }
func (d *desk) Standing(o line.Owner) line.Standing {
	return with(d, func() line.Standing { return d.standings[o.Account] })
}
func (d *desk) Note(_ line.Owner, passed bool) { d.set(func() { d.notes = append(d.notes, passed) }) }
func (d *desk) Lag(names int)                  { d.set(func() { d.lag += names }) }

func (d *desk) Up() policy.Set {
	return with(d, func() policy.Set {
		up := operators(1, 2, 3, 4, 5, 6, 7) | d.joined
		for n, at := range d.stopped {
			if time.Since(at) >= 2*time.Second {
				up &^= operators(n)
			}
		}
		return up
	})
}

func (w *world) visits() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.tried
}

// begin starts an order's first challenge, and does not poll.
func (w *world) begin(a *acmeclient.Account, o *acmeclient.Order) *acmeclient.Response {
	return must(a.Post(w.ctx, must(a.Challenge(w.ctx, o.Authorizations[0], request.DNS01)).URL, struct{}{}, nil))
}

func TestOrderWaitsOnceAndItsTimeStartsAtItsTurn(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test", "b.test", "c.test"))
		w.desk.set(func() { w.desk.shut = true })
		w.sitesShow(w.policy.Members(), request.Verdict{}, 2*siteTimeout)
		time.AfterFunc(3*time.Minute, func() {
			if w.visits() > 0 {
				t.Error("a name was tried before the order's turn")
			}
			w.desk.call(true)
		})
		for _, url := range o.Authorizations { // as lego does
			w.ok(a.Validate(w.ctx, &acmeclient.Order{Authorizations: []string{url}}, request.DNS01))
		}
		if w.desk.set(func() {}); w.desk.joins != 1 || !slices.Equal(w.desk.notes, []bool{true}) {
			t.Errorf("the order joined the line %d times, and was noted as %v", w.desk.joins, w.desk.notes)
		}
	})
}

func TestNoTurnComesWithoutRoom(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.desk.set(func() { w.desk.shut = true })
		time.AfterFunc(time.Minute, func() { w.desk.call(false) })
		ended := make(chan error)
		go func() { ended <- a.Validate(w.ctx, must(a.NewOrder(w.ctx, "a.test")), request.DNS01) }()
		if time.Sleep(10 * time.Minute); w.visits() > 0 || w.desk.length() != 1 {
			t.Errorf("after it was dropped once, it has had %d visits, and has %d places", w.visits(), w.desk.length())
		}
		w.nextBatch()
		w.nextBatch()
		if err := <-ended; err == nil || !strings.Contains(err.Error(), "expired") {
			t.Errorf("in the end: %v", err)
		}
	})
}

func TestClientThatHangsUpLeavesTheLineAtOnce(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.desk.set(func() { w.desk.shut = true })
		ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
		defer cancel()
		if _ = a.Validate(ctx, must(a.NewOrder(w.ctx, "a.test")), request.DNS01); w.desk.length() > 0 {
			t.Error("it is still in line")
		}
	})
}

func TestDoorThatIsClosedMakesNoOrders(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.desk.set(func() { w.desk.closed = &api.RetryError{Reason: "catching up", After: time.Second} })
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal, "catching up")
		time.AfterFunc(10*time.Second, func() { w.desk.set(func() { w.desk.closed = nil }) })
		must(a.NewOrder(w.ctx, "a.test"))
	})
}

func TestDoorThatHasLongBeenClosedHoldsNobody(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.desk.set(func() { w.desk.closed = &api.RetryError{Reason: "cut off"} })
		for start := time.Now(); time.Since(start) < longOutage; {
			w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal, "cut off")
		}
		start := time.Now()
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal, "cut off")
		if w.refused(errorOf(w.client(1).Register(w.ctx, newKey())), 503, typeServerInternal, "cut off"); time.Since(start) > 0 {
			t.Errorf("the calls were held for %v", time.Since(start))
		}
		w.desk.set(func() { w.desk.closed = nil })
		must(a.NewOrder(w.ctx, "a.test"))
	})
}

func TestChallengeWhoseClientHasGoneIsDroppedAndIsNoFailure(t *testing.T) {
	inWorld(t, Config{Limits: Limits{Failures: 1}}, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		w.desk.set(func() { w.desk.shut = true })
		w.begin(a, o)
		if time.Sleep(5 * time.Minute); w.desk.length() > 0 || w.visits() > 0 || len(w.desk.notes) > 0 {
			t.Fatalf("%d places, %d visits, and the notes %v", w.desk.length(), w.visits(), w.desk.notes)
		}
		w.desk.set(func() { w.desk.shut = false })
		must(a.NewOrder(w.ctx, "a.test"))
		for w.ok(a.Poll(w.ctx, o)); o.Status == statusPending; w.ok(a.Poll(w.ctx, o)) { // a poll of the order will do
			time.Sleep(o.RetryAfter)
		}
		if o.Status != statusReady {
			t.Errorf("for a client that came back, the order is %s", o.Status)
		}
	})
}

// lego's pause grows to ten times the first Retry-After, and is then up to half as long again at random.
func TestOrderKeepsItsPlaceThroughLegosLongestPause(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.desk.set(func() { w.desk.shut = true })
		pause := 15 * w.begin(a, must(a.NewOrder(w.ctx, "a.test"))).RetryAfter()
		if time.Sleep(pause); w.desk.length() != 1 {
			t.Errorf("it has no place after %v", pause)
		}
	})
}

// certbot polls 30 times, and lego for 100 times the first Retry-After.
func TestStockClientsOutlastTheLineAndTheSlowestSite(t *testing.T) {
	for name, short := range map[string]func(*world){
		"held":       func(*world) {},
		"held_polls": func(w *world) { w.operator(1).server.pollSlots.TryAcquire(math.MaxInt32) },
		"no room":    func(w *world) { w.room.Store(new(serve.Tight)) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				short(w)
				a := w.owner()
				o := must(a.NewOrder(w.ctx, "a.test"))
				w.desk.set(func() { w.desk.shut = true })
				w.sitesShow(w.policy.Members(), request.Verdict{}, 2*siteTimeout)
				time.AfterFunc(line.Patience, func() { w.desk.call(true) })
				start, patience := time.Now(), 100*w.begin(a, o).RetryAfter()
				var authz acmeclient.Authorization
				for polls := 0; polls < 30 && authz.Status != statusValid; polls++ {
					time.Sleep(must(a.Post(w.ctx, o.Authorizations[0], nil, &authz)).RetryAfter())
				}
				if took := time.Since(start); authz.Status != statusValid || took > min(patience, 300*time.Second) {
					t.Errorf("after %v it is %s, and lego waits for %v", took, authz.Status, patience)
				}
			})
		})
	}
}

func TestPollThatCannotBeHeldIsAskedToStayAway(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		w.desk.set(func() { w.desk.shut = true })
		w.room.Store(new(serve.Tight))
		w.begin(a, o)
		for _, url := range []string{o.Authorizations[0], must(a.Challenge(w.ctx, o.Authorizations[0], request.DNS01)).URL, o.URL} {
			polls := 0
			for end := time.Now().Add(time.Minute); time.Now().Before(end); polls++ {
				time.Sleep(must(a.Post(w.ctx, url, nil, nil)).RetryAfter())
			}
			if polls > 6 {
				t.Errorf("%d polls of %s in a minute", polls, url)
			}
		}
	})
}

func TestNewOrderIsHeldBeforeItIsRefused(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, start := w.owner(), time.Now()
		w.desk.set(func() { w.desk.expect = 201 * time.Second })
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal, "more orders are waiting")
		if took := time.Since(start); took != holdPoll {
			t.Errorf("it was refused after %v", took)
		}
		time.AfterFunc(15*time.Second, func() { w.desk.set(func() { w.desk.expect = 199 * time.Second }) })
		start = time.Now()
		if must(a.NewOrder(w.ctx, "a.test")); time.Since(start).Truncate(time.Second) != holdPoll {
			t.Errorf("it passed after %v, together with all others that were held", time.Since(start))
		}
		w.desk.set(func() { w.desk.expect = 201 * time.Second })
		w.room.Store(new(serve.Fair))
		start = time.Now()
		if w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal); time.Since(start) > 0 {
			t.Error("it was held in room that the polls of those in line need")
		}
	})
}

func TestPollsOfAnAccountThatFailsAreTheFirstNotToBeHeld(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		id, _ := ending.IDOf(a.URL)
		w.desk.set(func() { w.desk.shut = true })
		o := must(a.NewOrder(w.ctx, "a.test"))
		w.begin(a, o)
		expect := func(s line.Standing, room serve.Room, held bool) {
			t.Helper()
			w.desk.set(func() { w.desk.standings = map[string]line.Standing{id: s} })
			w.room.Store(&room)
			start := time.Now()
			must(a.Post(w.ctx, o.Authorizations[0], nil, nil))
			if took := time.Since(start); (took > 0) != held {
				t.Errorf("with standing %d and room %d, its answer takes %v", s, room, took)
			}
		}
		expect(line.Failed, serve.Ample, true)
		expect(line.Failed, serve.Fair, false)
		expect(line.Unknown, serve.Fair, true)
		expect(line.Passed, serve.Tight, false)
	})
}

// certbot --allow-subset-of-names orders again with the names that it is told are valid.
func TestEveryNameIsToldOnItsOwnMerits(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.site = func(operator int, c validate.Challenge) (request.Verdict, time.Duration) {
			switch {
			case strings.HasSuffix(c.Name, "dead.test"), c.Name == "a.test" && operator >= 6:
				return timedOut, time.Second
			case c.Name == "c.test" && operator == 5:
				return timedOut, 10 * time.Second
			}
			return request.Verdict{}, 0
		}
		for i := range 900 {
			go w.begin(a, must(a.NewOrder(w.ctx, fmt.Sprint(i, ".dead.test"))))
		}
		o := must(a.NewOrder(w.ctx, "a.test", "b.dead.test", "c.test", "d.test"))
		for i, url := range o.Authorizations {
			if err := a.Validate(w.ctx, &acmeclient.Order{Authorizations: []string{url}}, request.DNS01); (err != nil) != (i == 1) {
				t.Errorf("%s: %v", o.Identifiers[i].Value, err)
			}
		}
	})
}

func TestLineHearsOfNamesThatTooFewHaveAnswered(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, lag := w.owner(), func() int { return with(&w.desk, func() int { return w.desk.lag }) }
		w.sitesShow(operators(5, 6, 7), request.Verdict{}, 20*time.Second)
		ctx, cancel := context.WithTimeout(w.ctx, 10*time.Second)
		defer cancel()
		if _ = a.Validate(ctx, must(a.NewOrder(w.ctx, "a.test")), request.DNS01); lag() != 1 {
			t.Errorf("with four answers the lag is %d", lag())
		}
		if time.Sleep(time.Minute); lag() != 0 {
			t.Errorf("with all it is %d", lag())
		}
	})
}

func TestAHeldPollEndsWhenItsOrderExpiresInLine(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		w.desk.set(func() { w.desk.shut = true })
		w.begin(a, o)
		w.nextBatch()
		expires := w.policy.Close(w.policy.OpenBatch(time.Now()))
		time.Sleep(time.Until(expires) - time.Second)
		time.AfterFunc(time.Second, w.publish)
		var authz acmeclient.Authorization
		must(a.Post(w.ctx, o.Authorizations[0], nil, &authz))
		if late := time.Since(expires); authz.Status == statusPending || late > 2*time.Second {
			t.Errorf("it is %s, %v after its expiry", authz.Status, late)
		}
	})
}

// With the line shut for slow seals, the validators stood idle and lost their room, and 3,100 orders a second gave 734 certificates.
func TestOrdersThatAreSlowToBeSealedTakeNoRoomInTheLine(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		lag := make(chan int, 1)
		time.AfterFunc(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute+2*line.Span)), func() { lag <- with(&w.desk, func() int { return w.desk.lag }) })
		if w.ok(w.finalizeTogether(200, 200*time.Millisecond)); <-lag != 0 {
			t.Error("their names lagged")
		}
	})
}

// The door asks until the close is published, and the others refuse by their clocks.
func TestAChallengeThatMeetsItsOrdersExpirySaysSo(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		w.nextBatch()
		time.Sleep(time.Until(w.policy.Close(w.policy.OpenBatch(time.Now()))))
		w.refused(a.Validate(w.ctx, o, request.HTTP01), 500, typeServerInternal, "the order expired at", "before a.test was checked; make a new order")
	})
}
