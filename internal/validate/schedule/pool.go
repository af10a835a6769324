package schedule

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

const (
	tick = 50 * time.Millisecond
	// sweepPause is how long an unwanted task may keep its memory behind others that wait.
	sweepPause = 3 * time.Second
)

// A Pool gives tasks their turns, within its Limits. It is safe for concurrent use.
type Pool struct {
	limits  Limits
	wake    signal
	crowded atomic.Bool // some gate has a limit

	mu        sync.Mutex
	size      Size
	arrivals  triage
	gates     map[uint64]*gate
	ready     []*gate // those with room and a queue, which take turns
	watched   []*gate // those that have had a queue or a refusal, and are measured
	running   int     // turns that have not ended
	ahead     int     // those of them that have not begun
	lingering int     // as in State
	aside     int     // likewise
	young     []*Turn // oldest first: those that may yet linger

	arrivalNext bool // and not a task at a gate
	swept       time.Time
}

// A Turn is a task's time in a slot. The task must begin it, and then end it.
type Turn struct {
	pool      *Pool
	task      Task
	gate      *gate // nil once it has ended
	began     time.Time
	lingering bool
}

// New returns a pool that queues tasks until it has a size, and Run is called.
func New(limits Limits) *Pool {
	return &Pool{limits: limits, wake: newSignal(), gates: make(map[uint64]*gate)}
}

// Run starts tasks until ctx ends.
func (p *Pool) Run(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var (
		turns  []*Turn
		ticked time.Time
	)
	for p.wake.wait(ctx, ticker.C) {
		p.mu.Lock()
		now := time.Now()
		if now.Sub(ticked) >= tick/2 {
			p.tick(now)
			ticked = now
		}
		for turns = turns[:0]; p.mayStart(); {
			if it, g := p.next(); it != nil {
				turns = append(turns, p.enter(it, g))
			}
		}
		p.mu.Unlock()
		startAll(turns)
	}
}

// startAll shares a backlog of turns among the cores. A start takes microseconds, and one
// goroutine's worth would be the limit of an operator with several workers.
func startAll(turns []*Turn) {
	const least = 128
	start := func(turns []*Turn) {
		for _, t := range turns {
			task := t.task
			t.task = nil
			task.Start(t)
		}
	}
	var others sync.WaitGroup
	for share := max(least, len(turns)/pace.Cores()); len(turns) >= 2*share; turns = turns[:len(turns)-share] {
		last := turns[len(turns)-share:]
		others.Go(func() { start(last) })
	}
	start(turns)
	others.Wait()
}

// Add queues a task.
func (p *Pool) Add(task Task, t Ticket) {
	it := &item{task: task, target: t.Target, group: t.Group, account: uint16(t.Account % accountBuckets), weight: t.Weight, again: t.Again, ahead: t.Ahead}
	p.update(func() { p.arrivals.push(it) })
}

// Resize says how much can be done at once. Turns beyond a smaller size run on.
func (p *Pool) Resize(s Size) { p.update(func() { p.size = s }) }

// State is what a pool is doing.
type State struct {
	Slots, Running int
	Waiting        int // the weight of the tasks that have yet to be given a turn, or sent to their target's queue
	Lingering      int // those running whose targets have been silent for the time of Limits.Linger
	Aside          int // the weight of those that wait for their first turn at a target that throttles
	// Tasks are waiting for a slot; for those ahead of them to begin; for their targets.
	Full, Behind, Crowded bool
}

// State returns what the pool is doing.
func (p *Pool) State() State {
	p.mu.Lock()
	defer p.mu.Unlock()
	work := p.hasWork()
	return State{p.size.Slots, p.running, p.arrivals.weight(), p.lingering, p.aside, work && p.running >= p.size.Slots, work && p.running < p.size.Slots, p.Crowded()}
}

// update makes a change under the lock, and has Run start whatever it has made possible.
func (p *Pool) update(change func()) {
	p.mu.Lock()
	change()
	may := p.mayStart()
	p.mu.Unlock()
	if may {
		p.wake.raise()
	}
}

func (p *Pool) hasWork() bool { return len(p.ready) > 0 || !p.arrivals.empty() }

func (p *Pool) mayStart() bool {
	return p.hasWork() && p.running < p.size.Slots && p.ahead < p.size.Ahead
}

// next returns a task whose gate has room, or nil. Those at gates alternate with
// arrivals, so that no backlog at a few targets keeps the rest from their turns.
func (p *Pool) next() (*item, *gate) {
	for p.hasWork() {
		arrival := p.arrivals.choose()
		if g := p.nextGate(); g != nil {
			switch waiting := g.waiting.choose(); {
			case waiting == none, waiting == Spare && g.throttle.pushed:
				// Other operators' urgent tasks need what such a target will take.
			case waiting < arrival, waiting == arrival && !p.arrivalNext:
				p.arrivalNext = true
				return g.waiting.pop(), g
			default:
				p.enlist(g)
			}
		}
		if arrival == none {
			continue
		}
		it := p.arrivals.pop()
		g := p.gate(it.target)
		if p.isOpen(g) && g.waiting.empty() && !g.throttle.pushed {
			p.arrivalNext = false
			return it, g
		}
		g.waiting.push(it)
		p.watch(g)
		p.enlist(g)
	}
	return nil, nil
}

func (p *Pool) enter(it *item, g *gate) *Turn {
	p.running++
	p.ahead++
	g.enter()
	p.enlist(g)
	return &Turn{pool: p, task: it.task, gate: g}
}

// Begin says that the exchange with the target is under way.
func (t *Turn) Begin() {
	p := t.pool
	p.update(func() {
		p.ahead--
		t.began, p.young = time.Now(), append(p.young, t)
	})
}

// End gives up the slot.
func (t *Turn) End(signal Signal) {
	p, g := t.pool, t.gate
	p.update(func() {
		t.gate = nil
		if p.running--; t.lingering {
			p.lingering--
		}
		signal = p.interpret(g, signal)
		g.leave(signal, time.Since(t.began), t.lingering, &p.limits)
		switch {
		case signal == Throttled:
			p.watch(g)
		case g.running == 0 && !g.watched:
			delete(p.gates, g.target) // there is nothing to remember
		}
		p.enlist(g)
	})
}

// tick does what depends on time alone.
func (p *Pool) tick(now time.Time) {
	for ; len(p.young) > 0 && now.Sub(p.young[0].began) >= p.limits.Linger; p.young = p.young[1:] {
		if t := p.young[0]; t.gate != nil {
			t.lingering = true
			p.lingering++
			t.gate.linger(&p.limits)
			p.enlist(t.gate)
		}
	}
	if now.Sub(p.swept) >= sweepPause {
		p.swept = now
		p.arrivals.sweep()
		for _, g := range p.watched {
			g.waiting.sweep()
		}
	}
	p.reviewGates(now)
}
