package schedule

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// These tests run on synctest's clock, so their times are exact.

const (
	roundTrip = 100 * time.Millisecond
	timeout   = 30 * time.Second
)

// A load is a group of like tasks, and what became of them.
type load struct {
	takes    time.Duration
	outcome  Outcome
	priority atomic.Int32

	mu                           sync.Mutex
	running, peak, done, dropped int
	timedOut                     int
}

func answering() *load { return &load{takes: roundTrip, outcome: Outcome{Signal: Answered}} }

func silent() *load { return &load{takes: timeout, outcome: Outcome{Signal: Silent}} }

func (l *load) Priority() Priority { return Priority(l.priority.Load()) }

func (l *load) Cohort() uint32 { return 0 }

func (l *load) Drop() { l.count(func() { l.dropped++ }) }

func (l *load) Run(ctx context.Context, hurry time.Duration) Outcome {
	l.count(func() { l.running++; l.peak = max(l.peak, l.running) })
	defer l.count(func() { l.running--; l.done++ })
	takes, outcome := l.takes, l.outcome
	if hurry > 0 && hurry < takes {
		takes, outcome = hurry, Outcome{Signal: Silent}
		l.count(func() { l.timedOut++ })
	}
	select {
	case <-time.After(takes):
	case <-ctx.Done():
	}
	return outcome
}

func (l *load) count(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

func (l *load) expectDone(t *testing.T, after time.Duration, want int) {
	t.Helper()
	time.Sleep(after)
	synctest.Wait()
	l.count(func() {
		if l.done != want {
			t.Fatalf("%d tasks are done, want %d", l.done, want)
		}
	})
}

func withPool(t *testing.T, test func(t *testing.T, p *Pool)) {
	synctest.Test(t, func(t *testing.T) {
		p := New(Limits{Running: 400, Rate: 10_000, TargetInitial: 8, TargetMax: 128, MinHurry: time.Second, Room: func() int { return 100 }})
		go p.Run(t.Context())
		synctest.Wait()
		test(t, p)
	})
}

// add queues n tasks of one account, spread over some targets from first on.
func add(p *Pool, l *load, n int, first, targets, account uint64) {
	for i := range uint64(n) {
		p.Add(l, first+i%targets, account)
	}
}

func TestTargetEarnsItsBound(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		l := answering()
		add(p, l, 5000, 0, 1, 0)
		l.expectDone(t, roundTrip, 8)
		l.expectDone(t, 45*roundTrip, 5000)
		if l.peak != 128 {
			t.Errorf("%d were in flight at once", l.peak)
		}
	})
}

func TestSilentTargetDelaysNoOther(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		bad, good := silent(), answering()
		add(p, bad, 100_000, 0, 1, 0)
		add(p, good, 50, 1, 50, 0)
		good.expectDone(t, roundTrip, 50)
		bad.count(func() {
			if bad.peak != 8 {
				t.Errorf("%d were in flight to the silent target", bad.peak)
			}
		})
		// Its first tasks have their full time, and those that queued are hurried.
		bad.expectDone(t, timeout+10*time.Second, 8+10*8)
	})
}

func TestAccountsTakeTurns(t *testing.T) {
	for name, targets := range map[string]uint64{"in the pool": 100_000, "at one target": 1} {
		t.Run(name, func(t *testing.T) {
			withPool(t, func(t *testing.T, p *Pool) {
				flood, small := answering(), answering()
				add(p, flood, 100_000, 0, targets, 1)
				add(p, small, 4, 0, 1, 2)
				small.expectDone(t, 3*roundTrip, 4)
			})
		})
	}
}

// TestSilenceCostsLittle offers silent tasks that would fill the pool fifteen
// times over if each had its full time, on the same hosts as good ones.
func TestSilenceCostsLittle(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		bad, good := silent(), answering()
		for i := range uint64(12_000) {
			add(p, bad, 1, i%5, 1, 0)
			add(p, good, 4, i%5, 1, 0)
			time.Sleep(5 * time.Millisecond)
		}
		good.expectDone(t, roundTrip, 48_000)
		if good.timedOut > 0 {
			t.Errorf("%d good tasks were hurried too much", good.timedOut)
		}
	})
}

func TestSlowTargetIsNotHurried(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		slow := answering()
		slow.takes = 10 * time.Second
		add(p, slow, 500, 0, 1, 0)
		slow.expectDone(t, 10*slow.takes, 500)
		if slow.timedOut > 0 {
			t.Errorf("%d timed out", slow.timedOut)
		}
	})
}

func TestThrottlingPausesOnlyItsTarget(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		refused, good := answering(), answering()
		refused.outcome = Outcome{Signal: Throttled, Pause: time.Minute}
		add(p, refused, throttleStreak, 0, 1, 0)
		refused.expectDone(t, roundTrip, throttleStreak)
		add(p, good, 1, 0, 1, 0)
		add(p, good, 1, 1, 1, 0)
		good.expectDone(t, time.Minute-time.Millisecond, 1)
		good.expectDone(t, 2*roundTrip, 2)
	})
}

func TestOneThrottlingTenantPausesNobody(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		refused, good := answering(), answering()
		refused.outcome = Outcome{Signal: Throttled, Pause: time.Hour}
		for range 1000 {
			add(p, refused, 1, 0, 1, 0)
			add(p, good, 4, 0, 1, 0)
			time.Sleep(roundTrip / 4)
		}
		good.expectDone(t, roundTrip, 4000)
	})
}

func TestPriorities(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		spare, unwanted, urgent := answering(), answering(), answering()
		p.Hold(time.Second)
		add(p, spare, 400, 0, 400, 0)
		add(p, unwanted, 400, 400, 400, 0)
		add(p, urgent, 400, 800, 400, 0)
		spare.priority.Store(int32(Spare))
		unwanted.priority.Store(int32(Unwanted))
		urgent.expectDone(t, time.Second, 0)
		urgent.expectDone(t, 3*roundTrip/2, 400)
		spare.expectDone(t, 0, 0)
		spare.expectDone(t, roundTrip, 400)
		if unwanted.done != 0 || unwanted.dropped != 400 {
			t.Errorf("of the unwanted, %d ran and %d were dropped", unwanted.done, unwanted.dropped)
		}
	})
}

func TestBusyCPUSlowsStarts(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		var room atomic.Int64
		p.update(func() { p.limits.Room = func() int { return int(room.Load()) } })
		l := &load{}
		add(p, l, 12_000, 0, 12_000, 0)
		l.expectDone(t, time.Second, 1+(10_000+burst)/slowdown)
		room.Store(100)
		l.expectDone(t, time.Second, 12_000)
	})
}

func TestIdleTargetsAreForgotten(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		l := answering()
		add(p, l, 5000, 0, 50, 0)
		l.expectDone(t, 2*forgetAfter, 5000)
		p.update(func() {
			if len(p.gates) > 0 {
				t.Errorf("%d gates remain", len(p.gates))
			}
		})
	})
}

// later is a load in the next cohort.
type later struct{ *load }

func (later) Cohort() uint32 { return 1 }

func TestPromotedTaskIsSeenBehindEarlierSpareOnes(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		spare, promoted, flood := answering(), answering(), answering()
		spare.priority.Store(int32(Spare))
		promoted.priority.Store(int32(Spare))
		p.Hold(roundTrip)
		add(p, spare, 1000, 0, 1000, 0)
		p.Add(later{promoted}, 0, 0)
		for target := range uint64(40_000) {
			p.Add(later{flood}, target, 1)
		}
		promoted.expectDone(t, time.Second, 0)
		promoted.priority.Store(int32(Urgent))
		promoted.expectDone(t, 3*roundTrip, 1)
	})
}

func TestQueuesAtTargetsYieldToMorePressingTasks(t *testing.T) {
	for _, backlog := range []string{"spare", "later"} {
		t.Run(backlog, func(t *testing.T) {
			withPool(t, func(t *testing.T, p *Pool) {
				queued, pressing := answering(), answering()
				var task Task = later{queued}
				if backlog == "spare" {
					task = queued
					queued.priority.Store(int32(Spare))
				}
				for i := range uint64(40_000) {
					p.Add(task, i%4, 0) // four targets can fill the pool
				}
				time.Sleep(time.Second)
				add(p, pressing, 200, 0, 200, 0)
				pressing.expectDone(t, 3*roundTrip, 200)
			})
		})
	}
}
