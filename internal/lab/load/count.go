package load

import (
	"fmt"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

// timelyMargin is how long before a close a request must be acknowledged for
// the scenario's on_time bound to cover it.
const timelyMargin = 30 * time.Second

// Requests that are due from just before a fault until a while after it are timed apart.
const beforeFault, afterFault = time.Second, 4 * time.Second

func good(site *population.Site) bool { return site.Class.Expect == scenario.Issued }

// count calls update, with the lock held, on the counts of a site's class.
func (l *Load) count(site *population.Site, update func(*judge.Outcomes)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	update(l.counts.Class(site.Class.Name, good(site)))
}

// failed is count for a request that will have no certificate.
func (l *Load) failed(site *population.Site, t *ticket, reason string, update func(*judge.Outcomes)) {
	l.count(site, func(c *judge.Outcomes) {
		update(c)
		if t.timely {
			l.counts.Missed++
		}
		if c.Good {
			l.counts.NoteSetback(fmt.Sprintf("%s (%s, %v): %.1000s", site.Base(), site.Class.Name, site.Method, strings.ReplaceAll(reason, "\n", ": ")))
		}
	})
}

// An errand is one owner's effort to get a receipt for one site.
type errand struct {
	population.Site
	started   time.Time
	returning bool // the account's last request had passed by then
	putOff    bool
}

func (l *Load) begin(site population.Site) errand {
	l.mu.Lock()
	defer l.mu.Unlock()
	timed := len(l.Scenario.Floods) == 0 || l.Population.Flooded(site.Serial.Batch())
	return errand{Site: site, started: time.Now(), returning: timed && l.passed[site.Owner]}
}

// offered counts an errand that has ended, with a receipt or without.
func (l *Load) offered(e *errand) {
	waited := time.Since(e.Due)
	l.count(&e.Site, func(c *judge.Outcomes) {
		c.Offered++
		if e.Attempt > 1 || e.Attempt == 1 && !e.Rivals {
			c.Renewed++
		}
		if e.putOff {
			c.PutOff++
		}
		if !c.Good {
			return
		}
		*l.counts.GoodOffered.At(e.Serial.Batch())++
		if e.returning {
			l.counts.ReturningAck.Add(waited)
		}
		for i, event := range l.Scenario.Events {
			since := e.Due.Sub(event.Due(l.policy, l.Scenario.Load.First))
			if event.Disables() && -beforeFault <= since && since < afterFault {
				l.counts.FaultAck.At(i).Add(waited)
			}
		}
	})
}

func (l *Load) refused(e *errand, err error) {
	l.offered(e)
	l.failed(&e.Site, &ticket{}, "refused: "+err.Error(), func(c *judge.Outcomes) { c.Refused++ })
}

// acknowledged starts a request's ticket. With no receipt, which ACME need not
// give, the promise runs from the batch that is open.
func (l *Load) acknowledged(e *errand, receipt *request.Receipt) ticket {
	l.offered(e)
	now, site := time.Now(), &e.Site
	t := ticket{serial: site.Serial, attempt: uint8(site.Attempt), batch: l.policy.OpenBatch(now)}
	if receipt != nil {
		t.batch = receipt.Batch
	}
	t.timely = good(site) && l.policy.Close(t.batch).Sub(now) >= timelyMargin
	l.count(site, func(c *judge.Outcomes) {
		l.counts.Ack.Add(now.Sub(e.started))
		l.counts.AckFromDue.Add(now.Sub(site.Due))
		if t.timely {
			l.counts.Timely++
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
		if batch > t.batch && t.timely {
			l.counts.Missed++
		}
	})
}

func (l *Load) rejected(site *population.Site, t *ticket, reason string) {
	l.followers.note(site.Serial, byAudit, endRejected)
	l.failed(site, t, reason, func(c *judge.Outcomes) {
		c.Rejected++
		delete(l.passed, site.Owner)
	})
}

func (l *Load) unusable(site *population.Site, t *ticket) {
	l.failed(site, t, "included, but its certificate never verified", func(c *judge.Outcomes) { c.Unusable++ })
}

// abandon accounts for the requests that are still open at the end.
func (l *Load) abandon(tickets []ticket) {
	for i := range tickets {
		t := &tickets[i]
		if site := l.Population.Site(t.serial); t.included {
			l.unusable(&site, t)
		} else {
			l.violations.Addf(judge.Unsettled, "%s has a receipt for batch %d, and no outcome at the end of the run", site.Base(), t.batch)
		}
	}
}
