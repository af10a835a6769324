package schedule

import (
	"math"
	"time"
)

// Behind reports whether tasks have been waiting for the pool itself, and
// not for their targets, ever since the last call. If so, what the pool started
// meanwhile is all that it can.
func (p *Pool) Behind() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	behind := !p.caughtUp
	p.caughtUp = false
	return behind
}

// Sustains returns how many tasks a second the slots are enough for, if tasks go
// on taking as long as they have. It falls as soon as many meet silence, well
// before the slots are full.
func (p *Pool) Sustains() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if 2*p.running < p.limits.Slots { // a full pool starts nothing, and must not forget why
		p.tenure.advance(time.Now())
	}
	tasks, held := p.tenure.total()
	if held <= time.Duration(p.limits.Slots)*p.limits.Timeout/32 {
		return math.Inf(1) // a few stragglers in an idle pool say nothing of what will come
	}
	return float64(p.limits.Slots-p.limits.Reserved) * float64(tasks) / held.Seconds()
}

// Queued returns the weight of the urgent tasks that wait for the pool itself.
func (p *Pool) Queued() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.arrivals.weight()
}

// Crowded reports whether some target throttles, or has more tasks than it takes.
// If none does, every claim is granted.
func (p *Pool) Crowded() bool { return p.crowded.Load() }

// Claim asks for room at a target, for tasks that are yet to be added. It is
// granted if the target will get through its queue, and through the earlier
// claims, within the given time. Otherwise Claim returns how long to wait.
func (p *Pool) Claim(target uint64, weight int, within time.Duration) (wait time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := p.gates[target]
	if g == nil || g.limit == 0 {
		return 0
	}
	ahead := time.Duration(max(g.claimed, float64(g.waiting.weight())) / g.limit * float64(time.Second))
	if ahead > within {
		return ahead - within/2
	}
	g.claimed += float64(weight)
	return 0
}

// A tenure is the time for which recent tasks hold their slots. A task counts
// as taking the whole time-out until it has ended.
type tenure struct {
	timeout time.Duration
	epoch   uint64
	began   time.Time // the epoch, which lasts half a time-out
	recent  [2]struct {
		tasks int
		time  time.Duration
	}
}

// begin counts a task, and returns its epoch.
func (t *tenure) begin(now time.Time) uint64 {
	t.advance(now)
	e := &t.recent[t.epoch%2]
	e.tasks++
	e.time += t.timeout
	return t.epoch
}

func (t *tenure) end(epoch uint64, took time.Duration) {
	if epoch+1 >= t.epoch {
		t.recent[epoch%2].time -= t.timeout - took
	}
}

func (t *tenure) advance(now time.Time) {
	if now.Sub(t.began) >= t.timeout/2 {
		t.epoch, t.began = t.epoch+1, now
		e := &t.recent[t.epoch%2]
		e.tasks, e.time = 0, 0
	}
}

func (t *tenure) total() (tasks int, held time.Duration) {
	return t.recent[0].tasks + t.recent[1].tasks, t.recent[0].time + t.recent[1].time
}
