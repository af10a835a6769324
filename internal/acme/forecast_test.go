package acme

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/request"
)

// A modelDoor finishes its orders in turn, so many a second. It never has time to spare.
type modelDoor struct {
	*forecast
	work            chan string
	outlasted       atomic.Bool
	room            serve.Room
	rank            line.Rank
	owners          sync.WaitGroup
	serial          atomic.Int64
	issued, longest atomic.Int64 // the latter is a wait for a turn
}

func atModelDoor(t *testing.T, rate int, test func(*modelDoor)) {
	synctest.Test(t, func(*testing.T) {
		d := &modelDoor{forecast: newForecast(1, func() bool { return false }), work: make(chan string, 1<<16), room: serve.Ample}
		go func() {
			for key := range d.work {
				time.Sleep(time.Second / time.Duration(rate))
				d.finish(key, true)
				d.issued.Add(1)
			}
		}()
		test(d)
		d.owners.Wait()
		close(d.work)
		time.Sleep(time.Hour)
	})
}

// apply is one call by a new owner, and returns its key.
func (d *modelDoor) apply() (string, *refusal) {
	key := strconv.FormatInt(d.serial.Add(1), 10)
	return key, d.call(applicant{Owner: line.Owner{Source: key}, rank: cmp.Or(d.rank, newcomers), key: key, room: d.room, outlasted: d.outlasted.Load()})
}

func (d *modelDoor) call(a applicant) *refusal {
	ctx, cancel := context.WithTimeout(context.Background(), holdPoll)
	defer cancel()
	return d.admit(ctx, &a)
}

// offer returns the certificates a second while owners come at a rate.
func (d *modelDoor) offer(rate, seconds int) int {
	before := d.issued.Load()
	d.longest.Store(0)
	for range rate * seconds {
		time.Sleep(time.Second / time.Duration(rate))
		d.owners.Go(func() {
			began := time.Now()
			if key, refused := d.apply(); refused == nil {
				d.begin(key)
				d.work <- key
			}
			d.longest.Store(max(d.longest.Load(), int64(time.Since(began))))
		})
	}
	return int(d.issued.Load()-before) / seconds
}

func TestAnOverloadedDoorKeepsItsRateAndShortQueues(t *testing.T) {
	const rate = 40
	for _, times := range []int{3, 10} {
		atModelDoor(t, rate, func(d *modelDoor) {
			d.offer(times*rate, 80)
			for range 6 {
				if got := d.offer(times*rate, 10); got < rate*9/10 || len(d.work) > leastUnderWay+12*rate || d.length() > 18*rate || !d.full.Load() || !d.sheds.Load() {
					t.Fatalf("at %d times its rate it issues %d, with %d under way and %d waiting; full: %v", times, got, len(d.work), d.length(), d.full.Load())
				}
			}
			d.offer(rate/2, 50)
			if d.offer(rate/2, 10); d.longest.Load() > 0 || len(d.work) > 1 || d.full.Load() || d.sheds.Load() {
				t.Errorf("a minute later owners wait for %v, behind %d orders", time.Duration(d.longest.Load()), len(d.work))
			}
		})
	}
}

func TestABusyDoorShedsAFloodBeforeItHoldsMoreThanAMinutesWork(t *testing.T) {
	const rate = 40
	atModelDoor(t, rate, func(d *modelDoor) {
		d.offer(rate*9/10, 30)
		d.owners.Go(func() { d.offer(10*rate, 20) })
		for began := time.Now(); time.Since(began) < 20*time.Second && !d.sheds.Load(); {
			time.Sleep(lookEvery)
		}
		if held := d.length(); held > 60*rate || held < 30*rate {
			t.Errorf("it holds %d s of work when it begins to shed", held/rate)
		}
	})
}

// distantDoor has time for any number of orders, each of which takes some time. Its timers are always late.
// It returns how many of those who come at a rate it takes in each ten seconds.
func distantDoor(t *testing.T, cores, rate, spans int, takes time.Duration) (taken []int64) {
	synctest.Test(t, func(*testing.T) {
		d := &modelDoor{room: serve.Ample}
		d.forecast = newForecast(cores, func() bool { time.Sleep(2 * promptLook); return true })
		d.late = 2 * promptLook
		for range spans {
			for range 10 * rate {
				time.Sleep(time.Second / time.Duration(rate))
				d.owners.Go(func() {
					if key, refused := d.apply(); refused == nil {
						d.issued.Add(1)
						d.begin(key)
						time.Sleep(takes)
						d.finish(key, true)
					}
				})
			}
			taken = append(taken, d.issued.Swap(0))
		}
		d.owners.Wait()
		time.Sleep(time.Hour)
	})
	return taken
}

func TestADistantDoorWithLateTimersTakesAllThatItCanFinish(t *testing.T) {
	if taken := distantDoor(t, 8, 400, 12, 9*time.Second); taken[0] < 1000 || taken[11] < 3600 {
		t.Errorf("of 4,000 in each ten seconds it took %v", taken)
	}
}

func TestOrdersThatFinishTogetherAreNotReplacedTogether(t *testing.T) {
	atModelDoor(t, 40, func(d *modelDoor) {
		d.offer(80, 60)
		d.mu.Lock()
		keys, before := slices.Collect(maps.Keys(d.underWay)), d.waiting.Len()
		d.mu.Unlock()
		for _, key := range keys {
			d.finish(key, true)
		}
		if time.Sleep(time.Second); before-d.length() > len(keys)/3 {
			t.Errorf("%d finished, and in a second it took %d", len(keys), before-d.length())
		}
	})
}

func TestSmallAccountsDoNotWaitForProvidersOrdersToFinish(t *testing.T) {
	atModelDoor(t, 40, func(d *modelDoor) {
		d.rank = providers
		d.offer(80, 60)
		synctest.Wait()
		d.rank = newcomers
		for i := range 100 {
			began := time.Now()
			if _, refused := d.apply(); refused != nil || time.Since(began) > 0 {
				t.Fatalf("small account %d waited for %v: %v", i, time.Since(began), refused)
			}
		}
	})
}

func TestABurstLosesNoClientThatCannotWaitPastOneCall(t *testing.T) {
	atModelDoor(t, 40, func(d *modelDoor) {
		var lost atomic.Int64
		for i := range 2000 { // 50 s of work
			time.Sleep(10 * time.Second / 2000)
			d.owners.Go(func() {
				a := applicant{Owner: line.Owner{Source: strconv.Itoa(i)}, rank: newcomers, key: strconv.Itoa(i), room: serve.Ample, once: i%4 == 0}
				for refused := d.call(a); refused != nil; refused = d.call(a) {
					if a.repeated = true; a.once || !refused.repeat {
						lost.Add(1)
						return
					}
				}
				d.begin(a.key)
				d.work <- a.key
			})
		}
		if d.owners.Wait(); lost.Load() > 0 {
			t.Errorf("%d were lost", lost.Load())
		}
	})
}

// A door with no quorum holds calls until its listener's room is tight.
func TestTheCallsThatAnOutageHasHeldKeepTheirRoom(t *testing.T) {
	for room, want := range map[serve.Room]bool{serve.Tight: true, serve.Full: false} {
		atModelDoor(t, 40, func(d *modelDoor) {
			d.room = room
			d.offer(4*leastUnderWay, 1)
			sheds := d.sheds.Load()
			if time.Sleep(holdPoll); !sheds || (d.issued.Load() == 4*leastUnderWay) != want {
				t.Errorf("with room %d, the door issued %d; sheds: %t", room, d.issued.Load(), sheds)
			}
		})
	}
}

func TestTheCallsThatAnOutageHasHeldAreANewBurst(t *testing.T) {
	atModelDoor(t, 40, func(d *modelDoor) {
		for range 8 { // Some have had to wait, now and then.
			d.offer(400, 1)
			time.Sleep(10 * time.Second)
		}
		time.Sleep(5 * time.Second)
		d.outlasted.Store(true)
		before := d.issued.Load()
		for range 600 {
			d.owners.Go(func() {
				if key, refused := d.apply(); refused == nil {
					d.begin(key)
					d.work <- key
				}
			})
		}
		if time.Sleep(2 * holdPoll); d.issued.Load()-before != 600 {
			t.Errorf("of 15 s of work, the door did %d of 600", d.issued.Load()-before)
		}
	})
}

// An overloaded door's calls can wait as long for its peers as an outage makes them.
func TestSlowPeersDoNotMakeAnOverloadANewBurst(t *testing.T) {
	const rate = 40
	atModelDoor(t, rate, func(d *modelDoor) {
		d.offer(3*rate, 90)
		d.outlasted.Store(true)
		if d.offer(3*rate, 10); !d.sheds.Load() || d.length() > 18*rate {
			t.Errorf("%d wait; it sheds: %t", d.length(), d.sheds.Load())
		}
	})
}

func TestOrdersThatAreIdleOrStuckDoNotCount(t *testing.T) {
	atModelDoor(t, 40, func(d *modelDoor) {
		for range leastUnderWay {
			d.apply()
		}
		began := time.Now()
		for range leastUnderWay / 2 { // more than it takes anyway
			if _, refused := d.apply(); refused != nil || time.Since(began) > idleTime+time.Second {
				t.Fatalf("behind idle orders an owner waited for %v: %v", time.Since(began), refused)
			}
		}
		for i := range leastUnderWay - 2 {
			d.begin(fmt.Sprint("stuck", i))
		}
		d.offer(1, 12)
		if d.offer(40, 1); d.longest.Load() > 0 || d.length() > 0 {
			t.Errorf("behind stuck orders, %d owners wait", d.length())
		}
	})
}

// Only an order that is taken can overtake others.
func TestStuckOrdersDoNotShutADoorThatHasNoTimeToSpare(t *testing.T) {
	atModelDoor(t, 40, func(d *modelDoor) {
		for i := range 10 * leastUnderWay {
			d.begin(fmt.Sprint("stuck", i))
		}
		d.offer(5, 20)
		d.owners.Wait()
		if time.Sleep(time.Second); time.Duration(d.longest.Load()) > overtakenBy+3*time.Second || d.issued.Load() != d.serial.Load() {
			t.Errorf("%d of %d owners have their certificates, and one waited for %v", d.issued.Load(), d.serial.Load(), time.Duration(d.longest.Load()))
		}
	})
}

func TestAStuckOrderDoesNotCountAgainWithEachOfItsNames(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, f := w.owner(), w.operator(1).server.forecast
		o := must(a.NewOrder(w.ctx, "a.test", "b.test"))
		for i, want := range []int{1, 0} {
			var authz struct{ Challenges []struct{ URL string } }
			w.ok(errorOf(a.Post(w.ctx, o.Authorizations[i], nil, &authz)))
			w.ok(errorOf(a.Post(w.ctx, authz.Challenges[0].URL, struct{}{}, nil)))
			f.mu.Lock()
			if len(f.underWay) != want {
				t.Errorf("after challenge %d, %d orders count", i, len(f.underWay))
			}
			clear(f.underWay)
			f.mu.Unlock()
		}
	})
}

// turnsOf has a door with no room take new orders one at a time, and returns who had them. Each owner calls once.
func (w *world) turnsOf(owners map[string]*acmeclient.Account) (served []string) {
	f, done := w.operator(1).server.forecast, make(chan string, len(owners))
	f.mu.Lock()
	f.spareStep = 0
	clear(f.underWay)
	f.mu.Unlock()
	for i := range leastUnderWay {
		f.begin(strconv.Itoa(i))
	}
	for _, name := range slices.Sorted(maps.Keys(owners)) {
		go func() { done <- fmt.Sprint(name, " ", errorOf(owners[name].NewOrder(w.ctx, name+".test"))) }()
		synctest.Wait()
	}
	for i := range len(owners) {
		f.forget(strconv.Itoa(i))
		time.Sleep(time.Second / 2)
		served = append(served, <-done)
	}
	return served
}

func TestOwnersWhoHaveFailedWaitLongestForRoom(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		failed, unknown, passed := w.owner(), w.owner(), w.owner()
		w.desk.set(func() {
			w.desk.standings = map[string]line.Standing{must(request.Thumbprint(spki(failed.Key))): line.Failed, must(request.Thumbprint(spki(passed.Key))): line.Passed}
		})
		if got := w.turnsOf(map[string]*acmeclient.Account{"failed": failed, "passed": passed, "unknown": unknown}); !slices.Equal(got, []string{"passed <nil>", "unknown <nil>", "failed <nil>"}) {
			t.Errorf("they were served in the order %q", got)
		}
	})
}

func TestACrowdedListenerHoldsNoCrowdOfNewOrders(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, s := w.owner(), w.operator(1).server
		pending := must(a.NewOrder(w.ctx, "a.test"))
		s.forecast.spareStep = 0
		for i := range leastUnderWay {
			s.forecast.begin(strconv.Itoa(i))
		}
		w.room.Store(new(serve.Full))
		var calls sync.WaitGroup
		for i := range 10 {
			calls.Go(func() {
				w.refused(errorOf(a.NewOrder(w.ctx, fmt.Sprintf("b%d.test", i))), 503, typeServerInternal, "more orders than it can finish")
			})
			synctest.Wait()
		}
		if w.ok(a.Poll(w.ctx, pending)); s.forecast.length() != 1 {
			t.Errorf("%d are held", s.forecast.length())
		}
		calls.Wait()
	})
}

func TestADoorWithTimeToSpareTakesABurstThatItHasYetToFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := &modelDoor{forecast: newForecast(16, func() bool { return true }), room: serve.Ample}
		for range 7200 { // the busiest door's part of 24,000
			time.Sleep(10 * time.Second / 7200)
			d.owners.Go(func() {
				began := time.Now()
				if key, refused := d.apply(); refused != nil || time.Since(began) > 2*lookEvery {
					t.Errorf("an owner waited for %v: %v", time.Since(began), refused)
				} else {
					d.begin(key)
				}
			})
		}
		d.owners.Wait()
		time.Sleep(time.Minute)
	})
}

// crowd has owners come at a rate. It counts those that were served, and those that were refused before they had an order.
// longest is the time in which each of the former had its order.
func (w *world) crowd(rate, seconds int, owner func() (*acmeclient.Account, error)) (served, refused int64, longest time.Duration) {
	var (
		owners sync.WaitGroup
		mu     sync.Mutex
	)
	for i := range rate * seconds {
		time.Sleep(time.Second / time.Duration(rate))
		owners.Go(func() {
			var o *acmeclient.Order
			began := time.Now()
			a, err := owner()
			if err == nil {
				o, err = a.NewOrder(w.ctx, fmt.Sprintf("site%d.test", i))
			}
			took := time.Since(began)
			if err == nil {
				if err := errors.Join(a.Validate(w.ctx, o, request.DNS01), a.Finalize(w.ctx, o, newKey())); err != nil {
					w.t.Errorf("an order was taken, and then: %v", err)
				}
			} else if p, ok := errors.AsType[*acmeclient.Problem](err); !ok || p.Status != http.StatusServiceUnavailable || p.RetryAfter < 10*time.Second {
				w.t.Errorf("an owner was refused with %v (%+v)", err, p)
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				refused++
			} else {
				served, longest = served+1, max(longest, took)
			}
		})
	}
	owners.Wait()
	return served, refused, longest
}

func (w *world) newcomer() (*acmeclient.Account, error) { return w.client(1).Register(w.ctx, newKey()) }

var noLimits = Limits{NewAccounts: 1e6, Source: 1e6, Account: 1e6}

func TestADoorThatSealsSlowlyRefusesOnlyBeforeAnOrderExists(t *testing.T) {
	inWorld(t, Config{Limits: noLimits}, func(w *world) {
		w.sealGap = time.Second / 4
		began := time.Now()
		served, refused, longest := w.crowd(12, 60, w.newcomer)
		if rate := float64(served) / time.Since(began).Seconds(); rate < 3.6 || refused == 0 || longest > burstTime {
			t.Errorf("%d were served, at %.1f a second and within %v, and %d refused", served, rate, longest, refused)
		}
	})
}

func TestStockClientsOutwaitABurstOfNearlyAMinutesWork(t *testing.T) {
	in := func(t *testing.T, test func(*world)) { inWorld(t, Config{Limits: noLimits}, test) }
	asStockClients(t, in, func(w *world) {
		w.sealGap = time.Second / 6
		if _, refused, _ := w.crowd(30, 10, w.newcomer); refused > 0 {
			w.t.Errorf("%d were refused", refused)
		}
	})
}

func TestInAProvidersRushOnlyItWaits(t *testing.T) {
	key := newKey()
	inWorld(t, Config{Limits: noLimits, Overrides: []Override{{Account: must(request.Thumbprint(spki(key))), PerHour: 1e6}}}, func(w *world) {
		w.sealGap = time.Second / 8
		provider := must(w.client(1).Register(w.ctx, key))
		w.desk.set(func() {
			w.desk.standings = map[string]line.Standing{must(request.Thumbprint(spki(key))): line.Passed}
		})
		var rush sync.WaitGroup
		defer rush.Wait()
		rush.Go(func() {
			if served, refused, _ := w.crowd(20, 50, func() (*acmeclient.Account, error) { return provider, nil }); served == 0 || refused == 0 {
				t.Errorf("%d of its orders were served, and %d refused", served, refused)
			}
		})
		time.Sleep(20 * time.Second)
		time.AfterFunc(25*time.Second, func() {
			if w.operator(1).server.Full() {
				t.Error("the door says that it is full")
			}
		})
		if _, refused, longest := w.crowd(6, 30, w.newcomer); refused > 0 || longest > 5*time.Second {
			t.Errorf("%d small accounts were refused, and one waited for %v", refused, longest)
		}
	})
}

func TestAFullDoorStillRevokesAndFindsAccounts(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		chain, s := must(a.Collect(w.ctx, o)), w.operator(1).server
		s.forecast.spareStep = 0
		for i := range 2 * leastUnderWay {
			s.forecast.begin(strconv.Itoa(i))
		}
		began := time.Now()
		w.ok(errorOf(w.client(1).Register(w.ctx, a.Key)))
		revocation := map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(chain[0])}
		if w.ok(errorOf(a.Post(w.ctx, a.Directory.RevokeCert, revocation, nil))); time.Since(began) > holdPoll/2 {
			t.Errorf("that took %v", time.Since(began))
		}
		w.refused(errorOf(a.NewOrder(w.ctx, "b.test")), 503, typeServerInternal, "more orders than it can finish")
	})
}
