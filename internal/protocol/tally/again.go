package tally

import (
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// An entry is of no use until a quorum of its validators have signed its batch,
// and one of them may die first, or never mean to. So each tally looks again at
// the entries of the one before. If one is short of signers, it is made again
// when more operators have said yes, and is otherwise listed as stranded, so
// that the next tally looks at it too. Format 1 looks only once.

// LastBatch returns the last batch that can have an outcome for a request. That
// leaves two more tries for an entry made at the latest possible last chance.
func LastBatch(p *policy.Policy, id request.ID) uint64 {
	return id.Batch() + p.At(id.Batch()).Lifetime + 2
}

// Stranded reports whether the line only keeps an earlier entry in view. Its
// Yes is that entry's validators.
func (o Outcome) Stranded() bool { return o.State == Waiting && !o.FirstChance }

// Entered reports whether the request has an entry, in this batch or before.
func (o Outcome) Entered() bool { return o.State == Included || o.Stranded() }

// carries reports whether the tally after that of a list must look at one of its
// outcomes again: it waits, or it is an entry that more operators may yet validate.
func (h *Header) carries(p *policy.Policy, members policy.Set, o Outcome) bool {
	switch {
	case o.State != Included || o.Yes == members:
		return o.State == Waiting
	case o.FirstChance:
		return true
	}
	return h.Format == window.Format2 && h.Batch < LastBatch(p, o.ID)
}

// IsOpen reports whether a later batch may yet have an outcome for a request
// that the history has.
func (h History) IsOpen(p *policy.Policy, id request.ID) bool {
	last := h.Last()
	if last == nil {
		return false
	}
	o, ok := last.Find(id)
	return ok && last.carries(p, p.At(last.Batch).Members(), o)
}

// again decides a request whose last entry is in the batch before, or stranded.
func (d *decision) again(r carried, signers policy.Set) {
	it := item{parcel: r.parcel, position: r.position}
	switch m := d.marks[r.parcel.Slots[r.position]]; {
	case (r.validators & signers).Len() >= d.Policy.Quorum:
	case m.yes&^r.validators != 0 && m.yes.Len() >= d.Policy.Quorum:
		it.state = Included
		d.add(it)
	case d.format() == window.Format2 && d.batch() < LastBatch(d.Policy, r.parcel.IDs[r.position]) && d.Policy.At(d.batch()).Members()&^(r.validators|m.no) != 0:
		it.stranded = r.validators
		d.add(it)
	}
}
