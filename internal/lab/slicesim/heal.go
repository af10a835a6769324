package slicesim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// healingTime is how long the healed operators have to catch up, beside closeBound for each
	// overdue batch. The promise is ten minutes.
	healingTime = 2 * time.Minute
	// From then on, a close may be this late.
	closeBound = 15 * time.Second
	// And a good request may wait this long for its entry to be complete, or twice as long beside liars.
	entryBound = 15 * time.Second
)

type healing struct {
	ended       bool       // the storm
	stopped     policy.Set // for good
	outageUntil time.Duration
	healBy      time.Duration
	// newcomers are those that an amendment has seated since the storm. The run may start them after healBy, so they have until joinBy.
	newcomers policy.Set
	joinBy    time.Duration
	restDone  bool // all others have caught up
	// settled is since when the healed operators have been up to date, and nothing excuses a delay. It is 0 before.
	settled  time.Duration
	probes   []*pursuit    // a good request and a good order, made after that
	probeDue time.Duration // by when a subscriber must have added one; 0 if none is to
	quiet    time.Duration
}

// heal ends the storm.
func (r *run) heal() {
	if r.ended {
		return
	}
	if r.ended, r.storm = true, r.now; !r.liarsStay {
		r.stopped = r.everyone &^ r.healed
	}
	r.tracef("the storm is over for %v", r.healed)
	r.troubles, r.traps, r.healBy = nil, nil, r.now+healingTime+r.closingTime()
	if r.Bare && r.OneIn(2) {
		r.cutOneWay()
	}
	for _, p := range r.processes {
		p.ailments = ailments{pausedUntil: p.pausedUntil} // Its timers are set for then.
		p.disk.Fail(0, 0)
		p.disk.SetCapacity(-1)
		if r.stopped.Has(p.number) {
			p.stop(0)
		} else {
			p.start()
		}
	}
	if !r.calm {
		r.watch()
	}
}

// closingTime is what the overdue batches may take.
func (r *run) closingTime() time.Duration {
	return time.Duration(max(r.policy.OpenBatch(r.time()), r.open)-r.open) * closeBound
}

// expect notes that a newcomer's people will start it after a while. That is within a period of its
// amendment's window, but after an outage the overdue batches close at once, and seat it before then.
func (r *run) expect(newcomer int, after time.Duration) {
	if r.ended && r.settled == 0 {
		r.newcomers, r.joinBy = r.newcomers.With(newcomer), max(r.joinBy, r.now+after+2*closeBound+r.closingTime())
	}
}

// catchUpBy returns when the healed must have caught up. A newcomer's late start excuses the others only if they are no quorum.
func (r *run) catchUpBy() time.Duration {
	rest := r.healed &^ r.newcomers
	r.restDone = r.restDone || r.behindOf(rest) == ""
	if r.restDone || (rest&r.newest.At(r.open).Members()).Len() < r.policy.Quorum {
		return max(r.healBy, healingTime, r.joinBy)
	}
	return max(r.healBy, healingTime)
}

// watch ends the run once nothing is owed, and has not been for a while.
func (r *run) watch() {
	r.after(250*time.Millisecond, r.watch)
	if r.settled == 0 {
		if behind := r.behind(); behind == "" {
			r.tracef("the healed have caught up")
			r.settled = r.now
		} else if r.now > r.catchUpBy() {
			r.violate("progress", "%v after %v were healed, %s", r.now-r.storm, r.healed, behind)
		}
		return
	}
	if r.ended && r.now > r.healBy+10*healingTime+64*r.policy.Period {
		r.violate("progress", "the run does not end: owed %t, %s", r.owed(), r.unfinished())
	}
	if due := max(r.closeOf(r.open), r.settled); r.now > due+closeBound {
		r.violate("progress", "batch %d is %v overdue", r.open, r.now-due)
	}
	if owed := r.owed(); owed || !r.ended {
		r.quiet = r.now
		return
	}
	switch unfinished := r.unfinished(); {
	case unfinished == "":
		if r.over = true; r.Steady {
			r.auditSteady()
		}
		r.Counts["simulated seconds"] += int(r.now.Seconds())
	case r.policy.Period < time.Minute && slices.ContainsFunc(r.sites, r.isBeingMended): // Its validators hold parcels until it expires.
		r.quiet = r.now
	case r.now > r.quiet+healingTime:
		r.violate("progress", "%v after the last answer, %s", healingTime, unfinished)
	}
}

// serving returns the healed processes that are members now, and will stay so.
func (r *run) serving() (list []*process) {
	for _, p := range r.processes {
		if r.answersFor(p) {
			list = append(list, p)
		}
	}
	return list
}

// behind says which healed operator has yet to catch up, or returns "".
func (r *run) behind() string { return r.behindOf(r.healed) }

func (r *run) behindOf(some policy.Set) string {
	if r.open != r.policy.OpenBatch(r.time()) || r.state().Time().After(r.time()) {
		return fmt.Sprintf("batch %d is open, at slice %d", r.open, r.last())
	}
	for _, p := range r.serving() {
		if !some.Has(p.number) {
			continue
		}
		if l := p.life; l == nil || r.now < p.pausedUntil {
			return fmt.Sprintf("operator %d is down", p.number)
		} else if l.summary.Recovering || l.summary.Published < r.last() || p.served < r.open {
			return fmt.Sprintf("operator %d is behind slice %d: %+v", p.number, r.last(), l.summary)
		} else if l.summary.LacksEndings {
			return fmt.Sprintf("operator %d lacks some endings", p.number)
		} else if !r.noAccounts && !l.orderer.Knows() {
			return fmt.Sprintf("operator %d has yet to learn whether its orders are from an old disk", p.number)
		} else if !p.gap.IsEmpty() {
			return fmt.Sprintf("operator %d lacks the requests of batches %d to %d", p.number, p.gap.From, p.gap.To-1)
		}
	}
	return ""
}

// owed reports whether an owner still waits for what is due, and checks that none has for too long.
func (r *run) owed() (owed bool) {
	owed = r.owedEntered()
	for _, u := range r.pursuits {
		// A steady run audits every order, so it waits for those that are still at their challenges.
		if u.done || u.began == 0 && !u.site.good && !r.Steady || !r.answersFor(u.door) {
			continue
		}
		inHandover := r.inHandover() // First, since it may set handedOver.
		ends := max(r.settled, r.handedOver, u.began, r.closeOf(r.endOf(u))) + 2*closeBound
		due, isDue := r.dueAt(u)
		if !isDue {
			due, isDue = r.refusalDueAt(u)
		}
		switch {
		case isDue && r.now > due:
			r.violate("progress", "%v has waited at door %d since %v, with entries %v", u.site, u.door.number, r.owedSince(u), u.site.entries)
		case r.now > ends && !inHandover:
			r.violate("progress", "%v has no final answer from door %d, and batch %d is open", u.site, u.door.number, r.open)
		}
		owed = owed || isDue || r.policy.Period < time.Minute
	}
	return r.ended && r.owedProbes() || r.owedAmendment() || owed
}

// answersFor reports whether a door is healed, will stay a member, and has the keys in force.
func (r *run) answersFor(door *process) bool {
	inForce := r.newest.At(r.open)
	return (r.healed & inForce.Members() & r.newest.Members()).Has(door.number) && door.keysFrom <= inForce.Revision()
}

// lastBatchOf returns the last batch in which a door can get an entry for a request.
func (r *run) lastBatchOf(u *pursuit) uint64 {
	if f := u.door.fileOf(u.site); f.stamped {
		return min(f.stamp+1, r.lastBatch(u.site))
	}
	return r.lastBatch(u.site)
}

// endOf returns the batch whose close ends a request at its door. A short entry waits for late
// signatures, for as long as operators keep any: two batches beyond the longest lifetime.
func (r *run) endOf(u *pursuit) uint64 {
	last := r.lastBatchOf(u)
	if len(u.site.entries) > 0 {
		for p := range r.newest.History() {
			last = max(last, r.since(u.site)+p.Lifetime+1, r.lastEntryBatch(u.site))
		}
	}
	return last
}

// challengeBound is the longest that a front door leaves between two questions, and the grace for a sixth pass.
const challengeBound = 10 * time.Second

func (r *run) owedSince(u *pursuit) time.Duration {
	since := max(r.settled, u.came, r.handedOver)
	if u.site.placed != nil && u.came < r.settled { // Its challenge was in the storm.
		since = max(since, min(u.began, r.settled+challengeBound))
	}
	if u.site.slow|u.site.aged != 0 {
		since = max(since, u.site.slowUntil)
	}
	return since
}

// dueAt returns when a request must have its certificate, if it must.
func (r *run) dueAt(u *pursuit) (_ time.Duration, must bool) {
	s := u.site
	if !s.good || r.settled == 0 || r.cramped && s.word == nil || r.barredIn(s) > 0 || r.wasSpoiled(u) || r.inHandover() {
		return 0, false
	}
	entered := r.owedSince(u) + entryBound
	if r.liarsStay {
		entered += entryBound
	}
	batch := r.policy.OpenBatch(r.began.Add(entered))
	last := r.lastBatchOf(u)
	if f := u.door.fileOf(s); s.isOrder() && (!f.stamped || s.Expired(r.newest, f.stamp)) {
		last-- // A first packing must leave two batches.
	}
	if s.Revocation != nil || s.word != nil || r.alwaysInstant() {
		return entered, batch <= last
	}
	// Only the close shows that an entry is short.
	return r.closeOf(batch+1) + closeBound, batch+min(1, uint64(len(s.entries))) <= last
}

// refusalDueAt returns when a native request must have ended, if a revocation has barred it while its entries were short.
func (r *run) refusalDueAt(u *pursuit) (_ time.Duration, must bool) {
	s, barred := u.site, r.barredIn(u.site)
	if !s.good || !s.isNative() || len(s.entries) == 0 || barred == 0 || r.cramped || r.wasSpoiled(u) || r.inHandover() || !r.alwaysInstant() {
		return 0, false
	}
	due := max(r.owedSince(u), r.slice(barred).at) + 2*entryBound
	return due, r.policy.OpenBatch(r.began.Add(due)) <= r.lastBatchOf(u)
}

// wasSpoiled reports whether the storm has used up a request's chances at a door: its three
// entries, or an order's one stamp, which the door then lost.
func (r *run) wasSpoiled(u *pursuit) bool {
	made := 0
	for _, e := range u.site.entries {
		if e.door == u.door.number && r.slice(e.slice).at <= r.owedSince(u)+r.policy.Tick() {
			made++
		}
	}
	return made >= maxEntriesFromDoor || u.site.isOrder() && u.door.forgotAt >= u.came
}

func (r *run) alwaysInstant() bool {
	for p := range r.newest.History() {
		if !p.Instant {
			return false
		}
	}
	return true
}

// auditEnd checks that an honest door has not given up on what is due.
func (r *run) auditEnd(u *pursuit) {
	if stage := u.answer.Stage; stage == slicer.Complete || stage == slicer.Granted || u.answer.Obstacle != nil {
		return
	}
	if _, must := r.dueAt(u); must && r.answersFor(u.door) {
		r.violate("progress", "door %d ends %v at stage %v, though all was well since %v: %v", u.door.number, u.site, u.answer.Stage, r.owedSince(u), u.answer.Reasons)
	}
}

// owedProbes makes a good request of each kind, which must succeed however short the period.
func (r *run) owedProbes() (owed bool) {
	if len(r.rivals) > 0 || r.inHandover() || r.now < max(r.settled, r.storm)+3*time.Second {
		return true
	}
	if r.probes == nil {
		for _, method := range []request.Method{request.HTTP01, request.ACME} {
			s, door := r.addSite(r.newRequest(method, r.keys[0])), pick(r, r.serving()...)
			if s.isOrder() {
				s.door = door.number
			}
			r.take(s, door.number)
			r.probes = append(r.probes, door.pursuits[s.id])
		}
		r.probeWithAccount()
	}
	if owed = r.probeDue != 0; owed && r.now > r.probeDue {
		r.violate("progress", "a new subscriber has no order %v after all was well", entryBound)
	}
	for _, u := range r.probes {
		switch {
		case !u.done:
			owed = true
		case u.answer != nil && u.answer.Stage == slicer.Complete:
		case r.cramped && r.now < r.healBy+10*r.policy.Period:
			r.probes = nil
			return true
		default:
			r.violate("progress", "%v, made after all was well, ends at door %d with %+v", u.site, u.door.number, u.answer)
		}
	}
	return owed
}

// probeWithAccount has a new subscriber register and order, if the period leaves time for a challenge.
// A steady run has its own orders, at a door that is not slow.
func (r *run) probeWithAccount() {
	if r.noAccounts || r.Steady || r.policy.Period < 20*time.Second || r.probeDue != 0 {
		return
	}
	door, h := pick(r, r.serving()...), r.newSubscriber()
	r.probeDue = r.now + entryBound
	door.life.newAccount(h.key, func(string) {
		door.life.place(h, r.keys[0], 1, func(s *site) { r.probeDue, r.probes = 0, append(r.probes, door.pursuits[s.id]) })
	})
}

// unfinished says what is left to do when no owner waits, or returns "".
func (r *run) unfinished() string {
	if behind := r.behind(); behind != "" {
		return behind
	}
	for _, u := range r.pursuits {
		if u.answer == nil || u.answer.Stage != slicer.Complete || !u.door.honest() {
			continue
		}
		if e := r.entries[u.answer.Entry.Index]; e.batch >= r.open && r.policy.Period < time.Minute {
			return fmt.Sprintf("batch %d is open", e.batch)
		} else if e.batch < r.open && !r.hasCompactForm(u, e) {
			return fmt.Sprintf("the certificate of %v from door %d, at index %d, has no compact form", u.site, u.door.number, e.index)
		}
	}
	if lacking := r.lackedAccount(); lacking != 0 {
		return fmt.Sprintf("%v lack an account", lacking)
	}
	return r.leftovers()
}
