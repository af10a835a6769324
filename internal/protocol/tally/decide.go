package tally

import (
	"cmp"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

// A decision applies the rules to a count.
type decision struct {
	*Input
	*count
	signers policy.Set // of the last window, as far as the cut shows
	items   []item
	entries []entry
	revoked *revocation.List
	unread  bool // a shelved parcel could not be read back
}

// An item is one outcome, before it is encoded.
type item struct {
	parcel      *lane.Parcel
	position    uint16
	state       State
	firstChance bool
	entry       uint32
	stranded    policy.Set // the validators of its earlier entry
}

// decide decides every request. The order of items and entries is canonical:
// what the last batch carried over, in its order; then new requests, by parcel
// and position.
func (c *Cache) decide(in *Input) *decision {
	if c.count == nil || !c.count.isWithin(in.Tips) || !c.count.age.moveTo(in.horizon()) {
		c.count = newCount(in)
	}
	c.count.read(in)

	size := 0
	for _, parcel := range c.count.parcels {
		size += len(parcel.Slots)
	}
	d := &decision{Input: in, count: c.count, items: slices.Grow(c.items[:0], size), entries: slices.Grow(c.spare[:0], size)}
	d.signers = in.signers()
	for _, request := range d.carried {
		if request.validators == 0 {
			d.lastChance(request)
		} else {
			d.again(request, d.signers)
		}
	}
	fresh := len(d.items)
	for _, parcel := range d.parcels {
		for position := range parcel.Slots {
			d.firstChance(parcel, position)
		}
	}
	d.preferSoundCopies(d.items[fresh:])
	d.revoke()
	c.items = d.items
	return d
}

// signers returns the operators whose signature on the last window is in the cut.
func (in *Input) signers() (signers policy.Set) {
	for _, tip := range in.Tips {
		if in.Window != nil && tip.Batch == in.batch() && tip.Cosignature != nil && !signers.Has(tip.Operator) && in.Signed(*tip.Cosignature) {
			signers = signers.With(tip.Operator)
		}
	}
	return signers
}

// firstChance decides a request that no earlier cut had, if it counts in this batch.
func (d *decision) firstChance(parcel *lane.Parcel, position int) {
	slot := parcel.Slots[position]
	if d.Tallied.Has(slot) || !parcel.IDs[position].CountsIn(d.Policy, d.batch()) {
		return
	}
	d.Tallied.Add(slot)
	state := Waiting
	switch m := d.marks[slot]; {
	case m.yes.Len() >= d.Policy.Quorum:
		state = Included
	case (m.no &^ m.yes).Len() > d.Policy.Faults():
		state = Rejected
	}
	d.add(item{parcel: parcel, position: uint16(position), state: state, firstChance: true})
}

// lastChance decides a request that waited.
func (d *decision) lastChance(r carried) {
	state := Rejected
	if d.marks[r.parcel.Slots[r.position]].yes.Len() >= d.Policy.Quorum {
		state = Included
	}
	d.add(item{parcel: r.parcel, position: r.position, state: state})
}

func (d *decision) add(it item) {
	if it.state == Included {
		it.entry = uint32(len(d.entries))
		d.entries = append(d.entries, entry{it.parcel, it.position, d.marks[it.parcel.Slots[it.position]].yes})
	}
	d.items = append(d.items, it)
}

// outcome returns the i'th outcome. An operator's yes beats its no.
func (d *decision) outcome(i int) Outcome {
	it := d.items[i]
	m := d.marks[it.parcel.Slots[it.position]]
	m.yes = cmp.Or(it.stranded, m.yes)
	o := Outcome{
		ID: it.parcel.IDs[it.position], State: it.state, FirstChance: it.firstChance,
		Parcel: it.parcel.Name, Position: int(it.position), Entry: uint64(it.entry), Finding: Finding{Yes: m.yes},
	}
	for no := range d.noes.All(m.noes) {
		if !m.yes.Has(no.Operator) {
			o.No = append(o.No, no)
		}
	}
	slices.SortFunc(o.No, func(a, b lane.Objection) int { return a.Operator - b.Operator })
	return o
}
