package schedule

import (
	"testing"
	"time"
)

// An operator's own load can delay every answer for good. Fewer tasks do not shorten such a delay.
func TestWindowGrowsAgainAfterADelayThatIsNotOfItsMaking(t *testing.T) {
	const wanted = 1000
	limits := &Limits{Window: 32, TargetSlots: 10_000, Linger: 2 * time.Second}
	for _, spike := range []int{0, 500, 1000, 5000} {
		for took := 20 * time.Millisecond; took <= 200*time.Millisecond; took += 10 * time.Millisecond {
			w := window{size: limits.Window}
			answer := func(count int, took time.Duration) {
				for range count {
					w.answered(took, min(w.size, wanted), limits)
				}
			}
			answer(5000, 10*time.Millisecond)
			answer(spike, 100*time.Millisecond)
			if answer(30_000, took); w.size < wanted {
				t.Errorf("after %d slow answers, and then many of %v, the window is %d", spike, took, w.size)
			}
		}
	}
}

// The host would otherwise be sent a queue of several times that delay, once the tenant had stopped.
func TestALongDelayDoesNotBecomeTheLeastTime(t *testing.T) {
	const delay = 1500 * time.Millisecond
	limits := &Limits{Window: 32, TargetSlots: 10_000, Linger: 2 * time.Second}
	w := window{size: limits.Window}
	for i := range 2000 {
		took := delay
		if i < 100 {
			took = 10 * time.Millisecond
		}
		w.answered(took, w.size, limits)
	}
	if w.least > delay/2 {
		t.Errorf("the least time is %v", w.least)
	}
}
