package check

import (
	"path"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// readAck finds the batch by which a request's outcome is due.
func (c *checker) readAck(s *site, l *record.Line) {
	if l.Error != "" {
		s.refused, s.lapsed = true, format.SetOf(l.Lapsed...)&^c.liars != 0
		if !c.liars.Has(l.CheckingAt) {
			s.checking = l.Checking
		}
		c.count("refusals", 1)
		return
	}
	if s.isACME() && !c.readOrder(s, l) {
		return
	}
	s.acknowledged, s.heldIn = true, c.policy.OpenBatch(l.Time.Add(skew))
	s.ackedBy, s.acked = l.Operator, l.Time
	if c.outages.cover(s.sent, l.Time) {
		c.violate("P4/without-quorum", "%v was sent and acknowledged while too few operators were running", s)
	}
	switch {
	case l.Receipt != nil:
		c.readReceipt(s, l)
	case s.isACME():
		c.count("ACME orders that were finalized with no receipt", 1)
	default:
		c.violate("P4/bad-receipt", "%v was acknowledged with no receipt", s)
	}
}

// readNewOrder notes an ACME order, whose ID ends its URL.
func (c *checker) readNewOrder(s *site, l *record.Line) {
	var order format.Hash
	err := order.UnmarshalText([]byte(path.Base(l.Order)))
	if err != nil && !c.liars.Has(l.Operator) {
		c.violate("record/inconsistent", "%v: the URL %q does not end in an order's ID", s, l.Order)
	}
	if l.Time.After(s.ordered) {
		s.lastOrder, s.ordered, s.door = order, l.Time, l.Operator
	}
}

// readOrder learns the IDs of an ACME order, and reports whether its owner was
// promised anything. A lying front door promises only what its receipt proves.
func (c *checker) readOrder(s *site, l *record.Line) bool {
	var id format.ID
	var order format.Hash
	bound := id.UnmarshalText([]byte(l.ID)) == nil && order.UnmarshalText([]byte(path.Base(l.Order))) == nil &&
		id == c.policy.RequestID(id.FirstBatch(), order, s.keyHash)
	if c.liars.Has(l.Operator) {
		if !bound || l.Receipt == nil {
			return false
		}
		if _, err := c.receipts.Verify(l.Receipt, id); err != nil {
			return false
		}
	}
	if !bound {
		c.violate("P4/bad-receipt", "%v: the ID %q is not that of its order and key", s, l.ID)
		return false
	}
	s.id, s.order = id, order
	return true
}

func (c *checker) readReceipt(s *site, l *record.Line) {
	holders, err := c.receipts.Verify(l.Receipt, s.id)
	if err != nil {
		c.violate("P4/bad-receipt", "%v: %v", s, err)
		return
	}
	if l.Receipt.Batch > s.heldIn && holders&^c.liars&^c.wrongClocks != 0 {
		c.violate("P4/bad-receipt", "%v has a receipt for batch %d, which was not open yet", s, l.Receipt.Batch)
	}
	if disabled := holders & c.disabledThroughout(s.sent, l.Time); disabled != 0 {
		c.violate("P4/not-on-disk", "%v is held by operators %v, which could not write", s, disabled)
	}
	s.holders, s.heldIn = holders, l.Receipt.Batch
	c.count("receipts", 1)
	if s.isACME() {
		c.count("receipts of ACME orders", 1)
	}
}
