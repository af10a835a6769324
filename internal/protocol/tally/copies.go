package tally

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/window"
)

// preferSoundCopies points each new outcome at the first copy of its request that f+1
// operators hold, if there is one. An honest operator has checked that copy's proof.
// A liar's copy can sort first and have a broken one, and the copy that an outcome names
// is all that a newcomer, or an operator that has restarted, can validate later.
// The order of outcomes does not change.
func (d *decision) preferSoundCopies(items []item) {
	doubtful := func(parcel *lane.Parcel) bool { return d.holders[parcel].Len() <= d.Policy.Faults() }
	if d.format() != window.Format2 || !slices.ContainsFunc(d.parcels, doubtful) {
		return
	}
	wanted, itemOf := make(lane.SlotSet, len(d.Tallied)), map[lane.Slot]*item{}
	var last *lane.Parcel
	var doubted bool
	for i := range items {
		it := &items[i]
		if it.parcel != last {
			last, doubted = it.parcel, doubtful(it.parcel)
		}
		if doubted {
			wanted.Add(last.Slots[it.position])
			itemOf[last.Slots[it.position]] = it
		}
	}
	for _, parcel := range slices.DeleteFunc(slices.Clone(d.parcels), doubtful) {
		for position, slot := range parcel.Slots {
			if wanted.Has(slot) && doubtful(itemOf[slot].parcel) {
				itemOf[slot].parcel, itemOf[slot].position = parcel, uint16(position)
			}
		}
	}
}
