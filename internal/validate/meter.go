package validate

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/schedule"
)

const (
	meterTick = 100 * time.Millisecond
	// guessPerCore, in names a second, stands in until the validator has had more work than it can do.
	guessPerCore = 1000
	// guessWeight is how long a measurement that guess counts for.
	guessWeight = 250 * time.Millisecond
)

// A meter measures the validator: how much it can do, and when it was not running.
type meter struct {
	origin   time.Time
	names    atomic.Int64 // that have reached the last step of their first attempt, since the last tick
	capacity atomic.Int64
	// swamped says that silence has come upon work that was promised at a better
	// rate, so that the slots will not be enough to give all of it its time.
	swamped atomic.Bool
	busy    atomic.Bool
	ticked  atomic.Int64 // since origin
	stalls  atomic.Int64 // their total time, until then
}

// stalled returns for how long in all the process has been paused or starved of CPU.
func (m *meter) stalled() time.Duration {
	return time.Duration(m.stalls.Load()) + lateness(time.Since(m.origin)-time.Duration(m.ticked.Load()))
}

func lateness(betweenTicks time.Duration) time.Duration { return max(0, betweenTicks-2*meterTick) }

// A tally is a rate whose past fades.
type tally struct{ names, seconds float64 }

func (t *tally) fade(kept float64) { t.names, t.seconds = t.names*kept, t.seconds*kept }

func (t *tally) add(names, seconds float64) { t.names, t.seconds = t.names+names, t.seconds+seconds }

// rate gives a guess the weight of a short measurement.
func (t *tally) rate(guess float64) float64 {
	return (t.names + guess*guessWeight.Seconds()) / (t.seconds + guessWeight.Seconds())
}

// measure keeps the meter up to date until ctx ends.
//
// What is done while work waits is all that can be done, whether for want of CPU,
// of sockets or of the resolver's time. At other times it is only a lower bound.
func (v *Validator) measure(ctx context.Context) {
	var (
		m           = &v.meter
		memory      = clamp(v.policy.Period/16, time.Second, 10*time.Second)
		all, behind tally
		wasBehind   bool
	)
	ticker := time.NewTicker(meterTick)
	defer ticker.Stop()
	for {
		now := time.Since(m.origin)
		elapsed := now - time.Duration(m.ticked.Load())
		m.stalls.Add(int64(lateness(elapsed)))
		m.ticked.Store(int64(now))

		names, kept := float64(m.names.Swap(0)), math.Exp(-float64(elapsed)/float64(memory))
		all.fade(kept)
		all.add(names, elapsed.Seconds())
		behind.fade(kept)
		lookups, visits := v.prompt.lookups.Behind(), v.prompt.visits.Behind()
		if wasBehind && (lookups || visits) { // in the first tick, little has come through yet
			behind.add(names, elapsed.Seconds())
		}
		m.busy.Store(wasBehind && (lookups || visits))
		wasBehind = lookups || visits
		rate := behind.rate(max(guessPerCore*float64(runtime.GOMAXPROCS(0)), all.rate(0)))
		swamped := false
		for _, pool := range []*schedule.Pool{v.prompt.lookups, v.prompt.visits} {
			sustained := pool.Sustains()
			rate = min(rate, sustained)
			swamped = swamped || float64(pool.Queued()) > sustained*v.policy.Period.Seconds()/2
		}
		m.capacity.Store(int64(max(1, rate)))
		m.swamped.Store(swamped)

		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// Busy reports whether the validator has more work than it can do just now.
func (v *Validator) Busy() bool { return v.meter.busy.Load() }

// Capacity returns how many names a second the validator can take, by its recent
// work. It is zero while its resolver, network or disk is failing.
func (v *Validator) Capacity() int {
	if !v.Sound() {
		return 0
	}
	return int(v.meter.capacity.Load())
}
