package check

import (
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
)

const (
	// orderGrace is how long an order may take to show its outcome.
	orderGrace = 30 * time.Second
	// spareWait is how long a front door waits for the others once a quorum has passed a name.
	spareWait = 2 * time.Second
	// leastOrderLife is how long an order lasts where periods are short.
	leastOrderLife = 2 * time.Minute
)

// checkOrder tests what an honest front door promises of an ACME order that it has acknowledged.
func (c *checker) checkOrder(s *site) {
	if !s.isACME() || !s.acknowledged || c.liars.Has(s.ackedBy) {
		return
	}
	// The sites' log dates the grounds for each yes.
	if passed := c.validated(s, s.acked.Add(skew).UnixNano()); (passed | c.liars).Len() < c.policy.Quorum {
		c.Violate("P4/early-receipt", "%v was acknowledged by operator %d when only %v had checked it", s, s.ackedBy, passed)
	}
	if s.valid && len(s.entries()) == 0 && !c.mayBeOpen(s.due) {
		c.Violate("P4/bad-receipt", "%v was said to be valid, and has no entry", s)
	}
	c.checkSpare(s)
	c.checkEnd(s)
}

// checkSpare tests that an order has one passer more than a quorum, or waited for one, if so
// many had nothing wrong with them and the site was plain.
func (c *checker) checkSpare(s *site) {
	sound := c.policy.MembersAt(c.policy.OpenBatch(s.ordered)) & c.policy.MembersAt(s.due) &^ c.liars
	for operator, since := range c.troubled {
		if since.Before(s.acked.Add(settling)) {
			sound &^= format.SetOf(operator)
		}
	}
	if s.class != "honest" || !sound.Has(s.door) || sound.Len() <= c.policy.Quorum {
		return
	}
	c.Count("ACME orders that were owed a spare validator", 1)
	// A liar may say that it passed without having looked.
	passed, earlier := c.validated(s, s.acked.Add(skew).UnixNano()), c.validated(s, s.acked.Add(skew-spareWait).UnixNano())
	if (passed|c.liars).Len() <= c.policy.Quorum && (earlier|c.liars).Len() < c.policy.Quorum {
		c.Violate("P4/no-spare", "%v was acknowledged as soon as %v had passed it", s, passed)
	}
}

// checkEnd tests that an order ends once it has an outcome, and by its expiry in any case. While its
// entry may yet be signed, it is not invalid.
func (c *checker) checkEnd(s *site) {
	first := s.id.FirstBatch()
	lifetime, expires := c.policy.Lifetime(first), c.earliestExpiry(first)
	if s.invalid && len(s.entries()) > 0 {
		if s.ended.Before(expires.Add(-skew)) {
			c.Violate("P4/outcomes-differ", "%v is in the log, but its order was invalid %v before it expired", s, expires.Sub(s.ended))
		}
		// The record has only the signatures that were served, but an operator with no fault owes its own.
		due := s.ended.Add(-orderGrace)
		if c.usableAt(s, s.ended, c.faultless(due.Add(-orderGrace), s.ended)).Before(due) {
			c.Violate("P4/outcomes-differ", "%v is in the log, but its order was invalid when its validators had signed, or had no excuse", s)
		}
	}
	if s.invalid && s.ended.Before(c.policy.Close(first+1).Add(-skew)) {
		c.Violate("P4/outcomes-differ", "%v was invalid while a slice could still take it", s)
	}
	last := c.batches[s.due]
	if last == nil || s.obtained {
		return
	}
	due := c.dueFrom(last.seen, s.ended)
	if len(s.entries()) > 0 {
		expires = later(expires, due.Add(time.Duration(lifetime+1)*c.policy.Period)) // after an outage
		due = later(due, c.usableAt(s, expires, 0))
	}
	// Its owner may be told to stay away for part of a period.
	if s.ended.IsZero() || s.ended.Sub(c.dueFrom(due, s.ended)) > orderGrace+c.policy.Period {
		c.Violate("P4/order-hangs", "%v was neither valid nor invalid %v after its outcome or its expiry", s, orderGrace)
	}
}

// earliestExpiry returns when the finalized orders of a batch expire at the earliest. Their second
// lifetime counts from when the first was signed for, which an outage puts off.
func (c *checker) earliestExpiry(first uint64) time.Time {
	lifetime := c.policy.Lifetime(first)
	open := first + lifetime + 1
	for n := first; n <= first+lifetime && c.batches[n] != nil; n++ {
		signed := c.batches[n].seen
		for _, at := range c.batches[n].signedAt {
			signed = earlier(signed, at)
		}
		open = max(open, c.policy.OpenBatch(signed))
	}
	return c.policy.Close(max(open+lifetime, first+uint64(leastOrderLife/c.policy.Period)))
}

// hasExpiredIn reports whether the finalized orders of a batch have surely expired while a later one is open.
func (c *checker) hasExpiredIn(first, open uint64) bool {
	var lifetime uint64
	for n := range open + 1 {
		lifetime = max(lifetime, c.policy.Lifetime(n))
	}
	b := c.batches[first+lifetime]
	if b == nil {
		return false
	}
	// The last f signatures put nothing off: they may be liars', or those of operators that were away.
	signed, times := b.seen, slices.SortedFunc(maps.Values(b.signedAt), time.Time.Compare)
	if honest := len(times) - 1 - (c.policy.Quorum-1)/2; honest >= 0 {
		signed = later(signed, times[honest])
	}
	return open > max(max(first+lifetime+1, c.policy.OpenBatch(signed.Add(skew)))+lifetime, first+uint64(leastOrderLife/c.policy.Period))
}

// usableAt returns when a quorum of the validators of one of a site's entries had signed its batch, or else a time.
// Those that owe a signature count as having given it when the batch was published.
func (c *checker) usableAt(s *site, otherwise time.Time, owing format.Set) time.Time {
	for _, p := range s.entries() {
		var times []time.Time
		for operator := range 64 {
			if !p.validators.Has(operator) {
				continue
			}
			at := otherwise
			if b := c.batches[p.batch]; b != nil && owing.Has(operator) {
				at = earlier(at, b.seen)
			}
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

func earlier(a, b time.Time) time.Time { return slices.MinFunc([]time.Time{a, b}, time.Time.Compare) }
