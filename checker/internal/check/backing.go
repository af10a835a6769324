package check

import "github.com/lantern-trust/lantern/checker/internal/format"

// checkBacking tests that an honest door's receipt followed five yeses or three noes. The sites'
// log dates the grounds for each yes. It has no noes, so those are known only from a rejection.
func (c *checker) checkBacking(s *site) {
	if s.holders == 0 || c.liars.Has(s.ackedBy) {
		return
	}
	passed := c.validated(s, s.acked.Add(skew).UnixNano())
	if (passed | c.liars).Len() >= c.policy.Quorum {
		c.count("receipts after a quorum's checks", 1)
		return
	}
	// Noes that may yet become yeses count in the last quarter of a period of a request's life.
	first := s.id.FirstBatch()
	lastCall := c.policy.OpenBatch(s.acked.Add(skew+c.policy.Period/4))+1 >= first+c.policy.Lifetime(first)
	if s.expect == "issued" && s.outcome.State == "included" && !lastCall {
		c.violate("P4/early-receipt", "%v had its receipt from operator %d when only %v had checked it", s, s.ackedBy, passed)
	}
	if s.grounds == nil {
		return
	}
	// A liar can take its no back, and a fault can keep one from the batch.
	unsure := c.policy.MembersAt(s.heldIn) &^ c.faultless(s.sent, c.policy.Close(s.heldIn+1))
	if !c.someHonest(s.grounds.blames | unsure) {
		c.violate("P4/early-receipt", "%v had its receipt from operator %d when only %v had passed it, and ended with noes from only %v", s, s.ackedBy, passed, s.grounds.blames)
	}
}

// checkLapse tests what is promised of a native request that never got a receipt.
func (c *checker) checkLapse(s *site) {
	if s.acknowledged {
		return
	}
	if s.lapsed && (len(s.entries()) > 0 || s.grounds != nil && c.someHonest(s.grounds.blames)) {
		c.violate("P4/false-lapse", "%v was said to have lapsed, but it is in the log, or was rejected for cause", s)
	}
	if s.checking.IsZero() {
		return
	}
	c.count("requests that were checked, and had no receipt", 1)
	heldIn := c.policy.OpenBatch(s.checking.Add(skew))
	if s.outcome.State == "" && c.owesOutcome(s, heldIn) || s.outcome.Batch > heldIn+1 || s.pendingAfter > heldIn+1 {
		c.violate("P4/unsettled", "%v was being checked in batch %d, and has no outcome by the next", s, heldIn)
	}
	if s.unknownAfter > heldIn {
		c.violate("P4/forgotten", "%v was being checked in batch %d, and was unknown to %v", s, heldIn, s.unknownTo)
	}
	if s.expect == "issued" && s.grounds != nil && (!c.Lapses || s.grounds.no&^c.liars != 0) {
		c.violate("P4/good-rejected", "%v was being checked in batch %d, and was rejected with noes from %v", s, heldIn, s.grounds.no)
	}
}

// someHonest reports whether a set has more operators than may be faulty.
func (c *checker) someHonest(set format.Set) bool {
	return set.Len() > len(c.policy.Operators)-c.policy.Quorum
}
