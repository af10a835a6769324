package acme

import (
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/passes"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// slowest makes ten orders a second for a time, and returns the longest wait for an entry.
func (w *world) slowest(during time.Duration) (longest time.Duration) {
	var (
		a      = w.owner()
		owners sync.WaitGroup
		mu     sync.Mutex
	)
	for end := time.Now().Add(during); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		owners.Go(func() {
			start := time.Now()
			w.finalized(a, "a.test")
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, time.Since(start))
		})
	}
	owners.Wait()
	return longest
}

func TestLateOperatorIsAwaitedOnlyWhileOthersAreDoubted(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		healthy := w.slowest(time.Second)
		w.sitesShow(operators(7), request.Verdict{}, 20*time.Second)
		w.slowest(time.Second) // The door learns that it is late.
		for _, doubted := range []policy.Set{0, operators(6), operators(5, 6), 0} {
			w.doubted.Store(uint64(doubted))
			time.Sleep(time.Second)
			if got := w.slowest(time.Second); doubted.Len() < 2 && got > healthy+passes.Grace+time.Second/2 || doubted.Len() == 2 && got < 20*time.Second {
				t.Errorf("with %v doubted, orders waited %v, against %v with all healthy", doubted, got, healthy)
			}
		}
	})
}

func TestDoubtedPassesCountWhenNobodyElseCanAnswer(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.stop(6)
		w.stop(7)
		w.doubted.Store(uint64(operators(5, 6, 7)))
		if time.Sleep(time.Minute); w.slowest(time.Second) > 2*time.Second {
			t.Error("orders waited for operators that are down")
		}
	})
}

func TestAnOperatorThatRestartsIsAwaitedInPlaceOfTheDoubted(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.doubted.Store(uint64(operators(6, 7)))
		w.stop(5)
		if time.Sleep(3 * time.Second); w.slowest(time.Second) < 10*time.Second {
			t.Error("orders went ahead on four sound passes")
		}
	})
}

func TestAnOperatorThatNeverAnswersIsNotAwaited(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.doubted.Store(uint64(operators(5, 6)))
		w.sitesShow(operators(7), request.Verdict{}, 30*time.Minute)
		w.slowest(time.Second)
		if got := w.slowest(time.Second); got > passes.Grace {
			t.Errorf("orders waited %v for one that has let a whole deadline pass", got)
		}
		w.sitesShow(operators(7), request.Verdict{}, 10*time.Second)
		w.slowest(12 * time.Second)
		if got := w.slowest(time.Second); got < 10*time.Second {
			t.Errorf("orders waited only %v, once it answered again", got)
		}
	})
}

func TestTheWaitForASpareLeavesAnOrderTimeToEnd(t *testing.T) {
	under(t, policy.Policy{Period: 10 * time.Second}, Config{}, func(w *world) {
		w.doubted.Store(uint64(operators(5, 6)))
		w.sitesShow(operators(7), request.Verdict{}, 40*time.Second)
		for w.operators[1].server.published() < w.policy.OpenBatch(time.Now()) {
			w.publish()
		}
		if time.Sleep(time.Second); w.slowest(time.Second) > 18*time.Second {
			t.Error("orders waited until they expired")
		}
	})
}

func TestAnOperatorThatCannotCheckHoldsUpOnlyOneOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.sitesShow(operators(7), cannotTell, 0)
		w.ready(a, "a.test")
		began := time.Now()
		if w.ready(a, "b.test"); time.Since(began) > passes.Grace+time.Second/2 {
			t.Errorf("the next waited %v", time.Since(began))
		}
	})
}

// The orders of its first seconds would wait as long as it takes, where later ones wait for two seconds.
func TestAnOperatorThatTurnsOutLateHoldsUpOnlyOrdersWithNoSpare(t *testing.T) {
	for late, awaited := range map[policy.Set]bool{operators(7): false, operators(6, 7): true} {
		onFakeTime(t, Config{}, func(w *world) {
			w.sitesShow(late, request.Verdict{}, 15*time.Second)
			if got := w.slowest(time.Second); (got > 5*time.Second) != awaited {
				w.t.Errorf("with %v late, the first orders waited %v", late, got)
			}
		})
	}
}
