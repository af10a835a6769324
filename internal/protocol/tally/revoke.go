package tally

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// A revocation is decided like any request, and its five yeses vouch for all that
// it names. They were given up to a lifetime ago, though, so the tally covers what
// has happened since from the lists that it keeps:
//
//   - An entry that a revoked request has gained is revoked too, and it gains no more.
//   - A request for a key that has been listed is rejected, whatever its verdicts.
//
// Verdicts must cover the batches before [FirstUnseen].

// FirstUnseen returns the first batch that an operator need not know of when it
// gives its verdict on a request. Any tally of the request still has that list.
func FirstUnseen(id request.ID) uint64 { return max(id.Batch(), 1) - 1 }

// revocationRoom is the part of a batch's list that its requests may fill. The
// rest is for the entries that the tally adds.
const revocationRoom = revocation.MaxSize / 2

// Barred reports whether the request was rejected although a quorum said yes: its
// key was listed meanwhile or, for a revocation, both its batches' lists were full.
func (o Outcome) Barred(quorum int) bool { return o.State == Rejected && o.Yes.Len() >= quorum }

// revoke takes the items, in which a revocation with enough yeses is still Included,
// and makes the batch's list. It then drops or rejects what that forbids.
func (d *decision) revoke() {
	var granted []*request.Revocation
	asked := d.hasRevocations()
	if asked {
		granted = d.grant()
	}
	listed := d.listedKeys(granted)
	if !asked && len(listed) == 0 {
		return
	}
	ended := d.cover(granted)
	items := d.items
	d.items, d.entries = d.items[:0], d.entries[:0]
	for _, it := range items {
		id, barred := it.parcel.IDs[it.position], false
		if len(listed) > 0 && !it.isRevocation() {
			batch, ok := listed[it.parcel.KeyHash(int(it.position))]
			barred = ok && batch >= FirstUnseen(id)
		}
		switch {
		case !it.firstChance && (ended[id] || barred && d.wasEntered(id)):
			continue // Without a line, no later tally looks at it.
		case barred && it.state == Included:
			it.state = Rejected
		}
		it.entry = 0
		d.add(it)
	}
}

func (it item) isRevocation() bool { return it.parcel.IsRevocation(int(it.position)) }

// hasRevocations spares most batches a pass over their items.
func (d *decision) hasRevocations() bool {
	return slices.ContainsFunc(d.parcels, (*lane.Parcel).HasRevocations) ||
		slices.ContainsFunc(d.carried, func(r carried) bool { return r.parcel.HasRevocations() })
}

func (d *decision) wasEntered(id request.ID) bool {
	o, ok := d.Outcomes.Find(id)
	return ok && o.Entered()
}

// grant settles the revocations that have enough yeses, as far as there is room.
func (d *decision) grant() (granted []*request.Revocation) {
	room := revocationRoom
	if d.format() == window.Format1 {
		room = 0
	}
	var asked []*item
	parcels := newReading()
	for i := range d.items {
		it := &d.items[i]
		if !it.isRevocation() || it.state != Included {
			continue
		}
		asked = append(asked, it)
		parcels.need(it.parcel, it.position)
	}
	d.unread = !parcels.load(d.Input)
	for _, it := range asked {
		contents := parcels.of(it.parcel)
		if contents == nil {
			it.state = Waiting
			continue
		}
		switch r := contents.Revocation(int(it.position)); {
		case r.List.Size() <= room:
			it.state, room, granted = Revoked, room-r.List.Size(), append(granted, r)
		case it.firstChance:
			it.state = Waiting
		default:
			it.state = Rejected
		}
	}
	return granted
}

// listedKeys returns the keys that this batch and the history list, each with the
// last batch that does.
func (d *decision) listedKeys(granted []*request.Revocation) map[mtc.Hash]uint64 {
	listed := map[mtc.Hash]uint64{}
	for _, list := range d.History {
		for _, page := range list.Pages {
			for _, key := range page.keys {
				listed[key] = list.Batch
			}
		}
	}
	for _, r := range granted {
		for _, key := range r.List.Keys() {
			listed[key] = d.batch()
		}
	}
	return listed
}

// cover makes the batch's list: what was granted, and every other entry that the
// history has for the same requests. It returns those requests.
func (d *decision) cover(granted []*request.Revocation) (ended map[request.ID]bool) {
	ended = map[request.ID]bool{}
	var lists, anonymous []*revocation.List
	for _, r := range granted {
		lists = append(lists, r.List)
		if r.Origin != (request.ID{}) {
			ended[r.Origin] = true
		} else if len(d.History) > 0 && r.List.End() > d.oldestIndex() {
			anonymous = append(anonymous, r.List)
		}
	}
	if named := revocation.Merge(anonymous...); named != nil {
		isNamed := func(r revocation.Range) bool { return named.HasIndex(r.Start) }
		for _, id := range d.reentered() {
			if !ended[id] && slices.ContainsFunc(d.entriesOf(id), isNamed) {
				ended[id] = true
			}
		}
	}
	var others []revocation.Range
	for id := range ended {
		others = append(others, d.entriesOf(id)...)
	}
	d.revoked = revocation.Merge(append(lists, revocation.New(others, nil))...)
	return ended
}

// oldestIndex returns an index that no entry in the history is below.
func (d *decision) oldestIndex() uint64 {
	head, _ := d.Window.Batch(d.History[0].Batch)
	return head.Start
}

// reentered returns the requests that have, or may yet have, several entries.
// Their lines come before those of any new request.
func (d *decision) reentered() (ids []request.ID) {
	for _, list := range d.History {
		for o := range list.Later() {
			if o.State == Included {
				ids = append(ids, o.ID)
			}
		}
	}
	for _, it := range d.items {
		if it.firstChance {
			break
		}
		ids = append(ids, it.parcel.IDs[it.position])
	}
	return ids
}

// entriesOf returns a request's live entries in the history.
func (d *decision) entriesOf(id request.ID) (entries []revocation.Range) {
	for _, list := range d.History {
		if head, live := d.Window.Batch(list.Batch); live && list.Batch >= id.Batch() {
			if o, ok := list.Find(id); ok && o.State == Included {
				entries = append(entries, revocation.One(head.Start+o.Entry))
			}
		}
	}
	return entries
}
