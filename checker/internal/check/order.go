package check

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
)

// orderGrace is how long after its second batch an order may wait for signatures.
const orderGrace = 30 * time.Second

// checkOrder tests what an honest front door promises of an ACME order that it has acknowledged.
func (c *checker) checkOrder(s *site) {
	if !s.isACME() || !s.acknowledged || c.liars.Has(s.ackedBy) {
		return
	}
	// An order may be valid before its door has the receipt.
	valid := slices.ContainsFunc(s.certified, func(p placement) bool { return c.batches[p.batch].seen.Before(s.acked.Add(skew)) })
	if s.holders == 0 && !valid && s.ackedBy == s.door && !c.lostDisk(operatorSource(s.door), s.ordered, s.acked) {
		c.violate("P4/bad-receipt", "%v was acknowledged by its own front door, with no receipt", s)
	}
	c.checkSpare(s)
	c.checkEnd(s)
}

// checkSpare tests that an order has one passer more than a quorum, if so many had
// nothing wrong with them and the site was plain.
func (c *checker) checkSpare(s *site) {
	sound := c.policy.MembersAt(c.policy.OpenBatch(s.ordered)) & c.policy.MembersAt(s.heldIn+1) &^ c.liars
	for operator, since := range c.troubled {
		if since.Before(s.acked.Add(settling)) {
			sound &^= format.SetOf(operator)
		}
	}
	if s.class != "honest" || !sound.Has(s.door) || sound.Len() <= c.policy.Quorum {
		return
	}
	c.count("ACME orders that were owed a spare validator", 1)
	// A liar may say that it passed without having looked.
	if passed := c.validated(s, s.acked.Add(skew).UnixNano()); (passed | c.liars).Len() <= c.policy.Quorum {
		c.violate("P4/no-spare", "%v was acknowledged when only %v had passed it", s, passed)
	}
}

// checkEnd tests that an order ends, and is not called invalid while its entry may yet be signed.
func (c *checker) checkEnd(s *site) {
	second := c.batches[s.heldIn+1]
	if s.invalid && len(s.entries()) > 0 && (second == nil || s.ended.Before(c.policy.Close(second.Number).Add(orderGrace-skew))) {
		c.violate("P4/outcomes-differ", "%v is in the log, but its order was invalid before its time was up", s)
	}
	if second == nil || s.obtained {
		return
	}
	// Its owner may be told to stay away for part of a period.
	if s.ended.IsZero() && !c.run.Stops || s.ended.Sub(c.dueFrom(second.seen, s.ended)) > orderGrace+c.policy.Period {
		c.violate("P4/order-hangs", "%v was neither valid nor invalid %v after batch %d", s, orderGrace, second.Number)
	}
}
