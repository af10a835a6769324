package acme

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

// A longOrder is of a client that takes its names one by one, and each response down at once, as lego does.
type longOrder struct {
	*world
	account *acmeclient.Account
	order   *acmeclient.Order
	names   []string
	passed  int // written under the world's mu
}

func (w *world) longOrder(size int) *longOrder {
	o := &longOrder{world: w, account: w.owner()}
	for i := range size {
		o.names = append(o.names, fmt.Sprintf("n%03d.of%d.test", i, size))
	}
	o.order = must(o.account.NewOrder(w.ctx, o.names...))
	return o
}

// pass takes the next names, and returns how long that took.
func (o *longOrder) pass(names int) time.Duration {
	began := time.Now()
	for _, url := range o.order.Authorizations[o.passed:][:names] {
		o.ok(o.account.Validate(o.ctx, &acmeclient.Order{Authorizations: []string{url}}, request.DNS01))
		o.mu.Lock()
		o.passed++
		o.mu.Unlock()
	}
	return time.Since(began)
}

// A setback is what is wrong with operator 6.
type setback struct {
	stopped bool
	finds   request.Verdict
	delay   time.Duration
}

var setbacks = map[string]setback{"stopped": {stopped: true}, "no resolver": {finds: cannotTell}, "slow": {delay: 10 * time.Second}}

// strike begins a setback of the given length, once the door has seen operator 6 answer promptly and 7 has died.
func (o *longOrder) strike(s setback, lasts time.Duration) (cancel func() bool) {
	o.pass(1)
	o.stop(7)
	o.pass(1)
	time.Sleep(time.Second)
	end := time.Now().Add(lasts)
	o.mu.Lock()
	o.site = func(operator int, c validate.Challenge) (request.Verdict, time.Duration) {
		if operator == 6 && time.Now().Before(end) {
			return s.finds, s.delay
		} else if slices.Contains(o.names[:o.passed], c.Name) {
			return request.Refusal(request.Unauthorized, 0, "the response has been taken down"), 0
		}
		return request.Verdict{}, 0
	}
	o.mu.Unlock()
	if s.stopped {
		o.stop(6)
	}
	return time.AfterFunc(lasts, func() {
		if s.stopped {
			o.start(6)
		}
	}).Stop
}

func TestALongOrderOutlivesTwoSetbacksAndADeath(t *testing.T) {
	for name, s := range setbacks {
		t.Run(name, func(t *testing.T) {
			inInstantWorld(t, func(w *world) {
				const lasts = 30 * time.Second
				o := w.longOrder(12)
				s.delay *= 3 // longer than any name waits for a spare
				defer o.strike(s, lasts)()
				if took := o.pass(5); took > lasts+10*time.Second {
					t.Errorf("the names took %v", took)
				}
				time.Sleep(lasts)
				w.stop(5)
				o.pass(5)
				w.ok(o.account.Finalize(w.ctx, o.order, newKey()))
			})
		})
	}
}

func TestKnownBugAnOrderWithFivePassersDiesWithAnyOfThem(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		o := w.longOrder(10)
		defer o.strike(setbacks["stopped"], 30*time.Second)()
		o.pass(7)
		time.Sleep(time.Minute)
		w.stop(5)
		knownbug.Shows(t, o.account.Validate(w.ctx, o.order, request.DNS01))
	})
}

func TestASetbackThatLastsCostsLongOrdersTwoMinutesInAll(t *testing.T) {
	for name, s := range setbacks {
		t.Run(name, func(t *testing.T) {
			inInstantWorld(t, func(w *world) {
				o := w.longOrder(30)
				defer o.strike(s, time.Hour)()
				if took := o.pass(28); took > 3*time.Minute { // The door takes up to a minute to learn that one is slow.
					t.Errorf("the first order took %v", took)
				}
				if took := w.longOrder(12).pass(12); took > 10*time.Second {
					t.Errorf("the next took %v", took)
				}
			})
		})
	}
}

func TestAnOrderThatTakesOnlySecondsWaitsForNoSixth(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		defer w.longOrder(2).strike(setbacks["stopped"], time.Hour)()
		if took := w.longOrder(10).pass(10); took > 10*time.Second {
			t.Errorf("ten names, one by one, took %v", took)
		}
		together, began := w.longOrder(30), time.Now()
		if w.ok(together.account.Validate(w.ctx, together.order, request.DNS01)); time.Since(began) > 10*time.Second {
			t.Errorf("30 names, started together, took %v", time.Since(began))
		}
	})
}
