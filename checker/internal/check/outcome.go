package check

import (
	"cmp"
	"slices"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// answers is what a site's owner was told.
type answers struct {
	acknowledged bool
	refused      bool // the client gave up on getting a receipt
	hasReceipt   bool
	obtained     bool       // a client that may ask anyone came to an end
	receiptBatch uint64     // valid with hasReceipt
	holders      format.Set // who signed the receipt
	outcome      outcome

	// The most windows that an operator had published before it answered so.
	pendingAfter, unknownAfter uint64
	unknownTo                  format.Set
}

type outcome struct {
	State string // empty until there is one
	Batch uint64
}

func (c *checker) readAck(s *site, l *record.Line) {
	if l.Error != "" {
		s.refused = true
		c.count("refusals", 1)
		return
	}
	s.acknowledged = true
	if c.withinOutage(s.sent, l.Time) {
		c.violate("P4/without-quorum", "%v was sent and acknowledged while too few operators were running", s)
	}
	if l.Receipt != nil {
		s.hasReceipt, s.receiptBatch = true, l.Receipt.Batch
	}
	if s.isACME() {
		c.count("ACME orders, whose receipts cannot be checked", 1)
		return
	}
	if l.Receipt == nil {
		c.violate("P4/bad-receipt", "%v was acknowledged with no receipt", s)
		return
	}
	var err error
	if s.holders, err = c.receipts.Verify(l.Receipt, s.id); err != nil {
		c.violate("P4/bad-receipt", "%v: %v", s, err)
		return
	}
	c.count("receipts", 1)
}

func (c *checker) readObtained(s *site, l *record.Line) {
	s.obtained = true
	if l.Certificate != nil {
		c.readCertificate(s, l.Certificate)
	}
}

func (c *checker) readStatus(s *site, l *record.Line) {
	switch status := l.Status; {
	case c.liars.Has(l.Operator):
	case l.Error == "unknownRequest":
		s.unknownAfter = max(s.unknownAfter, l.Published)
		s.unknownTo |= format.SetOf(l.Operator)
	case status == nil:
		c.count("statuses that an operator would not give", 1)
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
	explained := status.Detail != "" && status.ID == s.id.String()
	var yes format.Set
	for _, v := range status.Verdicts {
		if v.Yes {
			yes |= format.SetOf(v.Operator)
		}
		explained = explained && (v.Yes || v.Problem != "")
	}
	s.saidYes |= yes
	if got.State == "rejected" && yes.Len() >= c.policy.Quorum {
		c.violate("P4/no-reason", "%v: operator %d says that it is rejected, and that %v said yes", s, operator, yes)
	}
	if got.State != "included" && (got.State != "rejected" || !explained) {
		c.violate("P4/no-reason", "%v: operator %d says %q, and not why", s, operator, got.State)
	}
	for _, e := range status.Entries {
		s.told.add(placement{e.Batch, e.Index, format.SetOf(e.Validators...)})
	}
	if status.Certificate != nil {
		c.readCertificate(s, status.Certificate)
	}
}

// checkOutcome tests P4, and that what the owner was told is what the log has.
func (c *checker) checkOutcome(s *site) {
	entries := slices.Concat(s.logged, s.certified, s.told)
	slices.SortFunc(entries, func(a, b placement) int { return cmp.Compare(a.index, b.index) })
	entries = slices.Compact(entries)
	c.checkAgainstLog(s, entries)
	if s.isACME() && len(entries) > 0 {
		s.outcome = outcome{"included", entries[0].batch}
	}
	settled := s.outcome.State != ""
	if settled {
		c.count("requests "+s.outcome.State, 1)
	}
	if s.acknowledged && !settled && (!s.isACME() || !s.obtained) {
		c.violate("P4/unsettled", "%v was acknowledged, and has no outcome", s)
	}
	if settled && (c.batches[s.outcome.Batch] == nil || s.pendingAfter > s.outcome.Batch) {
		c.violate("P4/outcomes-differ", "%v is %v, but that batch is unpublished, or it was pending after it", s, s.outcome)
	}
	if !s.hasReceipt {
		return
	}
	if s.outcome.Batch > s.receiptBatch+1 || s.pendingAfter > s.receiptBatch+1 {
		c.violate("P4/unsettled", "%v has a receipt for batch %d, and no outcome by the next", s, s.receiptBatch)
	}
	if s.unknownAfter > s.receiptBatch || s.unknownTo&s.holders != 0 {
		c.violate("P4/forgotten", "%v has a receipt from %v for batch %d, and was unknown to %v", s, s.holders, s.receiptBatch, s.unknownTo)
	}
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
	if len(entries) > 2 || len(entries) == 2 && (entries[1].batch != entries[0].batch+1 || entries[1].validators&^entries[0].validators == 0) {
		c.violate("P4/entered-twice", "%v has entries %v", s, entries)
	}
	if t := s.id.FirstBatch(); len(entries) > 0 && !s.isACME() && (want.Batch < t || want.Batch >= t+c.policy.Lifetime) {
		c.violate("P1/replayed", "%v was made for batch %d, and entered in batch %d", s, t, want.Batch)
	}
}
