// Package schedule runs tasks that wait on other people's machines, so that no
// busy, silent or throttling target, and no account, holds up the rest.
//
// A waiting task costs one list node and no goroutine. Accounts take turns for
// the pool's slots. A task whose target is at its bound steps aside into that
// target's own queue, where accounts take turns again.
package schedule

import (
	"context"
	"sync"
	"time"
)

// A Priority says how much a task is wanted.
type Priority int

// The priorities, highest first.
const (
	Urgent   Priority = iota
	Spare             // runs only when nothing urgent could
	Unwanted          // dropped
)

// A Task is one exchange with one target.
type Task interface {
	// Priority is asked whenever the task reaches the head of a queue. Like
	// Drop, it is called under the pool's lock and must not call the pool.
	Priority() Priority
	// Cohort is asked when the task is added. An earlier cohort goes first, and
	// accounts take turns within one.
	Cohort() uint32
	// Drop tells an unwanted task that it has left the pool.
	Drop()
	// Run does the work. If hurry is not zero, others are waiting for the slot,
	// and the task should give up after that long.
	Run(ctx context.Context, hurry time.Duration) Outcome
}

// An Outcome is what a task learned about its target's capacity.
type Outcome struct {
	Signal Signal
	Pause  time.Duration // how long a throttling target asked to be left alone
}

// A Signal is how a target responded.
type Signal int

// The signals.
const (
	NoSignal Signal = iota
	Answered
	Silent
	Throttled
)

// Limits size a pool.
type Limits struct {
	Running       int           // tasks in flight
	Rate          int           // starts a second
	TargetInitial int           // tasks in flight to a target that has not earned more
	TargetMax     int           // and to one that has
	MinHurry      time.Duration // the least time that a task is given
	// Room says how many more tasks the CPU can take just now. It is called under the pool's lock.
	Room func() int
	// Pace, if set, lowers Rate to what the tasks' shared helper can take just now. It is called likewise.
	Pace func() int
}

const (
	burst       = 64               // starts that may come at once; a resolver's socket must hold their queries
	maxCredit   = 8                // starts between two calls of Room
	slowdown    = 5                // of Rate while there is no room: a busy process must not starve its tasks
	forgetAfter = 30 * time.Second // an idle target's bound is stale by then
)

// A Pool runs tasks within its Limits. It is safe for concurrent use.
type Pool struct {
	limits  Limits
	workers sync.WaitGroup

	mu        sync.Mutex
	ctx       context.Context // nil unless Run is running
	arrivals  queue
	ready     []*gate // those with room and a queue, which take turns
	gates     map[uint64]*gate
	running   int
	idle      []worker
	latency   time.Duration // moving average over all answers
	paced     time.Time     // when the starts so far would have ended, at Rate
	credit    int           // starts left from the last call of Room
	heldUntil time.Time
	alarm     *time.Timer // calls dispatch
	alarmAt   time.Time
}

// New returns a pool that queues tasks until Run is called.
func New(limits Limits) *Pool {
	return &Pool{limits: limits, gates: make(map[uint64]*gate), paced: time.Now()}
}

// Run works until ctx ends, then waits for the tasks in flight.
func (p *Pool) Run(ctx context.Context) {
	p.update(func() { p.ctx = ctx })
	sweep := time.NewTicker(forgetAfter)
	defer sweep.Stop()
	for ctx.Err() == nil {
		select {
		case <-sweep.C:
			p.update(p.forgetIdleGates)
		case <-ctx.Done():
		}
	}
	p.update(p.stop)
	p.workers.Wait()
}

// Add queues a task. Target and account are hashes that outsiders cannot predict.
func (p *Pool) Add(task Task, target, account uint64) {
	it := &item{task: task, target: target, cohort: task.Cohort(), account: uint16(account % accountBuckets)}
	p.update(func() { p.arrivals.push(it) })
}

// Hold starts nothing for d. It replaces the last hold, so zero ends one.
func (p *Pool) Hold(d time.Duration) {
	p.update(func() { p.heldUntil = time.Now().Add(d) })
}

// Running returns the number of tasks in flight.
func (p *Pool) Running() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.running
}

// update makes a change under the lock, and starts whatever it has made possible.
func (p *Pool) update(change func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change()
	for p.mayStart() {
		it, g := p.next()
		if it == nil {
			return
		}
		p.start(it, g)
	}
}

// mayStart sets the alarm if only time stands in the way.
func (p *Pool) mayStart() bool {
	if p.ctx == nil || p.running >= p.limits.Running || len(p.ready) == 0 && p.arrivals.empty() {
		return false
	}
	now := time.Now()
	wait := max(p.heldUntil.Sub(now), p.paced.Sub(now)-burst*time.Second/time.Duration(p.limits.Rate))
	if wait <= 0 {
		return true
	}
	if at := now.Add(wait); p.alarmAt.IsZero() || at.Before(p.alarmAt) {
		if p.alarm != nil {
			p.alarm.Stop()
		}
		p.alarmAt = at
		p.alarm = time.AfterFunc(wait, func() { p.update(func() { p.alarmAt = time.Time{} }) })
	}
	return false
}

// next returns a task whose gate has room, or nil. Those at a gate have had their
// turn, so they go before arrivals, but not before more pressing ones.
func (p *Pool) next() (*item, *gate) {
	for len(p.ready) > 0 || !p.arrivals.empty() {
		arrival := p.arrivals.choose()
		if g := p.nextGate(); g != nil {
			if waiting := g.waiting.choose(); waiting != noRank && waiting <= arrival {
				return g.waiting.pop(), g
			}
			p.enlist(g)
		}
		if arrival == noRank {
			continue
		}
		it := p.arrivals.pop()
		g := p.gates[it.target]
		if g == nil {
			g = &gate{bound: float64(p.limits.TargetInitial)}
			p.gates[it.target] = g
		}
		if g.open() && g.waiting.empty() {
			return it, g
		}
		g.waiting.push(it)
	}
	return nil, nil
}

// enlist gives a gate a turn, if it has room and a queue.
func (p *Pool) enlist(g *gate) {
	if !g.listed && g.open() && !g.waiting.empty() {
		g.listed, p.ready = true, append(p.ready, g)
	}
}

// nextGate takes the turn of the first ready gate that has not closed meanwhile.
func (p *Pool) nextGate() *gate {
	for len(p.ready) > 0 {
		g := p.ready[0]
		g.listed, p.ready = false, p.ready[1:]
		if g.open() {
			return g
		}
	}
	return nil
}

func (p *Pool) start(it *item, g *gate) {
	started := time.Now()
	if p.paced.Before(started) {
		p.paced = started
	}
	p.paced = p.paced.Add(p.gap())
	p.running++
	g.busy++
	p.enlist(g)
	p.worker() <- turn{it, g, p.hurry(g), started}
}

// gap is the time that one start takes from the pace.
func (p *Pool) gap() time.Duration {
	if p.credit <= 0 {
		p.credit = min(p.limits.Room(), maxCredit)
	}
	gap := time.Second / time.Duration(p.limits.Rate)
	if p.credit--; p.credit < 0 {
		gap *= slowdown
	}
	if p.limits.Pace != nil {
		gap = max(gap, time.Second/time.Duration(p.limits.Pace()))
	}
	return gap
}

// hurry makes silence cheap when slots are short: in a pool a quarter full,
// or at a target that has a queue.
func (p *Pool) hurry(g *gate) time.Duration {
	if 4*p.running <= p.limits.Running && g.waiting.empty() {
		return 0
	}
	return max(p.limits.MinHurry, 4*g.latency, 4*p.latency)
}

func (p *Pool) finish(target uint64, g *gate, outcome Outcome, took time.Duration) {
	switch outcome.Signal {
	case Answered:
		p.latency += (took - p.latency) / 256
		g.answered(took, p.limits.TargetMax)
	case Silent:
		g.silent(p.limits.TargetInitial)
	case Throttled:
		if g.throttled(p.limits.TargetInitial) {
			time.AfterFunc(outcome.Pause, func() { p.update(func() { p.resume(g) }) })
		}
	}
	p.running--
	g.busy--
	g.lastUsed = time.Now()
	p.enlist(g)
	if g.idle() && g.bound == float64(p.limits.TargetInitial) {
		delete(p.gates, target) // there is nothing to remember
	}
}

func (p *Pool) resume(g *gate) {
	g.paused = false
	p.enlist(g)
}

func (p *Pool) forgetIdleGates() {
	for target, g := range p.gates {
		if g.idle() && time.Since(g.lastUsed) >= forgetAfter {
			delete(p.gates, target)
		}
	}
}
