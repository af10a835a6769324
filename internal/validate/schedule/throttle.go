package schedule

import "time"

const (
	// minRate, in tasks a second, is what any target is asked to take.
	minRate = 4
	// probeEvery is how many rounds pass between tries of twice the best rate.
	probeEvery = 8
)

// A throttle finds the rate at which a target that refuses tasks will take them.
// It offers a little more than the most that the target has lately taken, and now
// and then twice as much. A tenant that refuses everything does not lower what
// the others are seen to take, so it does not slow them.
//
// The zero value lets everything through.
type throttle struct {
	rate     float64 // tasks a second
	tokens   float64
	best     float64 // the most taken in a second, fading while the target refuses
	pushed   bool    // the target refused more than a few tasks in the last round
	pushedAt time.Time
	rounds   int // in which it did
}

func (t *throttle) open() bool { return t.rate == 0 || t.tokens >= 1 }

func (t *throttle) spend() { t.tokens = max(0, t.tokens-1) }

func (t *throttle) refill(seconds float64) {
	t.tokens = min(t.tokens+t.rate*seconds, 1+2*t.rate*tick.Seconds())
}

// learn takes a round in which a target took tasks at some rate, and refused others.
func (t *throttle) learn(rate float64, taken, refused int, now time.Time) {
	t.pushed = refused > 1 && 16*refused > taken || t.rate > 0 && 32*refused > taken
	if !t.pushed {
		if t.rate > 0 {
			t.best, t.rate = max(t.best, rate), max(t.rate, 2*rate)
		}
		return
	}
	rising := t.rate > 0 && rate > 1.25*t.best+1
	share := float64(refused) / float64(taken+refused)
	t.best = max(rate, t.best*(0.99-share*share/2))
	t.pushedAt = now
	t.rounds++
	// The constant term evens out the shares of operators that a target counts together.
	t.rate = max(minRate, 1.05*t.best+0.5)
	if rising || t.rounds%probeEvery == 0 {
		t.rate = max(minRate, 2*t.best)
	}
}
