package lane

import (
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Prune drops the lanes of batches below floor, and the parcels of such batches
// that no remaining record names and that keep does not ask for. Their slots
// stay taken until [Pool.Sweep] is done.
func (p *Pool) Prune(floor uint64, keep func(*Parcel) bool) {
	named := map[mtc.Hash]bool{}
	for _, key := range slices.SortedFunc(maps.Keys(p.lanes), laneKey.compare) {
		for _, link := range p.lanes[key].links {
			switch {
			case key.batch < floor:
				p.deadLinks = append(p.deadLinks, link)
				delete(p.links, link.Name)
			case key.batch == floor:
				for _, c := range link.Parcels {
					named[c.Name] = true
				}
				for _, h := range link.holds {
					named[h.Name] = true
				}
			}
		}
	}
	maps.DeleteFunc(p.lanes, func(key laneKey, _ *laneState) bool { return key.batch < floor })
	maps.DeleteFunc(p.forkers, func(batch uint64, _ policy.Set) bool { return batch < floor })
	maps.DeleteFunc(p.awaited, func(h ParcelRef, _ policy.Set) bool { return h.Batch+1 < floor })
	for name, links := range p.blocked {
		if p.blocked[name] = slices.DeleteFunc(links, func(l *Link) bool { return l.Batch < floor }); len(p.blocked[name]) == 0 {
			delete(p.blocked, name)
		}
	}
	for _, c := range p.Parcels() {
		if c.Batch < floor && !named[c.Name] && !keep(c) {
			p.deadParcels = append(p.deadParcels, c)
			delete(p.parcels, c.Name)
		}
	}
}

// Sweep frees about as many slots as budget says of those that Prune left, and
// reports whether it is done. For a large batch all of them take seconds. It
// calls gone for each request that is no longer in any parcel or outcome list,
// or whose slot is now free.
func (p *Pool) Sweep(budget int, gone func(Slot)) bool {
	release := func(s Slot) {
		budget--
		if p.release(s) {
			gone(s)
		}
	}
	for ; len(p.deadLinks) > 0 && budget > 0; p.deadLinks = p.deadLinks[1:] {
		for _, s := range p.deadLinks[0].Yes {
			release(s)
		}
		for _, no := range p.deadLinks[0].No {
			release(no.Slot)
		}
	}
	for ; len(p.deadParcels) > 0 && budget > 0; p.deadParcels = p.deadParcels[1:] {
		for _, s := range p.deadParcels[0].Slots {
			if r := p.At(s); r.Parcel == p.deadParcels[0] {
				if r.Parcel = nil; !p.IsTallied(s) {
					gone(s)
				}
			}
			release(s)
		}
	}
	if len(p.deadLinks)+len(p.deadParcels) > 0 {
		return false
	}
	p.deadLinks, p.deadParcels = nil, nil
	return true
}
