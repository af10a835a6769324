package check

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
)

const (
	// orderGrace is how long an order may take to show its outcome.
	orderGrace = 30 * time.Second
	// leastOrderLife is how long an order lasts where periods are short.
	leastOrderLife = 2 * time.Minute
)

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

// checkEnd tests that an order ends once it has an outcome, and by its expiry in any case. While its
// entry may yet be signed, it is not invalid.
func (c *checker) checkEnd(s *site) {
	first := s.id.FirstBatch()
	lifetime := c.policy.Lifetime(first)
	expires := c.policy.Close(first + max(2*lifetime+1, uint64(leastOrderLife/c.policy.Period)))
	if s.invalid && len(s.entries()) > 0 && (s.ended.Before(expires.Add(-skew)) || c.usableAt(s, s.ended).Before(s.ended.Add(-orderGrace))) {
		c.violate("P4/outcomes-differ", "%v is in the log, but its order was invalid before it expired, or with its signatures there", s)
	}
	second := c.batches[s.heldIn+1]
	if second == nil || s.obtained {
		return
	}
	due := c.dueFrom(second.seen, s.ended)
	if len(s.entries()) > 0 {
		expires = later(expires, due.Add(time.Duration(lifetime+1)*c.policy.Period)) // after an outage
		due = later(due, c.usableAt(s, expires))
	}
	// Its owner may be told to stay away for part of a period.
	if s.ended.IsZero() && !c.run.Stops || s.ended.Sub(c.dueFrom(due, s.ended)) > orderGrace+c.policy.Period {
		c.violate("P4/order-hangs", "%v was neither valid nor invalid %v after its outcome or its expiry", s, orderGrace)
	}
}

// usableAt returns when a quorum of the validators of one of a site's entries had signed its batch, or else a time.
func (c *checker) usableAt(s *site, otherwise time.Time) time.Time {
	for _, p := range s.entries() {
		var times []time.Time
		for operator := range 64 {
			if !p.validators.Has(operator) {
				continue
			}
			at := otherwise
			for n := p.batch; c.batches[n] != nil; n++ {
				if signed, ok := c.batches[n].signedAt[operator]; ok && signed.Before(at) {
					at = signed
				}
			}
			times = append(times, at)
		}
		if slices.SortFunc(times, time.Time.Compare); len(times) >= c.policy.Quorum {
			otherwise = times[c.policy.Quorum-1]
		}
	}
	return otherwise
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }
