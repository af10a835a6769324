package load

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

// timelyMargin is how long before a close an owner must begin, to be owed a
// certificate in that batch.
const timelyMargin = 30 * time.Second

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
	started time.Time
	// served is when it had its receipt, or its first valid name; or zero.
	served time.Time
	// standing has the waits of owners like this one, or is nil.
	standing   *judge.Histogram
	putOff     atomic.Bool
	turnedAway atomic.Bool
	calls      atomic.Int32
	taken      atomic.Pointer[taking]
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
		*l.counts.GoodOffered.At(e.Serial.Batch())++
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

// acknowledged starts a request's ticket. With no receipt, which ACME need not
// give, the promise runs from the batch that is open, or in which its checks began.
func (l *Load) acknowledged(e *errand, receipt *request.HeldReceipt) ticket {
	e.serve()
	l.offered(e)
	now, site := time.Now(), &e.Site
	t := ticket{serial: site.Serial, attempt: uint8(site.Attempt), batch: l.policy.OpenBatch(now), owed: l.policy.OpenBatch(e.started.Add(timelyMargin))}
	t.spare = t.owed > l.policy.OpenBatch(e.started)
	taken := now
	if first := e.taken.Load(); first != nil {
		taken, t.batch = first.at, l.policy.OpenBatch(first.at)
	}
	if receipt != nil {
		t.batch, t.receipt = receipt.Batch, true
	}
	l.count(site, func(c *judge.Outcomes) {
		if e.Flood && receipt == nil { // It has not waited for one.
			return
		}
		l.counts.Ack.Add(now.Sub(e.started))
		l.counts.AckFromDue.Add(taken.Sub(site.Due))
		switch calls := int(e.calls.Load()); {
		case c.Good && e.ACME:
			l.counts.OrderCalls.Add(calls)
			l.passed[site.Owner] = true // its names are valid
		case c.Good && e.putOff.Load():
			l.counts.WaitingCalls.Add(calls)
		}
	})
	return t
}

// issued counts a verified certificate from the given batch.
func (l *Load) issued(site *population.Site, t *ticket, batch uint64) {
	if site.Class.Expect == scenario.Rejected {
		l.violations.Addf(judge.WronglyIssued, "%s, of class %s, has a certificate", site.Base(), site.Class.Name)
	}
	l.followers.note(site.Serial, byAudit, endIssued)
	l.count(site, func(c *judge.Outcomes) {
		c.Issued++
		l.passed[site.Owner] = true
		if first := l.Scenario.Load.First; c.Good && batch >= first {
			*l.counts.GoodIssued.At(int(batch - first))++
		}
		l.lastBatch = max(l.lastBatch, batch)
		l.counts.Download.Add(time.Since(l.policy.Close(batch)))
		if batch > t.batch {
			c.Deferred++
		}
		if c.Good && batch <= t.owed {
			l.counts.OnTime++
			if t.spare {
				l.counts.Spare++
			}
		}
	})
}

func (l *Load) rejected(site *population.Site, cause, reason string) {
	l.followers.note(site.Serial, byAudit, endRejected)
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
		if site := l.Population.Site(t.serial); t.included {
			l.unusable(&site)
		} else if l.cutShort(t.batch) {
			l.unsettled(&site, t.batch, "pending")
		} else {
			l.violations.Addf(judge.Unsettled, "%s has a receipt for batch %d, and no outcome at the end of the run", site.Base(), t.batch)
		}
	}
}
