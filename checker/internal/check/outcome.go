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
	refused      bool       // the client gave up on getting a receipt
	heldIn       uint64     // the batch of its receipt or, with none, the one that was open
	holders      format.Set // who signed the receipt
	outcome      outcome
	grounds      *grounds // of a rejection

	// How a client ended that may ask anyone: with a certificate, or believing in a rejection.
	obtained, gaveUp bool
	ended            time.Time // when it stopped waiting
	invalid          bool      // its ACME order was

	// Who gave the acknowledgement, and when.
	ackedBy int
	acked   time.Time

	// With no receipt: when an honest door first said that it was being checked, and whether one said that it had lapsed.
	checking time.Time
	lapsed   bool

	// The most windows that an operator had published before it answered so.
	pendingAfter, unknownAfter uint64
	unknownTo                  format.Set
}

type outcome struct {
	State string // empty until there is one
	Batch uint64
}

// grounds are the operators that a status credits with each kind of verdict.
// A no that blames is one that faults the site or the request, and not the operator itself.
type grounds struct{ yes, no, finalNo, blames format.Set }

func (c *checker) readObtained(s *site, l *record.Line) {
	s.gaveUp = s.gaveUp || l.Rejected
	s.ended, s.invalid = l.Time, strings.Contains(l.Error, "the order is invalid")
	if l.Certificate != nil {
		s.obtained = true
		c.readCertificate(s, l.Certificate)
	}
}

func (c *checker) readStatus(s *site, l *record.Line) {
	switch status := l.Status; {
	case c.liars.Has(l.Operator) || !s.hasID():
	case l.Error == "unknownRequest":
		s.unknownAfter = max(s.unknownAfter, l.Published)
		s.unknownTo |= format.SetOf(l.Operator)
	case l.Error == "expired" && l.Time.Before(c.policy.Close(s.id.FirstBatch()).Add(outcomesKept)):
		c.violate("P4/forgotten", "%v: operator %d says that it has expired, within %v of its batch", s, l.Operator, outcomesKept)
	case status == nil:
		c.count("statuses that an operator would not give", 1)
	case status.ID != s.id.String():
		c.violate("P4/outcomes-differ", "%v: operator %d answers about the request %q", s, l.Operator, status.ID)
	case status.State == "pending":
		s.pendingAfter = max(s.pendingAfter, l.Published)
	default:
		c.readOutcome(s, l.Operator, status)
	}
}

func (c *checker) readOutcome(s *site, operator int, status *record.Status) {
	got := outcome{status.State, status.Batch}
	if s.outcome != (outcome{}) && s.outcome != got {
		c.violate("P4/outcomes-differ", "%v: operator %d says %v, and another answer was %v", s, operator, got, s.outcome)
	}
	s.outcome = got
	g, explained := groundsOf(status)
	s.saidYes |= g.yes
	if got.State != "included" && (got.State != "rejected" || !explained) {
		c.violate("P4/no-reason", "%v: operator %d says %q, and not why", s, operator, got.State)
	}
	if got.State == "rejected" {
		c.checkRejection(s, operator, g)
	}
	for _, e := range status.Entries {
		s.told.add(placement{e.Batch, e.Index, format.SetOf(e.Validators...)})
	}
	if status.Certificate != nil {
		c.readCertificate(s, status.Certificate)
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
		if g.no |= by; v.Final {
			g.finalNo |= by
		}
		if v.Problem != "serverInternal" {
			g.blames |= by
		}
		explained = explained && v.Problem != ""
	}
	return g, explained
}

func (c *checker) checkRejection(s *site, operator int, g grounds) {
	if g.yes.Len() >= c.policy.Quorum {
		c.violate("P4/no-reason", "%v: operator %d says that it is rejected, and that %v said yes", s, operator, g.yes)
	}
	// No cut before batch t can have the request, so batch t is a first chance.
	if s.outcome.Batch == s.id.FirstBatch() && !c.someHonest(g.finalNo) {
		c.violate("P4/no-reason", "%v was rejected at its first chance, with final noes from only %v", s, g.finalNo)
	}
	if s.grounds != nil && *s.grounds != g {
		c.violate("P4/outcomes-differ", "%v: operator %d gives the verdicts as %v, and another answer was %v", s, operator, g, *s.grounds)
	}
	s.grounds = &g
}

// checkOutcome tests P4, and that what the owner was told is what the log has.
func (c *checker) checkOutcome(s *site) {
	entries := s.entries()
	slices.SortFunc(entries, func(a, b placement) int { return cmp.Compare(a.index, b.index) })
	entries = slices.Compact(entries)
	c.checkAgainstLog(s, entries)
	if s.gaveUp && len(entries) > 0 {
		c.violate("P4/outcomes-differ", "%v is in the log, but its owner was led to believe that it was rejected", s)
	}
	settled := s.outcome.State != ""
	if settled {
		c.count("requests "+s.outcome.State, 1)
	}
	good := s.expect == "issued"
	if s.acknowledged && !settled && c.owesOutcome(s, s.heldIn) {
		c.violate("P4/unsettled", "%v was acknowledged, and has no outcome", s)
	}
	if settled && (c.batches[s.outcome.Batch] == nil || s.pendingAfter > s.outcome.Batch) {
		c.violate("P4/outcomes-differ", "%v is %v, but that batch is unpublished, or it was pending after it", s, s.outcome)
	}
	if !s.acknowledged {
		return
	}
	if good && s.outcome.State == "rejected" {
		c.violate("P4/good-rejected", "%v was acknowledged for batch %d, and rejected", s, s.heldIn)
	}
	if s.outcome.Batch > s.heldIn+1 || s.pendingAfter > s.heldIn+1 {
		c.violate("P4/unsettled", "%v was acknowledged for batch %d, and has no outcome by the next", s, s.heldIn)
	}
	if s.unknownAfter > s.heldIn || s.unknownTo&s.holders != 0 {
		c.violate("P4/forgotten", "%v has a receipt from %v for batch %d, and was unknown to %v", s, s.holders, s.heldIn, s.unknownTo)
	}
}

// owesOutcome reports whether the run must have settled a request that was held in a batch.
// A bad one may need the second chance that a run which stops at its last close leaves out.
func (c *checker) owesOutcome(s *site, heldIn uint64) bool {
	return s.expect == "issued" || !c.run.Stops || heldIn+1 < c.run.FirstBatch+c.run.Batches
}

// checkAgainstLog takes all of a site's entries, from any source, in log order.
func (c *checker) checkAgainstLog(s *site, entries placements) {
	for _, p := range entries {
		if b := c.batches[p.batch]; b == nil || b.whole && !slices.Contains(s.logged, p) {
			c.violate("P5/not-in-log", "%v: the log does not have its entry at index %d", s, p.index)
		}
	}
	want := outcome{"rejected", s.outcome.Batch}
	if len(entries) > 0 {
		want = outcome{"included", entries[0].batch}
	}
	if s.outcome.State != "" && s.outcome != want {
		c.violate("P4/outcomes-differ", "%v is said to be %v, but by its entries it is %v", s, s.outcome, want)
	}
	for i := 1; i < len(entries); i++ {
		late := s.hasID() && entries[i].batch > s.id.FirstBatch()+c.policy.Lifetime(s.id.FirstBatch())+2
		if late || entries[i].batch == entries[i-1].batch || entries[i].validators&^entries[i-1].validators == 0 {
			c.violate("P4/entered-twice", "%v has entries %v", s, entries)
		}
	}
	if t := s.id.FirstBatch(); len(entries) > 0 && s.hasID() && (want.Batch < t || want.Batch > t+c.policy.Lifetime(t)) {
		c.violate("P1/replayed", "%v was made for batch %d, and entered in batch %d", s, t, want.Batch)
	}
}

// checkOneKey tests that no ACME order is behind the entries of two keys.
func (c *checker) checkOneKey(attempts []*site) {
	entered := map[format.Hash]*site{}
	for _, s := range attempts {
		if s.ordered.IsZero() || len(s.entries()) == 0 {
			continue
		}
		if other := entered[s.lastOrder]; other != nil {
			c.violate("P4/two-keys", "%v has entries for the keys of attempts %d and %d, from one order", s, other.attempt, s.attempt)
		}
		entered[s.lastOrder] = s
	}
}
