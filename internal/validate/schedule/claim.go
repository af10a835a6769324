package schedule

import "time"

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
	queue := g.waiting.weight()
	// A target at its limit passes tasks that it has refused. Otherwise the queue is that of tenants who refuse
	// all their own, and never gets shorter. Accounts take turns, so a new one waits for only one task of each.
	if g.throttle.rate > 0 && time.Now().After(g.limitedUntil) {
		queue = g.waiting.accounts()
	}
	ahead := time.Duration(max(g.claimed, float64(queue)) / g.limit * float64(time.Second))
	if ahead > within {
		return ahead - within/2
	}
	g.claimed += float64(weight)
	return 0
}

// Limits reports whether a claim at a target could be refused.
func (p *Pool) Limits(target uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := p.gates[target]
	return g != nil && g.limit > 0
}

// A Service is what a target that throttles has lately done for its tasks.
type Service int

// The services, worst first.
const (
	NoService  Service = iota // it has answered none, or does not throttle
	Serving                   // it has answered some
	Recovering                // some of those it had refused before, so its refusals come of a limit
)

// Service returns what a target has done within some time.
func (p *Pool) Service(target uint64, within time.Duration) Service {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch g := p.gates[target]; {
	case g == nil || g.throttle.rate == 0 || time.Since(g.answeredAt) > within:
		return NoService
	case time.Since(g.recoveredAt) > within:
		return Serving
	}
	return Recovering
}

// Mark says that a target has refused a task, which may have been another target's.
func (p *Pool) Mark(target uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := p.gate(target)
	g.markedUntil = time.Now().Add(recoveryLingers * p.limits.Linger)
	p.watch(g)
}

// Paces reports whether a target is throttled, or was lately marked.
func (p *Pool) Paces(target uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := p.gates[target]
	return g != nil && (g.throttle.rate > 0 || time.Now().Before(g.markedUntil))
}
