package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// outcomesKept is how long any operator must still give an outcome.
const outcomesKept = 7 * 24 * time.Hour

// answers is what a site's owner was told.
type answers struct {
	acknowledged bool
	refused      bool       // the client gave up, with no reason about its site
	valid        bool       // its finalize said so
	due          uint64     // the last batch that its acknowledgement allows for its first entry
	signers      format.Set // of the slice that acknowledged it
	ackedBy      int
	acked        time.Time

	// What honest operators said: the batch of its first entry, and which of them rejected it.
	included   *uint64
	rejectedBy format.Set
	// The first certificate that an honest door gave.
	complete  placement
	completed time.Time
	cosigners format.Set // if it is standalone

	// How a client ended that may ask anyone: with a certificate, or believing in a rejection.
	obtained, gaveUp bool
	ended            time.Time    // when it stopped waiting
	invalid          bool         // its ACME order was
	failure          *record.Line // the ack or obtained line with its client's last error

	// The most windows that an operator had published before it said that it was pending or rejected, or unknown.
	outsideAfter, unknownAfter uint64
	unknownTo                  format.Set // after its acknowledgement

	// The operators that rejected it for its age alone, and so say that it has no entry.
	lapsedAt format.Set
}

// mayHaveLapsed reports whether a request is an ACME order that was promised no entry, and is past a deadline.
func (s *site) mayHaveLapsed(now, deadline time.Time) bool {
	return s.isACME() && !s.valid && !s.acknowledged && now.Add(skew).After(deadline)
}

// grounds are the operators that a status credits with each kind of verdict.
// A no that blames is one that faults the site or the request, and not the operator itself.
type grounds struct{ yes, no, blames format.Set }

func (c *checker) readObtained(s *site, l *record.Line) {
	s.gaveUp = s.gaveUp || l.Rejected
	s.ended, s.invalid = l.Time, strings.Contains(l.Error, "the order is invalid")
	if l.Error != "" {
		s.failure = l
	}
	if l.Certificate != nil {
		s.obtained = true
		c.readCertificate(s, l.Certificate, l.Time, c.liars == 0 || s.valid)
	}
}

func (c *checker) readStatus(s *site, l *record.Line) {
	switch status := l.Status; {
	case c.liars.Has(l.Operator) || !s.hasID():
	case l.Error == "unknownRequest":
		s.unknownAfter = max(s.unknownAfter, l.Published)
		if l.Time.After(s.acked) {
			s.unknownTo |= format.SetOf(l.Operator)
		}
	case l.Error == "expired" && s.acknowledged && l.Time.After(s.acked) && l.Time.Before(c.policy.Close(s.id.FirstBatch()).Add(outcomesKept)):
		c.Violate("P4/forgotten", "%v: operator %d says that it has expired, within %v of its batch", s, l.Operator, outcomesKept)
	case status == nil:
		c.Count("statuses that an operator would not give", 1)
	case status.ID != s.id.String():
		c.Violate("P4/outcomes-differ", "%v: operator %d answers about the request %q", s, l.Operator, status.ID)
	case status.State == "included":
		c.readIncluded(s, l)
	default:
		s.outsideAfter = max(s.outsideAfter, l.Published)
		g, explained := groundsOf(status)
		if s.saidYes |= g.yes; status.State == "pending" {
			return
		}
		if status.State != "rejected" || !explained {
			c.Violate("P4/no-reason", "%v: operator %d says %q, and not why", s, l.Operator, status.State)
		}
		c.checkRejection(s, l, g)
	}
}

func (c *checker) readIncluded(s *site, l *record.Line) {
	if s.included != nil && *s.included != l.Status.Batch {
		c.Violate("P4/outcomes-differ", "%v: operator %d says that it is in batch %d, and another answer was %d", s, l.Operator, l.Status.Batch, *s.included)
	}
	s.included = new(l.Status.Batch)
	for _, e := range l.Status.Entries {
		s.told.add(placementOf(e))
	}
	if l.Inclusion != nil {
		if err := c.readInclusion(s, l); err != nil {
			c.Violate("P4/bad-receipt", "%v, from operator %d: %v", s, l.Operator, err)
		}
	}
	if l.Status.Certificate != nil {
		c.readCertificate(s, l.Status.Certificate, l.Time, true)
	}
}

// groundsOf also reports whether the status explains itself, and each no.
func groundsOf(status *record.Status) (g grounds, explained bool) {
	explained = status.Detail != ""
	for _, v := range status.Verdicts {
		by := format.SetOf(v.Operator)
		if v.Yes {
			g.yes |= by
			continue
		}
		if g.no |= by; v.Problem != "serverInternal" {
			g.blames |= by
		}
		explained = explained && v.Problem != ""
	}
	return g, explained
}

// checkRejection tests that a front door gave up only on a request that a quorum could not pass.
func (c *checker) checkRejection(s *site, l *record.Line, g grounds) {
	s.rejectedBy |= format.SetOf(l.Operator)
	if g.yes.Len() >= c.policy.Quorum {
		c.Violate("P4/no-reason", "%v: operator %d says that it is rejected, and that %v said yes", s, l.Operator, g.yes)
	}
	// A liar may withhold its no, and a fault may keep one from the door.
	unsure := c.policy.MembersAt(c.policy.OpenBatch(l.Time)) &^ c.faultless(s.sent, l.Time)
	if g.blames&^c.liars == 0 || !c.deniesQuorum(g.blames|unsure, s.sent, l.Time) {
		s.lapsedAt |= format.SetOf(l.Operator)
		if !s.mayHaveLapsed(l.Time, c.policy.Close(s.id.FirstBatch()+1)) {
			c.Violate("P4/no-reason", "%v: operator %d rejected it when only %v had faulted it", s, l.Operator, g.blames)
		}
	}
	if s.expect == "issued" {
		c.Violate("P4/good-rejected", "%v was rejected by operator %d, with noes from %v", s, l.Operator, g.no)
	}
}

// deniesQuorum reports whether the other members were short of a quorum, in some batch that was open between two times.
func (c *checker) deniesQuorum(out format.Set, from, to time.Time) bool {
	for batch := c.policy.OpenBatch(to); ; batch-- {
		if (c.policy.MembersAt(batch) &^ out).Len() < c.policy.Quorum {
			return true
		}
		// The batch before stayed open until its window came.
		if b := c.batches[batch-1]; batch <= c.policy.OpenBatch(from) && (b == nil || b.seen.Add(skew).Before(from)) {
			return false
		}
	}
}

// checkOutcome tests P4, and that what the owner was told is what the log has.
func (c *checker) checkOutcome(s *site) {
	entries := s.entries()
	slices.SortFunc(entries, func(a, b placement) int { return cmp.Compare(a.index, b.index) })
	entries = slices.Compact(entries)
	if s.rejectedBy != 0 {
		c.Count("requests rejected", 1)
	}
	if len(entries) == 0 {
		c.checkLeftOut(s)
		return
	}
	c.Count("requests included", 1)
	c.checkAgainstLog(s, entries)
	first := entries[0].batch
	if s.gaveUp {
		c.Violate("P4/outcomes-differ", "%v is in the log, but its owner was led to believe that it was rejected", s)
	}
	if s.included != nil && *s.included != first || s.outsideAfter > first {
		c.Violate("P4/outcomes-differ", "%v is in batch %d, but an operator named another, or had published it and said that it was not included", s, first)
	}
	if s.acknowledged && (first > s.due || s.included == nil && !c.mayBeOpen(first)) {
		c.Violate("P4/unsettled", "%v was due by batch %d, and no operator said that it was included by then", s, s.due)
	}
	if s.lapsedAt != 0 {
		c.Violate("P4/no-reason", "%v is in batch %d, and %v rejected it for its age", s, first, s.lapsedAt)
	}
	if s.unknownAfter > first || s.unknownTo&s.signers != 0 {
		c.Violate("P4/forgotten", "%v is in batch %d, signed by %v, and was unknown to %v", s, first, s.signers, s.unknownTo)
	}
}

// checkLeftOut tests a request that has no entry. Only an ACME order can end so after its acknowledgement.
func (c *checker) checkLeftOut(s *site) {
	switch {
	case s.included != nil:
		c.Violate("P4/outcomes-differ", "%v is said to be included, and has no entry", s)
	case !s.acknowledged:
	case s.expect == "issued" && s.invalid:
		c.Violate("P4/good-rejected", "%v was acknowledged, and its order became invalid", s)
	case !s.invalid && (s.expect == "issued" || !c.mayBeOpen(s.due)):
		c.Violate("P4/unsettled", "%v was acknowledged, and has no outcome", s)
	}
}

// entriesForADoor is how many one front door can get for a request.
const entriesForADoor = 3

// checkAgainstLog takes all of a site's entries, from any source, in log order.
func (c *checker) checkAgainstLog(s *site, entries placements) {
	for i, p := range entries {
		if b := c.batches[p.batch]; b == nil && !c.mayBeOpen(p.batch) || b != nil && b.whole && !slices.Contains(s.logged, p) {
			c.Violate("P5/not-in-log", "%v: the log does not have its entry at index %d", s, p.index)
		}
		if t := s.id.FirstBatch(); s.hasID() && (p.batch < t || p.batch >= t+c.policy.Lifetime(t) && (i == 0 || !s.isACME() || c.hasExpiredIn(t, p.batch))) {
			c.Violate("P1/replayed", "%v was made for batch %d, and entered in batch %d", s, t, p.batch)
		}
	}
	// A yes counts only in its own batch, and those who know of a complete entry say no. A liar may hide its signature from them.
	// Its signatures may also be on different heads, and an entry with a new validator then gains a standalone form.
	last := entries[len(entries)-1]
	gains := last.validators&^s.complete.validators != 0 && (s.cosigners&^c.liars).Len() < c.policy.Quorum
	needless := !gains && (s.complete.validators&^c.liars).Len() >= c.policy.Quorum && last.batch > c.policy.OpenBatch(s.completed.Add(skew))
	if needless || len(entries) > entriesForADoor*c.policy.Highest() {
		c.Violate("P4/entered-twice", "%v has entries %v", s, entries)
	}
	c.Count("further entries of a request", len(entries)-1)
}

// checkOneKey tests that no ACME order is behind the entries of two keys.
func (c *checker) checkOneKey(attempts []*site) {
	entered := map[format.Hash]*site{}
	for _, s := range attempts {
		if s.ordered.IsZero() || len(s.entries()) == 0 {
			continue
		}
		if other := entered[s.lastOrder]; other != nil {
			c.Violate("P4/two-keys", "%v has entries for the keys of attempts %d and %d, from one order", s, other.attempt, s.attempt)
		}
		entered[s.lastOrder] = s
	}
}
