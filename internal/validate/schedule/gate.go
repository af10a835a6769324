package schedule

import (
	"slices"
	"time"
)

// A gate stands before one target, and lets through what its window and its throttle allow.
type gate struct {
	target  uint64
	running int // tasks in flight
	working int // those of them that are not lingering
	window  window
	waiting triage
	listed  bool // among the pool's ready gates
	watched bool // likewise, its watched ones

	// A watched gate is measured in rounds.
	began, ticked  time.Time
	taken, refused int // tasks in this round
	throttle       throttle
	limitedUntil   time.Time // Unavailable counts as Throttled
	answeredAt     time.Time
	recoveredAt    time.Time
	markedUntil    time.Time
	limit          float64 // tasks a second that the target is good for; zero if it keeps up
	claimed        float64 // the weight of the claims that it would not have got through yet
}

func (p *Pool) gate(target uint64) *gate {
	g := p.gates[target]
	if g == nil {
		g = &gate{target: target, window: window{size: p.limits.Window}}
		p.gates[target] = g
	}
	return g
}

func (p *Pool) isOpen(g *gate) bool {
	return g.working < g.window.size && g.running < p.limits.TargetSlots && g.throttle.open()
}

// enlist gives a gate a turn, if it has room and a queue.
func (p *Pool) enlist(g *gate) {
	if !g.listed && !g.waiting.empty() && p.isOpen(g) {
		g.listed, p.ready = true, append(p.ready, g)
	}
}

// nextGate takes the turn of the first ready gate that has not closed meanwhile.
func (p *Pool) nextGate() *gate {
	for len(p.ready) > 0 {
		g := p.ready[0]
		g.listed, p.ready = false, p.ready[1:]
		if p.isOpen(g) {
			return g
		}
	}
	return nil
}

func (g *gate) enter() {
	g.running++
	g.working++
	g.throttle.spend()
}

func (g *gate) linger(limits *Limits) {
	g.working--
	g.taken++
	g.window.shrink(1, limits)
}

// recoveryLingers is for how long a Recovered task shows that its target has a limit.
const recoveryLingers = 8

// interpret returns the plain signal that one stands for at a gate.
func (p *Pool) interpret(g *gate, signal Signal) Signal {
	switch {
	case signal == Recovered:
		g.recoveredAt = time.Now()
		g.limitedUntil = g.recoveredAt.Add(recoveryLingers * p.limits.Linger)
		p.watch(g)
		return Answered
	case signal != Unavailable:
		return signal
	case time.Now().Before(g.limitedUntil):
		return Throttled
	}
	return NoSignal
}

func (g *gate) leave(signal Signal, took time.Duration, lingered bool, limits *Limits) {
	if signal == Answered {
		g.answeredAt = time.Now()
		g.window.answered(took, g.working, limits)
	} else if signal != Throttled && !lingered {
		g.window.shrink(failureCost, limits)
	}
	g.running--
	if signal == Throttled {
		g.refused++
	} else if !lingered {
		g.taken++
	}
	if !lingered {
		g.working--
	}
}

func (p *Pool) watch(g *gate) {
	if !g.watched {
		now := time.Now()
		g.watched, g.began, g.ticked, g.taken, g.refused = true, now, now, 0, min(g.refused, 1)
		p.watched = append(p.watched, g)
	}
}

// reviewGates moves the watched gates on in time, and forgets those that have
// nothing left to teach.
func (p *Pool) reviewGates(now time.Time) {
	crowded := false
	p.aside = 0
	p.watched = slices.DeleteFunc(p.watched, func(g *gate) bool {
		elapsed := now.Sub(g.ticked).Seconds()
		g.ticked, g.claimed = now, max(0, g.claimed-g.limit*elapsed)
		ended := now.Sub(g.began) >= p.limits.Linger/2
		if ended {
			p.endRound(g, now)
		}
		g.throttle.refill(elapsed)
		p.enlist(g)
		if crowded = crowded || g.limit > 0; g.throttle.rate > 0 {
			p.aside += g.waiting.fresh()
		}
		if !ended || g.limit > 0 || !g.waiting.empty() || g.listed || now.Before(g.limitedUntil) || now.Before(g.markedUntil) {
			return false
		}
		if g.watched = false; g.running == 0 {
			delete(p.gates, g.target)
		}
		return true
	})
	p.crowded.Store(crowded)
}

// endRound works out what a target is good for.
func (p *Pool) endRound(g *gate, now time.Time) {
	taken := float64(g.taken) / now.Sub(g.began).Seconds()
	g.throttle.learn(taken, g.taken, g.refused, now)
	if now.Sub(g.throttle.pushedAt) > p.limits.Memory {
		g.throttle = throttle{}
	}
	g.began, g.taken, g.refused = now, 0, 0
	switch {
	case g.waiting.choose() != Urgent || p.isOpen(g): // the queue, if any, is not the target's doing
		g.limit = g.throttle.rate
	case g.limit == 0:
		g.limit = max(minRate, taken)
	default:
		g.limit = max(minRate, (g.limit+taken)/2)
	}
}
