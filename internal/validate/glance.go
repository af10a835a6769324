package validate

import (
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
)

// Silent sites can take every socket for a whole time-out. A name that finds them taken keeps its place in the
// pool, and meanwhile gets a glance: a short visit on one of a few sockets that nobody can keep.
// If it is silent at that, it may get a longer one on as many more. Only a pass counts, so a slow site loses nothing by them.

const (
	// glanceShare of the sockets are for glances of each length. They come out of the patient tier's.
	glanceShare = 32
	// glancesPerHost is within any host's first window.
	glancesPerHost = 4
	// glanceQueue, for each socket, is as many as it can take in a time-out.
	glanceQueue = 30
)

// A glance is a visit that is waiting both in its pool and among the glances. The first to take it has its check.
type glance struct {
	sharedTask
	check *check
	host  uint64
	step  Step
	came  time.Time
	// hedges says that the check's own visit is under way, and so has had its host's turn.
	hedges bool
}

func (g *glance) Priority() schedule.Priority {
	if g.taken.Load() {
		return schedule.Unwanted
	}
	return g.check.order.priority()
}

// glances take the newest first, so that nobody who comes after a wave of silent sites waits for it.
type glances struct {
	length time.Duration
	longer *glances // or nil

	mu               sync.Mutex
	sockets, running int
	atHost           map[uint64]int
	waiting          []*glance
}

func newGlances(length time.Duration, longer *glances) *glances {
	return &glances{length: length, longer: longer, atHost: map[uint64]int{}}
}

func (all *glances) resize(sockets int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.sockets = sockets
}

// glanceAt returns what stands for a check in its pool.
func (v *Validator) glanceAt(c *check, host uint64) *glance {
	g := newGlance(c, host)
	v.queueGlance(v.glances, g)
	return g
}

func newGlance(c *check, host uint64) *glance {
	return &glance{sharedTask: sharedTask{task: c}, check: c, host: host, step: *c.step(), came: time.Now()}
}

func (v *Validator) queueGlance(all *glances, g *glance) {
	all.mu.Lock()
	all.waiting = append(all.waiting, g)
	all.waiting = all.waiting[max(len(all.waiting)-glanceQueue*all.sockets, 0):]
	all.mu.Unlock()
	v.takeGlance(all)
}

// takeGlance starts the next, if there is a socket for it.
func (v *Validator) takeGlance(all *glances) {
	g := all.next()
	for ; g != nil && !g.hedges && v.prompt.visits.Paces(g.host); g = all.next() { // It waits for its host's turn.
		all.end(g)
	}
	if g == nil {
		return
	}
	step := g.step
	step.Timeout = all.length
	v.crew.take(&step, whenDone(func(r *Result) {
		switch c := g.check; {
		case !r.Lost && r.Failure == nil && !g.taken.Swap(true):
			c.start()
			c.disband(r)
			c.finish(r)
		case r.Failure == nil:
		case r.Failure.Cause == challenge.Throttled:
			v.noteRefusal(r.Hops)
		case r.Failure.Cause == challenge.Silent && all.longer != nil && all.longer.isFreeFor(g):
			v.queueGlance(all.longer, g)
		}
		all.end(g)
		v.takeGlance(all)
	}))
}

// isFreeFor reports whether a name has only just come, and could start at once. The rest of a wave would keep these sockets from those after it.
func (all *glances) isFreeFor(g *glance) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.running+len(all.waiting) < all.sockets && time.Since(g.came) < all.length/2
}

func (all *glances) next() *glance {
	all.mu.Lock()
	defer all.mu.Unlock()
	for all.running < all.sockets && len(all.waiting) > 0 {
		last := len(all.waiting) - 1
		g := all.waiting[last]
		if all.waiting[last], all.waiting = nil, all.waiting[:last]; g.Priority() != schedule.Unwanted && all.atHost[g.host] < glancesPerHost {
			all.running++
			all.atHost[g.host]++
			return g
		}
	}
	return nil
}

func (all *glances) end(g *glance) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.running--
	if all.atHost[g.host]--; all.atHost[g.host] == 0 {
		delete(all.atHost, g.host)
	}
}
