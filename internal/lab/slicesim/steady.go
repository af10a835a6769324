package slicesim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/passes"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A steady run has no faults. Orders stream to one door, beside two liars that pass each at once
// and withhold their yeses, or operators that are slow to look at a site, or both.

const (
	steadyPeriod = 20 * time.Second
	// lateBy is how long a slow operator takes to look at a site. It is within a challenge's time.
	lateBy = 8 * time.Second
	// streamFrom and streamFor bound the orders' times.
	streamFrom, streamFor = 4 * time.Second, 28 * time.Second
)

func (r *run) planSteady() {
	r.Steady, r.calm, r.liarsStay = true, true, true
	r.storm, r.syncTime, r.busy = streamFrom+streamFor, 10*time.Millisecond, r.OneIn(2)
	r.found(policy.Policy{Instant: true, Capacity: ampleCapacity, Period: steadyPeriod, Lifetime: 3}, 7, 0)
	liars := pick(r, 0, 2)
	r.liars = r.Some(r.everyone, liars)
	r.healed = r.honest()
	if r.laggards = r.Some(r.honest(), 1+r.IntN(2)); liars > 0 {
		r.laggards = r.Some(r.honest(), r.IntN(2))
	}
	r.tracef("a steady run; liars %v, slow %v", r.liars, r.laggards)
	r.layNetwork(50 * time.Millisecond)
	r.addProcesses()
	if liars == 0 && r.laggards.Len() == 1 && r.OneIn(2) { // It is silent.
		r.stopped, r.healed = r.laggards, r.healed&^r.laggards
	}
	door := r.processOf(r.anyOf(r.honest() &^ r.laggards))
	for at := range streamFrom / time.Second { // With only one head in the log, its last signers are doubted for a moment.
		r.after(at*time.Second, func() { r.take(r.addSite(r.newRequest(request.HTTP01, r.keys[0])), door.number) })
	}
	r.after(time.Second, func() {
		r.subscribe(func(h *subscriber) {
			for at := streamFrom; at < r.storm; at += r.Between(100*time.Millisecond, 700*time.Millisecond) {
				r.after(at-r.now, func() { door.life.place(h, r.keys[0], 1+r.IntN(2), func(s *site) { s.good = false }) })
			}
		})
	})
	r.watch()
	r.after(r.storm, r.heal)
}

// visitTakes returns how long an operator takes to look at a site. Now and then a packet is lost on the way.
func (r *run) visitTakes(operator int) time.Duration {
	switch usual := r.Between(20*time.Millisecond, 200*time.Millisecond); {
	case r.steadyDisks || r.liars.Has(operator):
		return 0
	case r.laggards.Has(operator):
		return usual + lateBy
	case r.Steady && r.laggards == 0 && r.OneIn(100):
		return usual + r.Between(time.Second, 4*time.Second)
	default:
		return min(usual, r.policy.Period/100)
	}
}

// auditSteady checks that no order was lost, but for those made before the door could see who withholds
// beside a slow operator, and that none waited long for the slow.
func (r *run) auditSteady() {
	const seenBy, review = 18 * time.Second, time.Second / 4
	for _, u := range r.pursuits {
		s, since := u.site, u.came-streamFrom
		grace := passes.Grace
		if since < 10*time.Second { // The door has yet to see that the lateness is a habit.
			grace = steadyPeriod / 4
		}
		switch issued := u.answer != nil && u.answer.Stage == slicer.Complete; {
		case s.placed == nil:
		case !issued && r.liars != 0 && r.laggards != 0 && since < seenBy:
			r.count("orders lost before the withholding was seen")
		case !issued:
			r.violate("lost order", "%v, made after %v, is lost beside the liars %v and the slow %v", s, since, r.liars, r.laggards)
		case r.liars == 0 && s.readyAt-s.answeredAt >= time.Second+grace+review:
			r.violate("waited", "%v waited %v for the slow %v", s, s.readyAt-s.answeredAt, r.laggards)
		}
	}
}
