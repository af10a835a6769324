package sim

import (
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// healingTime is how long the healed operators have for all that is demanded of
// them. The promise is ten minutes for one batch.
const healingTime = 3 * time.Minute

type healing struct {
	ended   bool       // the storm
	stopped policy.Set // for good
	probe   *site      // a good request, made once they have caught up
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
	r.troubles, r.traps = nil, nil
	for _, p := range r.processes {
		p.ailments = ailments{pausedUntil: p.pausedUntil} // Its timers are set for then.
		p.disk.Fail(0, 0)
		p.disk.SetCapacity(-1)
		p.disk.Rot("", 0)
		p.upgrade(0)
		if r.stopped.Has(p.number) {
			p.stop(0)
		} else {
			p.start()
		}
	}
	r.watch()
}

// watch ends the run once nothing is owed.
func (r *run) watch() {
	switch owed := r.owed(); {
	case owed == "":
		r.over = true
		r.Counts["simulated seconds"] += int(r.now.Seconds())
	case r.now > r.storm+healingTime:
		r.violate("progress", "%v after %v were healed, %s", healingTime, r.healed, owed)
	default:
		r.after(250*time.Millisecond, r.watch)
	}
}

// owed returns the first thing that the healed operators have yet to do, or "".
func (r *run) owed() string {
	open := r.policy.OpenBatch(r.time())
	if owed := r.owedAmendment(); owed != "" {
		return owed
	}
	if behind := r.behind(open); behind != 0 {
		return fmt.Sprintf("%v are recovering or lack batch %d; %d batches are published", behind, open-1, r.audited)
	}
	if r.probe == nil || !r.probe.promised && r.probe.Expired(r.newest, open) || r.checksFail && r.probe.state == tally.Rejected {
		r.probe = r.newSite()
		r.submit([]*site{r.probe})
	}
	for _, s := range r.sites {
		mustBeUsable := s == r.probe || s.good && (r.calm && s.promised && (!r.checksFail || s.state != tally.Rejected) || r.hasTimeLeft(s))
		switch {
		case s.promised && s.state == tally.Waiting:
			return fmt.Sprintf("%v is not settled", s)
		case !mustBeUsable || r.usable(s):
		case s.state == tally.Included && (r.audited > tally.LastBatch(r.newest, s.id)+1 || r.calm && s.promised && r.audited > s.settled+2):
			r.violate("P4 usable", "%v has entries %v, and too few of their validators have signed", s, s.entries)
			fallthrough
		default:
			return fmt.Sprintf("%v has no certificate", s)
		}
	}
	return ""
}

// hasTimeLeft reports whether a request has an entry, and the healed operators
// have had a whole period in which to make it again. Format 1 promises that only in part.
func (r *run) hasTimeLeft(s *site) bool {
	return s.state == tally.Included && r.batch(s.settled).window.Format == window.Format2 && r.probe.Batch < tally.LastBatch(r.newest, s.id)
}

// behind returns the healed operators that are not yet running, or have not
// published all closed batches.
func (r *run) behind(open uint64) (behind policy.Set) {
	for _, p := range r.processes {
		if l := p.life; (r.healed & r.newest.Members()).Has(p.number) && (l == nil || r.now < p.pausedUntil || l.node.Summary().Recovering || l.node.Health().Published < open) {
			behind = behind.With(p.number)
		}
	}
	return behind
}
