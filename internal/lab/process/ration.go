package process

import "time"

// maxCredit bounds the CPU time that a rationed process can save up, or owe.
const maxCredit = 5 * slice

// A ration is the account of a process that is held to a share of one core.
type ration struct {
	at     time.Time
	used   time.Duration // by then
	credit time.Duration
}

// settle returns the CPU time that the process may now use. It is negative while it is in debt.
func (r *ration) settle(now time.Time, used time.Duration, share float64) time.Duration {
	earned := time.Duration(float64(now.Sub(r.at)) * share)
	if r.credit += earned - (used - r.used); r.at.IsZero() {
		r.credit = slice
	}
	r.at, r.used, r.credit = now, used, min(max(r.credit, -maxCredit), maxCredit)
	return r.credit
}

// Ration is Stutter for a process that stands for a machine of one core. Its share is of
// CPU time, so it loses nothing to others on its core, and gains nothing if the lab is late.
func (p *Process) Ration(share float64) {
	resume := p.Pause()
	time.Sleep(rest(share))
	run := slice
	if used, ok := cpuTime(p.PID()); ok {
		p.mu.Lock()
		run = p.ration.settle(time.Now(), used, share)
		p.mu.Unlock()
	}
	time.Sleep(time.Duration(float64(-run) / share)) // only if it is in debt
	resume()
	time.Sleep(run)
}
