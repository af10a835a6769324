package acme

import (
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// slowest makes ten orders a second for a time, and returns the longest wait for a receipt.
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

func TestLateOperatorIsAwaitedOnlyWhileOthersWithhold(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		healthy := w.slowest(time.Second)
		w.sitesShow(operators(7), request.Verdict{}, 20*time.Second)
		if first := w.slowest(5 * time.Second); first > 6*time.Second {
			t.Errorf("the first orders to meet a slow operator waited %v", first)
		}
		if later := w.slowest(time.Second); later > healthy*3/2 {
			t.Errorf("later ones waited %v, against %v with all healthy", later, healthy)
		}

		w.mu.Lock()
		w.withholding = operators(5, 6)
		w.mu.Unlock()
		w.slowest(time.Second)
		time.Sleep(6 * time.Second)
		if got := w.slowest(time.Second); got < 20*time.Second {
			t.Errorf("with two withholding, orders waited only %v", got)
		}
	})
}

func TestVerdictsThatComeLateEndTheDoubt(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		doubted := func() (set policy.Set) {
			w.operator(1).Orders.Look(func(m *order.Machine) { _, set = m.Pace() })
			return set
		}
		w.withholding = operators(5, 6)
		o := w.finalized(w.owner(), "a.test")
		if time.Sleep(7 * time.Second); doubted() != operators(5, 6) {
			t.Errorf("it doubts %v", doubted())
		}
		w.mu.Lock()
		w.statuses[o.Request].Verdicts = append(w.statuses[o.Request].Verdicts, api.Verdict{Operator: 5, Yes: true})
		w.mu.Unlock()
		for _, wait := range []time.Duration{6 * time.Second, 80 * time.Second} {
			time.Sleep(wait)
			if w.ready(w.owner(), "b.test"); doubted() != operators(6) {
				t.Errorf("once 5 has given its verdict, it doubts %v", doubted())
			}
		}
	})
}
