package slicesim

import "time"

// planLongFaults plans those that need most of a run: an operator misses more than a request's
// lifetime, or many start again from a log that has been pruned.
func (r *run) planLongFaults() {
	if r.busy {
		r.after(r.storm-r.UpTo(r.storm/8), func() {
			r.setTrap(r.anyMoment(), r.everyone, func(*process) { r.each(r.everyone&^r.few(), (*process).cutPower, time.Second) })
		})
	}
	if r.policy.Period > 6*time.Second || r.OneIn(2) {
		return
	}
	p, from, lasts := pick(r, r.processes...), r.UpTo(r.storm/2), time.Duration(r.policy.Lifetime+4)*r.policy.Period
	r.storm = max(r.storm, from+lasts+r.UpTo(r.policy.Period))
	r.after(from, func() {
		switch {
		case r.ended:
		case r.OneIn(2):
			r.block(only(p.number), r.everyone, allKinds, lasts)
			r.block(r.everyone, only(p.number), allKinds, lasts)
		default:
			p.absentUntil = r.now + lasts
			p.stop(lasts)
		}
	})
}

// planOutage has more than f operators gone for minutes or hours, from some moment of a slice.
// Under a lock, the slice must be finished as it stands when they come back.
func (r *run) planOutage() {
	lasts := min(pick(r, 90*time.Second, 7*time.Minute, time.Hour, 10*time.Hour), 60*r.policy.Period)
	r.during(func() {
		r.setTrap(pick(r, precommitting, precommitting, r.anyMoment()), r.everyone, func(*process) {
			r.count("outages")
			r.tracef("an outage begins, for %v", lasts)
			r.outageUntil, r.storm = r.now+lasts, r.storm+lasts
			gone := r.everyone // Those that stay cost time to simulate.
			if lasts < 10*time.Minute {
				gone = r.Some(r.everyone, r.policy.Faults()+1) | r.few()
			}
			r.traps = nil
			for _, p := range r.processes {
				if gone.Has(p.number) {
					p.absentUntil = max(p.absentUntil, r.outageUntil)
					p.cutPower(lasts + r.MostlyShort(5*time.Second))
				}
			}
			for range r.IntN(8) {
				r.after(lasts+r.Between(-3*time.Second, 5*time.Second), r.order)
			}
		})
	})
}

// healWhenDue ends the storm, but not in an outage.
func (r *run) healWhenDue() {
	if r.now < r.outageUntil {
		r.after(r.outageUntil-r.now+r.UpTo(10*time.Second), r.heal)
	} else {
		r.heal()
	}
}
