package node

import (
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// The tally ages every yes, and only its author can renew one. But a revocation has no CAA
// check to grow old: once a quorum has passed it, it is owed, whoever returns from an outage.

// adoptRevocations says yes to each revocation that a quorum has passed, if too few of those yeses
// still count. It runs just before a report, so each honest report in a cut brings a yes of its own,
// and when an outage ends, since this operator may have reported before it.
func (a *aging) adoptRevocations() {
	if a.oldest() >= a.horizon() {
		return
	}
	var followed []*lane.Link
	for _, link := range a.lanes.reportable() {
		for ; link != nil; link = link.Up {
			followed = append(followed, link)
		}
	}
	// A yes in any fork was signed, but this operator's report shows only those that it follows.
	all, horizon := a.lanes.Links(a.signer.floor(), a.signer.next()), a.horizon()
	ever := a.revokers(all, func(int64) bool { return true })
	old := a.revokers(all, func(date int64) bool { return date < horizon })
	fresh := a.revokers(followed, func(date int64) bool { return date >= horizon })
	for _, slot := range slices.Sorted(maps.Keys(old)) {
		if ever[slot].Len() >= a.Policy.Quorum && fresh[slot].Len() < a.Policy.Quorum && !fresh[slot].Has(a.Self) {
			a.checks.say(a.lanes.At(slot).ID, request.Verdict{Checked: a.clock.Unix()})
		}
	}
}

// revokers returns the yeses of some dates, in some links and the last list, for each revocation with no outcome yet.
func (a *aging) revokers(links []*lane.Link, dated func(int64) bool) map[lane.Slot]policy.Set {
	yes := map[lane.Slot]policy.Set{}
	add := func(slot lane.Slot, operator int) {
		if r := a.lanes.At(slot); r.Parcel != nil && r.Parcel.IsRevocation(int(r.Position)) && (!a.lanes.IsTallied(slot) || a.carry.isOpen(slot)) {
			yes[slot] = yes[slot].With(operator)
		}
	}
	for _, link := range links {
		if dated(link.Checked) && a.lanes.Tenure().Counts(link) {
			for _, slot := range link.Yes {
				add(slot, link.Operator)
			}
		}
	}
	last := a.signer.history.Last()
	for slot, first := range a.carry.open {
		for operator := range first.yes.All() {
			if dated(last.Checked[operator]) {
				add(slot, operator)
			}
		}
	}
	return yes
}
