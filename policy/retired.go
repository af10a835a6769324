package policy

import "time"

// RetiredSince returns the operators of a batch whose cosigning keys p no longer has.
func (p *Policy) RetiredSince(batch uint64) (retired Set) {
	for _, then := range p.At(batch).Operators {
		if now := p.Operator(then.Number); now == nil || !now.CosignKey.Equal(then.CosignKey) {
			retired = retired.With(then.Number)
		}
	}
	return retired
}

// EndsSlicesOf reports whether so many of a batch's keys are retired under p that a
// standalone certificate which was signed on one of its slices may no longer verify.
func (p *Policy) EndsSlicesOf(batch uint64) bool {
	return p.At(batch).Instant && p.Quorum-p.RetiredSince(batch).Len() <= p.Faults()
}

// Replacement returns when owners are to replace the certificates that were signed on a batch's
// slices, or zero times if they need not. No one amendment can end those, so they have a seventh
// of their life from the first that retires a key, unless one that does end them comes sooner.
func (p *Policy) Replacement(batch uint64) (from, by time.Time) {
	if !p.At(batch).Instant {
		return from, by
	}
	var ended time.Time
	for q := p; q.RetiredSince(batch) != 0; q = q.Previous() {
		from = p.Opening(q.First()) // Until then, the same keys would sign the successor.
		by = from.Add(time.Duration(p.WindowLength) * p.Period / 7)
		if q.EndsSlicesOf(batch) {
			ended = p.Close(q.First())
		}
	}
	if !ended.IsZero() && ended.Before(by) {
		by = ended
	}
	return from, by
}
