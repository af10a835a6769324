package slicesim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// papers are what an operator keeps outside its data directory.
type papers struct {
	file     *policy.Policy // nil while it is waiting to be given one
	pledged  *policy.Policy // the newest that its key file names, or nil
	keysFrom int            // the first revision of the policy whose keys it has
}

// given returns the newest policy of a process's file and its public log.
func (p *process) given() *policy.Policy {
	if p.chain == nil {
		return p.file
	}
	return p.chain.Newest(p.file)
}

// fetchPolicy is the runbook's "Get the current policy file". That policy may not be in force yet.
func (p *process) fetchPolicy() {
	for _, q := range p.run.processes {
		if p.file != nil && q.honest() && q.chain != nil {
			p.file = q.chain.Newest(p.file)
		}
	}
}

// hasPapers reports whether an operator agrees to start. If its key file names a
// policy that it lacks, its people do as the error says.
func (p *process) hasPapers() bool {
	if p.file == nil || p.pledged == nil || p.given().Extends(p.pledged) {
		return p.file != nil
	}
	p.run.count("starts refused for an old policy file")
	p.fetchPolicy()
	p.run.after(time.Second, p.start)
	return false
}

// rebuild follows the runbook for a lost disk, or skips the fetch. A key file from
// the safe names no policy, so with that one the fetch is not skipped.
func (p *process) rebuild() {
	if r := p.run; r.newest.Revision() > 0 && !r.OneIn(3) {
		if p.fetchPolicy(); p.file != nil && p.file.Extends(r.newest) && r.OneIn(2) {
			p.pledged = nil
		}
	}
}

// pledge names the policy in force in the key file, as the operator does once its log has the window before.
func (l *life) pledge() {
	if inForce := l.summary.Policy.At(l.served); l.pledged == nil || inForce.Revision() > l.pledged.Revision() {
		l.pledged = inForce
	}
}

// disturbHandover strikes between an amendment's window and its first batch, which
// faults at random times seldom do.
func (r *run) disturbHandover(p *policy.Policy) {
	if r.calm || r.ended {
		return
	}
	for leaver := range (p.Left() & r.healed).All() {
		if (p.Previous().Members()&r.healed).Len() > p.Quorum && r.OneIn(2) {
			r.count("operators gone before the handover")
			r.healed &^= only(leaver)
			r.each(only(leaver), (*process).shutDown, 0)
		}
	}
	for range r.IntN(3) {
		victim := pick(r, r.processes...)
		strike := pick(r, victim.wipe, victim.wipe, victim.backUp(), victim.cutPower, victim.fetchAndRestart)
		r.trapIn(p.First()-uint64(r.IntN(policy.Delay+1)), only(victim.number), func(*process) {
			r.count("blows in a handover")
			strike(r.MostlyShort(min(r.policy.Period, 20*time.Second)))
			if r.OneIn(4) {
				r.after(0, r.healWhenDue)
			}
		})
	}
}

// trapIn sets a trap at any moment of a batch's close. Half of them find an operator
// that has published alone, since its signature gets nowhere.
func (r *run) trapIn(batch uint64, of policy.Set, strike func(*process)) {
	r.after(r.closeOf(batch)-r.now, func() {
		if r.OneIn(2) {
			r.setTrap(r.anyMoment(), of, strike)
			return
		}
		r.setTrap(decided, of, func(*process) {
			r.block(of, r.everyone, kindsOf(message.SliceSigned, message.SlicePulse), time.Second)
			r.setTrap(publishing, of, func(p *process) { r.after(100*time.Millisecond, func() { strike(p) }) })
		})
	})
}

func (p *process) fetchAndRestart(down time.Duration) {
	p.fetchPolicy()
	p.stop(down)
}

// shutDown stops a process until it is given a policy that lists it.
func (p *process) shutDown(time.Duration) {
	p.file = nil
	p.stop(0)
}
