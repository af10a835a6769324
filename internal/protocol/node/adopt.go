package node

import (
	"maps"
	"math"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// The tally ages every yes, and only its author can renew one. But a revocation has no CAA
// check to grow old: once a quorum has passed it, it is owed, whoever returns from an outage.

// adoptRevocations says yes to each revocation that a quorum has passed, if too few of those yeses
// still count. It runs just before a report, so each honest report in a cut brings a yes of its own.
func (a *aging) adoptRevocations() {
	if a.oldest() >= a.horizon() {
		return
	}
	ever, fresh := a.revokers(math.MinInt64), a.revokers(a.horizon())
	for _, slot := range slices.Sorted(maps.Keys(ever)) {
		if ever[slot].Len() >= a.Policy.Quorum && fresh[slot].Len() < a.Policy.Quorum && !fresh[slot].Has(a.Self) {
			a.checks.say(a.lanes.At(slot).ID, request.Verdict{Checked: a.clock.Unix()})
		}
	}
}

// revokers returns the yeses that a report would show for each revocation with no outcome yet, from a date on.
func (a *aging) revokers(since int64) map[lane.Slot]policy.Set {
	yes := map[lane.Slot]policy.Set{}
	add := func(slot lane.Slot, operator int) {
		if r := a.lanes.At(slot); r.Parcel != nil && r.Parcel.IsRevocation(int(r.Position)) && (!a.lanes.IsTallied(slot) || a.carry.isOpen(slot)) {
			yes[slot] = yes[slot].With(operator)
		}
	}
	for _, link := range a.lanes.reportable() {
		for ; link != nil && a.lanes.Tenure().Counts(link); link = link.Up {
			for _, slot := range link.Yes {
				if link.Checked >= since {
					add(slot, link.Operator)
				}
			}
		}
	}
	last := a.signer.history.Last()
	for slot, first := range a.carry.open {
		for operator := range first.yes.All() {
			if last.Checked[operator] >= since {
				add(slot, operator)
			}
		}
	}
	return yes
}
