package upgrade

import (
	"context"
	"slices"

	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// The author of a verdict may have lost its disk since, so a verdict is also known from f+1 holders. So is a rejection.

// Hearsay has, for each hold, the copies of some holders. None is heard twice.
type hearsay map[*hold][]*hold

// add gives a hold that for which an honest holder has now vouched.
func (s hearsay) add(p *policy.Policy, h, theirs *hold) {
	s[h] = append(s[h], theirs)
	vouched := func(says func(*hold) bool) bool {
		return len(s[h])-len(slices.DeleteFunc(slices.Clone(s[h]), says)) > p.Faults()
	}
	for operator := range theirs.Yes.All() {
		if vouched(func(c *hold) bool { return c.Yes.Has(operator) }) {
			h.hear(operator, request.Verdict{})
		}
	}
	if !vouched(func(c *hold) bool { return c.state == tally.Rejected }) {
		return
	}
	h.state = tally.Rejected
	for _, no := range theirs.No {
		if vouched(func(c *hold) bool { return slices.Contains(c.No, no) }) {
			h.note(no.Operator, no.Verdict)
		}
	}
}

// doubted returns the requests that a quorum have passed on the word of too few.
func (s hearsay) doubted(p *policy.Policy) (ids []request.ID) {
	passed := func(h *hold) bool { return h.Yes.Len() >= p.Quorum }
	for h, copies := range s {
		if !passed(h) && slices.ContainsFunc(copies, passed) {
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
