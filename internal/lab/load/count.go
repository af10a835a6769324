package load

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

// timelyMargin is how long before a close an owner must begin, to be owed a
// certificate in that batch.
const timelyMargin = 30 * time.Second

// maxTimedNames is the most names of a request whose wait is timed. Some clients take seconds for each.
const maxTimedNames = 10

// noticeable is the least delay of the load's own making that is counted.
const noticeable = 250 * time.Millisecond

// Requests that are due from just before a fault until a while after it are timed apart.
const beforeFault, afterFault = time.Second, 4 * time.Second

func good(site *population.Site) bool { return site.Class.Expect == scenario.Issued }

// count calls update, with the lock held, on the counts of a site's class.
func (l *Load) count(site *population.Site, update func(*judge.Outcomes)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	update(l.counts.Class(site.Class.Name, good(site)))
}

// heldUp counts a wait that the load, and no operator, has put an owner to.
func (l *Load) heldUp(d time.Duration) {
	if d >= noticeable {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.counts.HeldUp.Add(d)
	}
}

// failed is count for a request that will have no certificate. The cause is one
// of a few, and the reason has the particulars.
func (l *Load) failed(site *population.Site, cause, reason string, update func(*judge.Outcomes)) {
	l.count(site, func(c *judge.Outcomes) {
		update(c)
		if c.Good {
			l.counts.LostNames += site.Names
			l.counts.NoteLoss(cause, 1, fmt.Sprintf("%s (%s, %v): %.1000s", site.Base(), site.Class.Name, site.Method, strings.ReplaceAll(reason, "\n", ": ")))
		}
	})
}

// An errand is one owner's effort to get a receipt for one site.
type errand struct {
	population.Site
	key     []byte // of its present attempt, once that has been sent
	started time.Time
	// served is when it had its receipt, or its first valid name; or zero.
	served time.Time
	// standing has the waits of owners like this one, or is nil.
	standing   *judge.Histogram
	putOff     atomic.Bool
	turnedAway atomic.Bool
	calls      atomic.Int32
	taken      atomic.Pointer[taking]
	rejectedAt atomic.Uint64 // the set of doors that have rejected its present attempt
}

// A taking is a door's first word that a request is being checked.
type taking struct {
	door int
	at   time.Time
}

func (l *Load) begin(site population.Site) *errand {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := &errand{Site: site, started: time.Now()}
	switch passed, known := l.passed[site.Owner]; {
	case len(l.Scenario.Floods) > 0 && !l.Population.Flooded(site.Serial.Batch()):
	case passed:
		e.standing = &l.counts.ReturningAck
	case !known:
		e.standing = &l.counts.NewAck
	}
	return e
}

// serve notes that the owner has been served, unless it was before.
func (e *errand) serve() {
	if e.served.IsZero() {
		e.served = time.Now()
	}
}

// offered counts an errand that has ended, with a receipt or without.
func (l *Load) offered(e *errand) {
	waited := time.Since(e.Due)
	l.count(&e.Site, func(c *judge.Outcomes) {
		c.Offered++
		if e.Attempt > 1 || e.Attempt == 1 && !e.Rivals {
			c.Renewed++
		}
		if e.putOff.Load() {
			c.PutOff++
		}
		if e.turnedAway.Load() {
			c.TurnedAway++
		}
		if !c.Good {
			return
		}
		if l.internet != nil && !l.hasOneURL(&e.Site) {
			l.counts.FirstRuns.Others++
		}
		*l.counts.GoodOffered.At(e.Serial.Batch())++
		for _, waits := range l.waits(&e.Site) {
			waits.Began++
		}
		if e.standing != nil && e.served.IsZero() {
			e.standing.Add(judge.Never)
		} else if e.standing != nil {
			e.standing.Add(e.served.Sub(e.Due))
		}
		for i, event := range l.Scenario.Events {
			since := e.Due.Sub(event.Due(l.policy, l.Scenario.Load.First))
			if (event.Disables() || len(event.Workers) > 0) && -beforeFault <= since && since < afterFault {
				l.counts.FaultAck.At(i).Add(waited)
			}
		}
	})
}

func (l *Load) refused(e *errand, cause string, err error) {
	l.offered(e)
	l.failed(&e.Site, cause, "refused: "+err.Error(), func(c *judge.Outcomes) { c.Refused++ })
}

// ticket starts the ticket of an errand's present attempt, whose owner has just been told something.
func (l *Load) ticket(e *errand, id request.ID, told api.State) ticket {
	return ticket{
		serial: e.Serial, attempt: uint8(e.Attempt), id: id, key: sha256.Sum256(e.key),
		batch: l.policy.OpenBatch(time.Now()), started: e.started, told: told,
	}
}

// acknowledged counts a request that is in the log, or an order that is finalized.
func (l *Load) acknowledged(e *errand) {
	e.serve()
	l.offered(e)
	now := time.Now()
	l.count(&e.Site, func(c *judge.Outcomes) {
		l.counts.Ack.Add(now.Sub(e.started))
		l.counts.AckFromDue.Add(cmp.Or(e.taken.Load(), &taking{at: now}).at.Sub(e.Due))
		switch calls := int(e.calls.Load()); {
		case c.Good && e.ACME:
			l.counts.OrderCalls.Add(calls)
		case c.Good && e.putOff.Load():
			l.counts.WaitingCalls.Add(calls)
		}
		l.passed[e.Owner] = true
	})
}

// waits returns the counts that a site's wait for its certificate belongs in.
func (l *Load) waits(site *population.Site) []*judge.Waits {
	if !good(site) || site.Names > maxTimedNames {
		return nil
	}
	all := []*judge.Waits{&l.counts.Wait, &l.group(site).Wait}
	if l.sound(site.Door) {
		all = append(all, &l.counts.SoundWait)
	}
	if late := l.lateGroup(site); late != nil {
		all = append(all, &l.counts.Recovered, &late.Wait)
	}
	return all
}

// sound reports whether a front door is honest, and is named by no event. With one name, every door must be as good.
func (l *Load) sound(door int) bool {
	return l.internet != nil || l.roster.has(door) && !slices.ContainsFunc(l.Scenario.Events, func(e scenario.Event) bool { return slices.Contains(e.Operators, door) })
}

// issued counts a request's first certificate, which a door gave; 0 stands for any.
func (l *Load) issued(door int, site *population.Site, t *ticket, c certificate) {
	if site.Class.Expect == scenario.Rejected {
		l.violations.Addf(judge.WronglyIssued, "%s, of class %s, has a certificate", site.Base(), site.Class.Name)
	}
	if early := time.Until(l.policy.Close(c.Batch)); early > judge.ClockSlack && !l.Scenario.Consortium.IsInstant() {
		l.violations.Addf(judge.Early, "batch %d is not instant, and %s has its certificate %v before the close", c.Batch, site.Base(), early)
	}
	if t.issued, t.owed = true, c.standalone && (l.roster.has(door) || len(l.Scenario.Liars) == 0); t.owed {
		l.claims.addStandalone(c.Entry)
	}
	if !l.Scenario.Load.Awaits(c.Batch) { // so no observer will read the entry
		l.reasons.add(blame{serial: site.Serial, yeses: c.Validators})
	}
	if l.Verified != nil {
		l.Verified(site, c.der)
	}
	l.followers.note(site.Serial, byAudit, endIssued)
	l.count(site, func(counts *judge.Outcomes) { l.countIssued(counts, site, t, c.Batch) })
}

func (l *Load) countIssued(c *judge.Outcomes, site *population.Site, t *ticket, batch uint64) {
	c.Issued++
	*l.counts.EachSecond.At(max(int(time.Since(l.Population.Start()).Seconds()), 0))++
	l.passed[site.Owner] = true
	for _, waits := range l.waits(site) {
		waits.Ended.Add(time.Since(t.started))
	}
	if first := l.Scenario.Load.First; c.Good && batch >= first {
		*l.counts.GoodIssued.At(int(batch - first))++
	}
	if l.Scenario.Load.Awaits(batch) {
		l.lastBatch = max(l.lastBatch, batch)
	}
	if batch > t.batch {
		c.Deferred++
	}
	if owed := l.policy.OpenBatch(t.started.Add(timelyMargin)); c.Good && batch <= owed {
		l.counts.OnTime++
		if owed > l.policy.OpenBatch(t.started) {
			l.counts.Spare++
		}
	}
}

func (l *Load) rejected(site *population.Site, cause, reason string) {
	l.failed(site, cause, reason, func(c *judge.Outcomes) {
		c.Rejected++
		l.passed[site.Owner] = false
	})
}

func (l *Load) unusable(site *population.Site) {
	l.failed(site, "unusable", "included, but its certificate never verified", func(c *judge.Outcomes) { c.Unusable++ })
}

// left counts a request that had no outcome when its client, or the run, stopped waiting.
func (l *Load) left(site *population.Site, cause string) {
	l.failed(site, cause, "left with no outcome: "+cause, func(c *judge.Outcomes) { c.Left++ })
}

// abandon accounts for the requests that are still open at the end.
func (l *Load) abandon(tickets []ticket) {
	for i := range tickets {
		t := &tickets[i]
		switch site := l.Population.Site(t.serial); {
		case t.told != api.Included:
		case t.issued:
			l.neverCompact(&site, t)
		default:
			l.unusable(&site)
		}
	}
}

// neverCompact is for a request that has a certificate, and whose status never had a compact one.
func (l *Load) neverCompact(site *population.Site, t *ticket) {
	if t.owed {
		l.violations.Addf(judge.Stranded, "%s has a standalone certificate of batch %d from an honest door, and never had a compact one", site.Base(), t.batch)
	}
}
