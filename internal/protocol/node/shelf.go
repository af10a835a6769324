package node

import (
	"slices"

	"github.com/lantern-trust/lantern/mtc"
)

// A desk has the parcels that came last from one source, which may be whole in memory.
// Older ones that no honest operator holds are shelved: they are read from the disk if
// they are ever checked or entered. A liar's lane can name a gigabyte of them.
type desk struct {
	parcels []mtc.Hash
	costs   []int
	cost    int
}

// deskShare is the part of the capacity that a desk has room for: by default 32 MB of
// parcels, several times what a front door has on its way to receipts.
const deskShare = 32

// unasked is the source of parcels that their front doors have not asked a hold for. They
// have a desk apart, since a liar's parcel can name any sender.
const unasked = 0

// keepWhole puts a parcel on a source's desk, and shelves what that leaves no room for.
func (l *lanes) keepWhole(p *parcel, source int) {
	d := &l.desks[source]
	d.parcels, d.costs, d.cost = append(d.parcels, p.Name), append(d.costs, p.Cost), d.cost+p.Cost
	for d.cost > int(l.Policy.Capacity/deskShare) && len(d.parcels) > 1 {
		oldest := d.parcels[0]
		if slices.ContainsFunc(l.ready.Writes, func(w Write) bool { return w.Name == oldest }) {
			return // It is not yet on disk.
		}
		if p := l.parcels[oldest]; p != nil {
			l.shelve(p)
		}
		d.parcels, d.costs, d.cost = d.parcels[1:], d.costs[1:], d.cost-d.costs[0]
	}
}

func (l *lanes) shelve(p *parcel) {
	if !l.vouched(p) {
		p.Shelve()
	}
	if p.wanted || p.requests == nil {
		return
	}
	weights := make([]uint8, len(p.requests))
	for i := range weights {
		weights[i] = p.weight(i)
	}
	p.requests, p.weights = nil, weights
}
