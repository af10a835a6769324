package slicesim

import "time"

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
				gone = r.some(r.everyone, r.policy.Faults()+1) | r.few()
			}
			r.traps = nil
			for _, p := range r.processes {
				if gone.Has(p.number) {
					p.absentUntil = max(p.absentUntil, r.outageUntil)
					p.cutPower(lasts + r.mostlyShort(5*time.Second))
				}
			}
			for range r.rand.IntN(8) {
				r.after(lasts+r.between(-3*time.Second, 5*time.Second), r.order)
			}
		})
	})
}

// healWhenDue ends the storm, but not in an outage.
func (r *run) healWhenDue() {
	if r.now < r.outageUntil {
		r.after(r.outageUntil-r.now+r.upTo(10*time.Second), r.heal)
	} else {
		r.heal()
	}
}
