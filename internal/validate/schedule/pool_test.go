package schedule

import (
	"context"
	"runtime"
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
	memory    = 2 * time.Minute
)

// A load is a group of like tasks, and what became of them.
type load struct {
	takes    time.Duration
	signal   Signal
	group    uint8
	priority atomic.Int32

	mu                           sync.Mutex
	running, peak, done, dropped int
}

func answering() *load { return &load{takes: roundTrip, signal: Answered} }

func silent() *load { return &load{takes: timeout} }

func (l *load) Priority() Priority { return Priority(l.priority.Load()) }

func (l *load) Drop() { l.count(func() { l.dropped++ }) }

func (l *load) Start(t *Turn) { take(t, l.Run) }

// take begins a turn at once.
func take(t *Turn, run func(context.Context) Signal) {
	go func() {
		t.Begin()
		t.End(run(context.Background()))
	}()
}

func (l *load) Run(ctx context.Context) Signal {
	l.count(func() { l.running++; l.peak = max(l.peak, l.running) })
	defer l.count(func() { l.running--; l.done++ })
	select {
	case <-time.After(l.takes):
	case <-ctx.Done():
	}
	return l.signal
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
	withLimits(t, Limits{Window: 8, TargetSlots: 128, Linger: 2 * time.Second, Memory: memory}, test)
}

func withLimits(t *testing.T, limits Limits, test func(t *testing.T, p *Pool)) {
	// On fake time, timers that fire on two threads at once crash the race detector (go.dev/issue/78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		p := New(limits)
		p.Resize(Size{Slots: 400, Ahead: 16})
		ctx, stop := context.WithCancel(t.Context())
		go p.Run(ctx)
		test(t, p)
		stop()
		time.Sleep(2 * timeout) // for the turns in flight
	})
}

// add queues n tasks of one account, spread over some targets from first on.
func add(p *Pool, l *load, n int, first, targets, account uint64) {
	for i := range uint64(n) {
		p.Add(l, Ticket{Target: first + i%targets, Account: account, Group: l.group, Weight: 1})
	}
}

// hold has a pool start nothing for a time.
func hold(p *Pool, d time.Duration) {
	size := p.size
	p.Resize(Size{})
	time.AfterFunc(d, func() { p.Resize(size) })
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

func TestSilentTenantsDoNotCloseTheirHost(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		bad, good := silent(), answering()
		for range 600 {
			add(p, bad, 1, 0, 1, 0)
			add(p, good, 9, 0, 1, 0)
			time.Sleep(3 * roundTrip)
		}
		good.expectDone(t, roundTrip, 600*9)
	})
}

func TestSlowTargetEarnsItsBoundToo(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		slow := answering()
		slow.takes = 10 * time.Second
		add(p, slow, 500, 0, 1, 0)
		slow.expectDone(t, 7*slow.takes, 500)
	})
}

// A queueing load is for a server that answers one task at a time, a millisecond each.
type queueing struct {
	*load
	free *time.Time
}

func (q queueing) Start(t *Turn) { take(t, q.Run) }

func (q queueing) Run(context.Context) Signal {
	var wait time.Duration
	q.count(func() {
		q.running++
		q.peak = max(q.peak, q.running)
		wait = max(0, time.Until(*q.free)) + time.Millisecond
		*q.free = time.Now().Add(wait)
	})
	time.Sleep(wait)
	q.count(func() { q.running--; q.done++ })
	return Answered
}

func TestWindowStopsGrowingWhenAnswersSlowDown(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		p.update(func() { p.limits.TargetSlots = 400 })
		q := queueing{answering(), new(time.Time)}
		for range 10_000 {
			p.Add(q, Ticket{})
		}
		q.expectDone(t, 10*time.Second, 10_000)
		if q.peak > 150 {
			t.Errorf("%d were in flight at once", q.peak)
		}
	})
}

func TestAnotherGroupGetsTheNextSlotsOfAFullPool(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		bad, pressing := silent(), answering()
		bad.group = 1
		add(p, bad, 10_000, 0, 10_000, 0)
		time.Sleep(time.Second)
		add(p, pressing, 20, 0, 20, 0)
		if s := p.State(); s.Running != 400 || !s.Full {
			t.Errorf("got %+v", s)
		}
		pressing.expectDone(t, timeout, 20)
	})
}

func TestPriorities(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		spare, unwanted, urgent := answering(), answering(), answering()
		hold(p, time.Second)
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

// A queued load does not begin its turns.
type queued struct {
	*load
	turns chan *Turn
}

func (q queued) Start(t *Turn) { q.turns <- t }

func TestPoolKeepsOnlyAFewAhead(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		q := queued{answering(), make(chan *Turn, 100)}
		for i := range uint64(100) {
			p.Add(q, Ticket{Target: i})
		}
		for range 3 {
			if time.Sleep(time.Second); len(q.turns) != 16 || !p.State().Behind {
				t.Fatalf("%d are ahead, and %+v", len(q.turns), p.State())
			}
			(<-q.turns).Begin()
		}
	})
}

func TestIdleTargetsAreForgotten(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		l := answering()
		add(p, l, 5000, 0, 50, 0)
		l.expectDone(t, time.Minute, 5000)
		p.update(func() {
			if len(p.gates) > 0 {
				t.Errorf("%d gates remain", len(p.gates))
			}
		})
	})
}

func TestPromotedTaskIsSeenBehindEarlierSpareOnes(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		spare, promoted, flood := answering(), answering(), answering()
		spare.priority.Store(int32(Spare))
		promoted.priority.Store(int32(Spare))
		hold(p, roundTrip)
		add(p, spare, 1000, 0, 1000, 0)
		add(p, promoted, 1, 0, 1, 0)
		add(p, flood, 40_000, 0, 40_000, 1)
		promoted.expectDone(t, time.Second, 0)
		promoted.priority.Store(int32(Urgent))
		promoted.expectDone(t, 3*roundTrip, 1)
	})
}

func TestQueuesAtTargetsLeaveTurnsToArrivals(t *testing.T) {
	for _, backlog := range []string{"spare", "urgent"} {
		t.Run(backlog, func(t *testing.T) {
			withPool(t, func(t *testing.T, p *Pool) {
				queued, pressing := answering(), answering()
				if backlog == "spare" {
					queued.priority.Store(int32(Spare))
				} else {
					queued.group = 1
				}
				add(p, queued, 40_000, 0, 4, 0) // four targets can fill the pool
				time.Sleep(time.Second)
				add(p, pressing, 200, 0, 200, 0)
				pressing.expectDone(t, 3*roundTrip, 200)
			})
		})
	}
}

// Their owners are no longer charged for them.
func TestUnwantedTasksLeaveFromBehindThoseThatWait(t *testing.T) {
	for where, targets := range map[string]uint64{"at a target": 1, "among the arrivals": 1000} {
		withPool(t, func(t *testing.T, p *Pool) {
			wanted, unwanted := silent(), silent()
			add(p, wanted, 1000, 0, targets, 0)
			add(p, unwanted, 1000, 0, targets, 0)
			add(p, wanted, 10, 0, targets, 0)
			time.Sleep(time.Second)
			unwanted.priority.Store(int32(Unwanted))
			wanted.expectDone(t, 5*time.Second, 0)
			if unwanted.count(func() {}); unwanted.dropped != 1000 {
				t.Errorf("%s, %d of 1000 have left", where, unwanted.dropped)
			}
			if wanted.expectDone(t, time.Hour, 1010); p.State().Waiting != 0 {
				t.Errorf("%s, %d are still counted", where, p.State().Waiting)
			}
		})
	}
}
