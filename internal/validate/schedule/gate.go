package schedule

import "time"

// throttleStreak is how many refusals in a row show that a whole target is
// throttling, and not one of its tenants.
const throttleStreak = 8

// A gate bounds the tasks in flight to one target. Like a TCP window, the bound
// doubles each round trip while the target keeps up, and creeps once it has pushed back.
type gate struct {
	busy    int
	bound   float64
	waiting queue
	listed  bool // among the pool's ready gates

	cautious bool
	refusals int // in a row
	paused   bool
	latency  time.Duration // of the slower recent answers
	lastUsed time.Time
}

func (g *gate) open() bool { return !g.paused && g.busy < int(g.bound) }

func (g *gate) idle() bool { return g.busy == 0 && !g.paused && g.waiting.empty() }

// answered widens the gate, if it is in use.
func (g *gate) answered(took time.Duration, limit int) {
	g.refusals = 0
	g.latency = max(took, g.latency-g.latency/32)
	if float64(2*g.busy) < g.bound {
		return
	}
	step := 1.0
	if g.cautious {
		step = 1 / g.bound
	}
	g.bound = min(g.bound+step, float64(limit))
}

// silent takes back growth, but no more: on a shared host silence is mostly one
// tenant's, and its neighbours must not pay for it.
func (g *gate) silent(initial int) {
	if g.bound >= float64(initial+1) {
		g.bound--
	}
}

// throttled narrows the gate, and reports whether it must also pause. The floor
// bounds what one tenant's refusals can cost the others.
func (g *gate) throttled(initial int) (pause bool) {
	if g.paused {
		return false // these set out before the pause
	}
	floor := float64(max(1, initial/4))
	g.bound = max(floor, g.bound-2)
	if g.refusals++; g.refusals < throttleStreak {
		return false
	}
	g.bound, g.cautious, g.paused = max(floor, g.bound/2), true, true
	return true
}
