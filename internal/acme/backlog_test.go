package acme

import (
	"fmt"
	"hash/crc32"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

// catchUpFor closes every door for a time, as one that has just come back.
func (w *world) catchUpFor(d time.Duration) {
	w.desk.set(func() { w.desk.closed, w.desk.catchingUp = &api.RetryError{Reason: "catching up"}, true })
	time.AfterFunc(d, func() { w.desk.set(func() { w.desk.closed, w.desk.catchingUp = nil, false }) })
}

func TestADoorThatIsCatchingUpAfterALongOutageHoldsOrders(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.desk.set(func() { w.desk.closed = &api.RetryError{Reason: "cut off"} })
		for start := time.Now(); time.Since(start) <= longOutage; time.Sleep(time.Second) {
			w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal, "cut off")
		}
		start := time.Now()
		w.asCertbot()
		w.catchUpFor(time.Minute)
		a = must(w.client(1).Register(w.ctx, a.Key))
		o := w.ready(a, "a.test")
		if took := time.Since(start); took < time.Minute {
			t.Errorf("the order was ready after %v, when it could not be finalized", took)
		}
		w.ok(a.Finalize(w.ctx, o, newKey()))
	})
}

func TestAnAccountKeyThatTheDoorFindsListedOnceItHasCaughtUpFinalizesNothing(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.asCertbot()
		w.catchUpFor(time.Minute)
		o := w.ready(a, "a.test")
		w.revoker.listed = spki(a.Key)
		w.refused(a.Finalize(w.ctx, o, newKey()), 400, typeBadPublicKey, "account's key")
	})
}

func TestABurstWaitsAtItsChallengesAndNotAtFinalize(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.ok(w.finalizeTogether(200, 200*time.Millisecond)) // 125 in a finalize's time
	})
}

func TestABurstWhoseOrdersHaveDifferentPassersWaitsAtItsChallenges(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.locked(func() {
			w.site = func(operator int, c validate.Challenge) (request.Verdict, time.Duration) {
				if operator == 2+int(crc32.ChecksumIEEE([]byte(c.Name))%6) {
					return timedOut, 0
				}
				return request.Verdict{}, 0
			}
		})
		w.ok(w.finalizeTogether(200, 200*time.Millisecond))
	})
}

func TestKnownBugADoorThatSealsOneOrderASecondLosesOwners(t *testing.T) {
	inWorld(t, Config{}, func(w *world) { knownbug.Shows(t, w.finalizeTogether(100, time.Second)) })
}

func TestKnownBugADoorThatHardlySealsLosesOwners(t *testing.T) {
	inWorld(t, Config{}, func(w *world) { knownbug.Shows(t, w.finalizeTogether(30, 2*time.Second)) })
}

// finalizeTogether has owners, who exit at their first error, pass their challenges at once at a door that seals one in each gap.
func (w *world) finalizeTogether(count int, gap time.Duration) error {
	w.sealGap = gap
	var (
		owners sync.WaitGroup
		lost   atomic.Int32
	)
	a := w.owner()
	for i := range count {
		o := must(a.NewOrder(w.ctx, fmt.Sprintf("site%d.test", i)))
		owners.Go(func() {
			time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute)))
			if a.Validate(w.ctx, o, request.DNS01) != nil || a.Finalize(w.ctx, o, newKey()) != nil {
				lost.Add(1)
			}
		})
	}
	if owners.Wait(); lost.Load() > 0 {
		return fmt.Errorf("%d owners were lost", lost.Load())
	}
	return nil
}

func TestOrdersThatCannotBeSealedTakeNoRoomOnceOneHasOvertakenThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog()
		for range 10 * leastBacklog {
			b.join(order.Bare)
		}
		if room := b.room()[order.Bare]; room != 1 {
			t.Errorf("behind them there is room for %d", room)
		}
		time.Sleep(2 * slowSeal)
		if b.leave(b.join(order.Bare)); b.room()[order.Bare] < leastBacklog {
			t.Errorf("after one seal there is room for %d", b.room())
		}
	})
}

// stuckOrders finalizes some orders that operator 5 and only four others have passed, after it has failed.
func (w *world) stuckOrders(a *acmeclient.Account, count int, fail func()) (wait func()) {
	w.sitesShow(operators(6, 7), timedOut, 0)
	var orders []*acmeclient.Order
	for i := range count {
		orders = append(orders, w.ready(a, fmt.Sprintf("stuck%d.test", i)))
	}
	w.sitesShow(operators(6, 7), request.Verdict{}, 0)
	fail()
	time.Sleep(2 * line.Span)
	var owners sync.WaitGroup
	for _, o := range orders {
		owners.Go(func() { w.unsealed(a.Finalize(w.ctx, o, newKey())) })
	}
	return owners.Wait
}

func (w *world) fifthWithholds() { w.locked(func() { w.withholding = operators(5) }) }

// readyBehindStuck has some orders pass at once, at a door whose places are all taken by stuck ones. It gives them a span.
func (w *world) readyBehindStuck(count int, fail func()) error {
	a := w.owner()
	defer w.stuckOrders(a, leastBacklog, fail)()
	time.Sleep(2 * line.Span)
	var owners sync.WaitGroup
	began := time.Now()
	for range count {
		owners.Go(func() { w.ready(a, "a.test") })
	}
	if owners.Wait(); time.Since(began) > line.Span {
		return fmt.Errorf("they took %v", time.Since(began))
	}
	return nil
}

func TestOrdersThatHaveLostAPasserHoldUpNoOthers(t *testing.T) {
	inWorld(t, Config{}, func(w *world) { w.ok(w.readyBehindStuck(40, func() { w.stop(5) })) })
}

func TestOrdersWhosePasserWithholdsDoNotStallADoor(t *testing.T) {
	inWorld(t, Config{}, func(w *world) { w.ok(w.readyBehindStuck(10, w.fifthWithholds)) })
}

func TestOrdersWhosePasserWithholdsHoldUpNoOthers(t *testing.T) {
	inWorld(t, Config{}, func(w *world) { w.ok(w.readyBehindStuck(40, w.fifthWithholds)) })
}

// With operator 7 dead, good orders too have only five passers that endorse.
func TestAStreamOfOrdersThatCannotBeSealedHoldsUpNoOthers(t *testing.T) {
	inWorld(t, Config{Limits: Limits{Account: 1e6, Source: 1e6}}, func(w *world) {
		a := w.owner()
		w.stop(7)
		time.Sleep(2 * siteTimeout) // It is no longer awaited.
		w.fifthWithholds()
		w.doubted.Store(uint64(operators(5)))
		w.locked(func() {
			w.site = func(operator int, c validate.Challenge) (request.Verdict, time.Duration) {
				if operator == 6 && strings.HasPrefix(c.Name, "stuck") {
					return timedOut, 0
				}
				return request.Verdict{}, 0
			}
		})
		var owners sync.WaitGroup
		defer owners.Wait()
		for i := range 3 * leastBacklog {
			time.Sleep(50 * time.Millisecond)
			owners.Go(func() { w.unsealed(a.Finalize(w.ctx, w.ready(a, fmt.Sprintf("stuck%d.test", i)), newKey())) })
		}
		if lag := with(&w.desk, func() int { return w.desk.lag }); lag != 0 {
			t.Errorf("they take the room of %d names in the line", lag)
		}
		began := time.Now()
		if w.finalized(a, "a.test"); time.Since(began) > line.Span {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestADoorThatSealsSlowlyReadiesNoMoreThanItSeals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog()
		for review := range 400 {
			for range b.room()[order.Spare] {
				b.join(order.Spare)
			}
			if time.Sleep(time.Second / 4); review%4 == 0 {
				b.leave(b.waiting.Front())
			}
		}
		if b.waiting.Len() > leastBacklog+int(line.Span.Seconds()) {
			t.Errorf("%d orders wait for a seal", b.waiting.Len())
		}
	})
}

func TestKnownBugAnOrderWithFivePassersIsLostWithOneOfThem(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.sitesShow(operators(6, 7), timedOut, 0)
		a := w.owner()
		o := w.ready(a, "a.test")
		w.stop(5)
		knownbug.Shows(t, a.Finalize(w.ctx, o, newKey()))
	})
}
