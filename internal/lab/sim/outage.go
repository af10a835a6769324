package sim

import (
	"io"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// catchUp is how much longer than the patience a close is promised to wait at most.
	catchUp = 6 * time.Minute
	// closeTime is what a batch takes with no wait, and settleTime what a consortium takes to find itself.
	closeTime, settleTime = time.Second, 20 * time.Second
	// blip is long enough for an operator to count as down.
	blip = 2500 * time.Millisecond
)

// A deadline bounds each close of a run, if mayWait is not zero.
type deadline struct {
	mayWait  time.Duration // for verdicts, in a whole run of overdue batches
	returned time.Duration // when the quorum comes back
}

// RunOutages simulates one seed of an ordinary fault that takes minutes or hours, and so
// outlasts the storm of other runs. Nobody lies, so nothing excuses a late batch, and only
// [run.outlastsPatience] a rejection.
func RunOutages(seed uint64, trace io.Writer) Result {
	r := outageRun(seed, trace)
	plans := []func(){
		func() { r.planLostQuorum(r.between(2*r.policy.Period, 7*r.policy.Period)) },
		func() { r.planLostQuorum(tally.MaxAge + r.between(15*time.Minute, time.Hour)) },
		r.planRollingRestart,
		func() {
			r.planFlapping(
				(*process).pause,
				func(p *process, d time.Duration) { r.partition(set(p.number), d) },
				func(p *process, d time.Duration) { p.failingUntil, p.saysFailing = r.now+d, true },
			)
		},
	}
	return r.play(plans[seed%uint64(len(plans))])
}

func outageRun(seed uint64, trace io.Writer) *run {
	r := newRun(seed, trace)
	r.found(policy.Policy{Period: 2 * time.Minute, Capacity: 3000}, pick(r, 4, 4, 4, 7))
	r.plan = plan{calm: true, rate: 1000, healed: r.some(r.everyone, r.policy.Quorum)}
	r.mayWait = r.policy.Patience
	return r
}

// orderAt submits a good request, of a site that prepare may change.
func (r *run) orderAt(at time.Duration, prepare func(*site)) {
	r.after(at, func() {
		s := r.newSite()
		prepare(s)
		r.submit([]*site{s})
	})
}

// planLostQuorum takes more than f operators away over the second close. Just a quorum is there afterwards.
func (r *run) planLostQuorum(lasts time.Duration) {
	period := r.policy.Period
	begins := 2*period - r.between(2*blip, period-settleTime)
	r.returned = begins + lasts
	r.storm = r.returned + r.mayWait + settleTime + lasts/period*closeTime
	for range 8 {
		r.orderAt(pick(r, period-r.upTo(time.Second), begins-r.mostlyShort(period/2)), func(s *site) {
			switch r.rand.IntN(4) {
			case 0: // Its retries are cut off.
				s.flaky, s.busyUntil = r.subset(), begins
			case 1: // It may need those who never return.
				s.good, s.answers = false, r.everyone&^r.some(r.healed, 1)
			case 2:
				r.after(2*period-r.now, func() { s.good, s.forbidden = false, true })
			}
		})
	}
	gone := r.everyone &^ r.healed
	away := r.some(r.healed, 1+r.rand.IntN(r.policy.Quorum-1))
	r.after(begins, func() {
		r.Counts["quorums lost"]++
		r.stopped = gone
		r.each(gone, (*process).cutPower, 0)
		strike := pick(r, (*process).stop, (*process).cutPower, (*process).pause)
		r.each(away, func(p *process, _ time.Duration) { strike(p, lasts) }, 0)
	})
	// The survivors see the close. They are spared the hours of heartbeats that follow.
	r.after(2*period+settleTime, func() {
		sleep := r.returned - r.now - r.upTo(settleTime)
		r.each(r.healed&^away, func(p *process, _ time.Duration) { p.pause(sleep) }, 0)
	})
}

// planLateReturn stops all for longer than a yes counts. A quorum returns first, of which one cannot
// pass the sites. The others follow within the patience, and have yet to check CAA again.
func (r *run) planLateReturn() {
	begins, lasts := r.policy.Period/2, tally.MaxAge+r.between(15*time.Minute, time.Hour)
	r.returned = begins + lasts
	r.storm = r.returned + r.mayWait + settleTime + lasts/r.policy.Period*closeTime
	blind, late := r.some(r.healed, 1), r.between(settleTime/2, r.policy.Patience/2)
	for range 4 {
		r.orderAt(r.between(time.Second, begins/2), func(s *site) { s.answers &^= blind })
	}
	r.after(begins, func() {
		r.Counts["late returns"]++
		r.each(r.healed, func(p *process, _ time.Duration) { p.stop(lasts) }, 0)
		r.each(r.everyone&^r.healed, func(p *process, _ time.Duration) { p.stop(lasts + late) }, 0)
	})
}

// planRollingRestart restarts each operator in turn, while sites are too busy to answer.
func (r *run) planRollingRestart() {
	begins, each := r.between(settleTime, r.policy.Period), 5*time.Second
	ends := begins + time.Duration(len(r.processes))*each
	r.storm, r.healed = 3*r.policy.Period+r.mayWait, r.everyone
	for range 4 {
		r.orderAt(begins-r.upTo(settleTime/2), func(s *site) { s.flaky, s.busyUntil = pick(r, r.everyone, r.subset()), ends })
	}
	for turn, i := range r.rand.Perm(len(r.processes)) {
		r.after(begins+time.Duration(turn)*each, func() {
			r.Counts["orderly restarts"]++
			r.processes[i].stop(r.upTo(each / 2))
		})
	}
}

// planFlapping leaves just a quorum, of which one has a short fault again and again. A request
// on its last chance lacks the yes of those who are gone, or of one that never gives a verdict.
func (r *run) planFlapping(faults ...func(*process, time.Duration)) {
	r.storm = 2*r.policy.Period + r.policy.Patience + catchUp + 2*time.Minute
	r.stopped = r.everyone &^ r.healed
	odd := r.some(r.healed, 1)
	stuck := r.oneIn(2)
	if stuck {
		r.mayWait += catchUp
		r.each(odd, func(p *process, _ time.Duration) { p.failingUntil = r.storm }, 0)
	}
	r.mayWait += r.mayWait / 5 // A blip may take the quorum, and that time is not counted.
	r.orderAt(r.between(time.Second, r.policy.Period/2), func(s *site) {
		if s.good = false; !stuck {
			s.answers &^= odd
		}
	})
	flap := pick(r, faults...)
	flapping := r.some(r.healed&^odd, 1)
	for at := r.policy.Period; at < r.storm-blip; at += r.between(r.policy.Patience/2, r.policy.Patience-blip) {
		r.after(at, func() {
			r.Counts["flaps"]++
			r.each(flapping, func(p *process, _ time.Duration) { flap(p, blip) }, 0)
		})
	}
}

// auditDelay checks the first publication of a batch.
func (r *run) auditDelay(number uint64) {
	from := max(r.policy.Close(number).Sub(r.policy.Start), r.returned+time.Duration(number)*closeTime)
	if late := r.now - from; r.mayWait > 0 && late > r.mayWait+settleTime {
		r.violate("P3 late", "batch %d is published %v after its close, or the return of a quorum", number, late)
	}
}

// slowness is what a site has done to the checks that follow a lost quorum.
type slowness struct {
	timesOut bool       // an attempt that began after the outage times out
	underWay policy.Set // had an attempt running when the patience ended
}

// noteAttempt takes an attempt as it begins, with the verdict that it will have.
func (r *run) noteAttempt(operator int, c *node.Check, v request.Verdict, takes time.Duration) {
	ends := r.returned + r.policy.Patience
	if r.returned == 0 || r.now < r.returned || r.now > ends {
		return
	}
	s := r.siteOf(c.ID)
	s.timesOut = s.timesOut || v.Problem == request.Connection
	if r.now+takes > ends {
		s.underWay = s.underWay.With(operator)
	}
}

// outlastsPatience reports whether a request's checks took longer than is promised after an outage:
// its site timed out again, and when the whole patience had passed, an operator whose yes it lacks was still at it.
func (r *run) outlastsPatience(s *site, yes policy.Set) bool {
	return s.timesOut && s.underWay&^yes != 0 && r.now >= r.returned+r.policy.Patience
}
