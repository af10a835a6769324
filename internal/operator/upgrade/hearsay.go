package upgrade

import (
	"context"
	"slices"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// The author of a yes may have lost its disk since, so a yes is also known from f+1 holders.

// Hearsay has, for each hold, the yeses that each of some holders knows. None is heard twice.
type hearsay map[*hold][]policy.Set

// add gives a hold the yeses for which an honest holder has now vouched.
func (s hearsay) add(p *policy.Policy, h *hold, yeses policy.Set) {
	s[h] = append(s[h], yeses)
	for operator := range yeses.All() {
		vouchers := 0
		for _, known := range s[h] {
			if known.Has(operator) {
				vouchers++
			}
		}
		if vouchers > p.Faults() {
			h.hear(operator, request.Verdict{})
		}
	}
}

// doubted returns the requests that a quorum have passed on the word of too few.
func (s hearsay) doubted(p *policy.Policy) (ids []request.ID) {
	isQuorum := func(yeses policy.Set) bool { return yeses.Len() >= p.Quorum }
	for h, said := range s {
		if !isQuorum(h.Yes) && slices.ContainsFunc(said, isQuorum) {
			ids = append(ids, h.id)
		}
	}
	return ids
}

// mayLackYeses reports whether more yeses could change this operator's verdict. Its own disk may be old.
func (u *Upgrade) mayLackYeses(h *hold) bool {
	return !h.isSettled() && !u.isAccountSettled(h) && h.objectors().Len() <= u.Log.Policy().Faults()
}

// confirm asks all members, however slow, for the yeses to some requests. It follows a whole list, so that it holds up no other.
func (a *adopter) confirm(ctx context.Context, ids []request.ID) error {
	for some := range slices.Chunk(ids, fetchSize) {
		var holds []*hold
		for _, id := range some {
			if h, err := a.owed(id); err != nil {
				return err
			} else if h != nil && a.mayLackYeses(h) {
				holds = append(holds, &hold{id: id, Request: h.Request})
			}
		}
		said := hearsay{}
		for peer := range a.members.All() {
			a.fetchFrom(ctx, peer, slices.DeleteFunc(slices.Clone(holds), a.wasPassed), said)
		}
		if err := a.holdings.put(holds...); err != nil {
			return err
		}
	}
	return nil
}
