package check

import (
	"errors"
	"fmt"
	"path"

	"github.com/lantern-trust/lantern/checker/internal/format"
	"github.com/lantern-trust/lantern/checker/internal/record"
)

// readAck finds the batch by which a request must be in the log.
func (c *checker) readAck(s *site, l *record.Line) {
	if l.Error != "" {
		s.refused, s.gaveUp, s.failure = !l.Rejected, l.Rejected, l
		c.Count("requests with no acknowledgement", 1)
		return
	}
	if s.isACME() && !c.readOrder(s, l) {
		return
	}
	s.acknowledged, s.due = true, c.policy.OpenBatch(l.Time.Add(skew))
	s.ackedBy, s.acked = l.Operator, l.Time
	if c.outages.cover(s.sent, l.Time) {
		c.Violate("P4/without-quorum", "%v was sent and acknowledged while too few operators were running", s)
	}
	if s.isACME() {
		if s.valid = l.State == "valid"; !s.valid {
			s.due++
		}
		c.Count("ACME orders whose finalize said "+l.State, 1)
		return
	}
	if l.Inclusion == nil && l.Certificate != nil { // Its batch has closed.
		c.readCertificate(s, l.Certificate, l.Time, !c.liars.Has(l.Operator))
		return
	}
	if err := c.readInclusion(s, l); err != nil {
		c.Violate("P4/bad-receipt", "%v: %v", s, err)
		return
	}
	s.signers, s.due = format.SetOf(l.Inclusion.Signers...), l.Inclusion.Entry.Batch
	if disabled := s.signers & c.disabledThroughout(s.sent, l.Time); disabled != 0 {
		c.Violate("P4/not-on-disk", "%v is signed for by operators %v, which could not write", s, disabled)
	}
	c.Count("acknowledgements by a signed slice", 1)
}

// readInclusion verifies a line's inclusion, and notes the entry that it promises.
func (c *checker) readInclusion(s *site, l *record.Line) error {
	in := l.Inclusion
	if in == nil {
		return errors.New("there is no inclusion")
	}
	head, signers := c.slices[in.Slice], format.SetOf(in.Signers...)
	if head == nil || signers&^head.signers != 0 || signers.Len() < c.policy.Quorum {
		return fmt.Errorf("its slice is unknown, or %v are not a quorum of its signers", signers)
	}
	if err := c.policy.VerifyInclusion(s.entry, in.Entry, in.Path, head.Slice); err != nil {
		return err
	}
	s.told.add(placementOf(in.Entry))
	s.noteSigned(placementOf(in.Entry), l.Time)
	return nil
}

// readNewOrder notes an ACME order, whose ID ends its URL.
func (c *checker) readNewOrder(s *site, l *record.Line) {
	var order format.Hash
	err := order.UnmarshalText([]byte(path.Base(l.Order)))
	if err != nil && !c.liars.Has(l.Operator) {
		c.Violate("record/inconsistent", "%v: the URL %q does not end in an order's ID", s, l.Order)
	}
	if l.Time.After(s.ordered) {
		s.lastOrder, s.ordered, s.door = order, l.Time, l.Operator
	}
}

// readOrder learns the IDs of an ACME order, and reports whether its owner was
// promised anything. A lying front door's word is no promise.
func (c *checker) readOrder(s *site, l *record.Line) bool {
	if c.liars.Has(l.Operator) {
		return false
	}
	var id format.ID
	var order format.Hash
	if id.UnmarshalText([]byte(l.ID)) != nil || order.UnmarshalText([]byte(path.Base(l.Order))) != nil ||
		id != c.policy.RequestID(id.FirstBatch(), order, s.keyHash) {
		c.Violate("P4/bad-receipt", "%v: the ID %q is not that of its order and key", s, l.ID)
		return false
	}
	s.id, s.order = id, order
	return true
}
