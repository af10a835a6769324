package schedule

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	burst     = 64 // starts that may come at once; a resolver's socket must hold their queries
	maxCredit = 8  // starts between two calls of Room
	slowdown  = 5  // of Rate while there is no room: a busy process must not starve its tasks
	tick      = 50 * time.Millisecond
)

// A Pool runs tasks within its Limits. It is safe for concurrent use.
type Pool struct {
	limits  Limits
	workers sync.WaitGroup
	crowded atomic.Bool // some gate has a limit

	mu       sync.Mutex
	ctx      context.Context // nil unless Run is running
	arrivals queue
	gates    map[uint64]*gate
	ready    []*gate // those with room and a queue, which take turns
	watched  []*gate // those that have had a queue or a refusal, and are measured
	running  int
	idle     []*worker
	young    []start // oldest first: the turns that may yet linger
	turns    uint64  // so far
	tenure   tenure
	caughtUp bool // since the last call of Behind

	paced     time.Time // when the starts so far would have ended, at Rate
	credit    int       // starts left from the last call of Room
	heldUntil time.Time
	alarm     *time.Timer // calls update
	alarmAt   time.Time
}

// A start names one turn of a worker.
type start struct {
	worker *worker
	turn   uint64
	at     time.Time
}

// New returns a pool that queues tasks until Run is called.
func New(limits Limits) *Pool {
	return &Pool{limits: limits, gates: make(map[uint64]*gate), paced: time.Now(), tenure: tenure{timeout: limits.Timeout}}
}

// Run works until ctx ends, then waits for the tasks in flight.
func (p *Pool) Run(ctx context.Context) {
	p.update(func() { p.ctx = ctx })
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
			p.update(p.tick)
		case <-ctx.Done():
		}
	}
	p.update(p.stop)
	p.workers.Wait()
}

// Add queues a task.
func (p *Pool) Add(task Task, t Ticket) {
	it := &item{task: task, target: t.Target, cohort: t.Cohort, account: uint16(t.Account % accountBuckets), weight: t.Weight, live: t.Live}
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
	for p.hasWork() {
		now := time.Now()
		if !p.mayStart(now) {
			return
		}
		it, g := p.next()
		if it == nil {
			return
		}
		p.start(it, g, now)
	}
}

func (p *Pool) hasWork() bool {
	work := len(p.ready) > 0 || !p.arrivals.empty()
	p.caughtUp = p.caughtUp || !work
	return work
}

// mayStart sets the alarm if only time stands in the way.
func (p *Pool) mayStart(now time.Time) bool {
	if p.ctx == nil || p.running >= p.limits.Slots {
		return false
	}
	p.caughtUp = p.caughtUp || now.Before(p.heldUntil) // a hold says nothing of what the pool can do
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
	liveOnly := p.running >= p.limits.Slots-p.limits.Reserved
	for p.hasWork() {
		arrival := p.arrivals.choose()
		if liveOnly && (arrival == noRank || !p.arrivals.peek().live) {
			return nil, nil
		}
		if g := p.nextGate(); g != nil {
			switch waiting := g.waiting.choose(); {
			case waiting == noRank, waiting.spare() && g.throttle.pushed:
				// Other operators' urgent tasks need what such a target will take.
			case waiting <= arrival && !liveOnly:
				return g.waiting.pop(), g
			default:
				p.enlist(g)
			}
		}
		if arrival == noRank {
			continue
		}
		it := p.arrivals.pop()
		g := p.gate(it.target)
		if p.isOpen(g) && (g.waiting.empty() && !g.throttle.pushed || it.live) {
			return it, g
		}
		g.waiting.push(it)
		p.watch(g)
		p.enlist(g)
	}
	return nil, nil
}

func (p *Pool) start(it *item, g *gate, now time.Time) {
	if p.paced.Before(now) {
		p.paced = now
	}
	p.paced = p.paced.Add(p.gap())
	p.running++
	p.turns++
	g.enter()
	p.enlist(g)
	w := p.worker()
	w.turn, w.gate, w.started, w.lingering, w.epoch = p.turns, g, now, false, p.tenure.begin(now)
	p.young = append(p.young, start{w, w.turn, now})
	w.tasks <- it.task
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

// finish ends a worker's turn.
func (p *Pool) finish(w *worker, signal Signal, now time.Time) {
	g := w.gate
	w.turn, w.gate = 0, nil
	p.running--
	if signal != GaveUp {
		p.tenure.end(w.epoch, now.Sub(w.started))
	}
	g.leave(signal, now.Sub(w.started), w.lingering, &p.limits)
	switch {
	case signal == Throttled:
		p.watch(g)
	case g.running == 0 && !g.watched:
		delete(p.gates, g.target) // there is nothing to remember
	}
	p.enlist(g)
}

// tick does what depends on time alone.
func (p *Pool) tick() {
	now := time.Now()
	for ; len(p.young) > 0 && now.Sub(p.young[0].at) >= p.limits.Linger; p.young = p.young[1:] {
		if w := p.young[0].worker; w.turn == p.young[0].turn {
			w.lingering = true
			w.gate.linger(&p.limits)
		}
	}
	p.reviewGates(now)
}
