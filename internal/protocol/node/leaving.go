package node

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An ACME order can get a yes only from those that passed its challenges, and the yes of one
// that leaves is void in the next batch. So in the last batch of such an operator, the first
// chance of an order may be its only one, and the report waits for its verdicts.

func isOrder(r *request.Request) bool { return r.Method == request.ACME && r.Revocation == nil }

// awaitsLeavers reports whether a report made now could cut off an order that needs an operator
// that leaves. It waits for at most the policy's patience, out of the batch's budget.
func (c *closer) awaitsLeavers() bool {
	leaving := c.Policy.Members() &^ c.newest.At(c.batch+1).Members()
	if leaving == 0 || !c.patience.isFresh() {
		return false
	}
	if !c.due(c.recountAt) {
		return true
	}
	c.recountAt = c.now.Add(c.pace.gossip)
	c.due(c.recountAt)
	awaited := c.peers.up()
	if c.patience.isPatient(c.peers.resumedAt) { // Those who are absent may be about to return too.
		awaited = c.Policy.Members()
	}
	awaited &^= c.usable.Reporters() // A report has closed its author's lane.
	needsLeaver := func(slot lane.Slot) bool { return c.needsOneOf(leaving, slot, awaited) }
	for _, p := range c.lanes.parcels {
		if p.hasOrder && p.Batch <= c.batch && c.lanes.vouched(p) && slices.ContainsFunc(p.Slots, needsLeaver) {
			return true
		}
	}
	return false
}

// needsOneOf reports whether a new request lacks yeses that the awaited could still give, and
// may then have one of these operators among them.
func (c *closer) needsOneOf(operators policy.Set, slot lane.Slot, awaited policy.Set) bool {
	yes := c.lanes.At(slot).Yes
	most := yes | awaited&^c.lanes.Objectors(slot)
	return !c.lanes.IsTallied(slot) && yes.Len() < c.Policy.Quorum && most.Len() >= c.Policy.Quorum && most&operators != 0
}
