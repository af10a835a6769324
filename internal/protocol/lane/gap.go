package lane

import (
	"slices"

	"github.com/lantern-trust/lantern/mtc"
)

// A Gap is what the chain behind a record lacks.
type Gap struct {
	Record    mtc.Hash    // the newest missing record; zero if none is
	Ancestors int         // a guess at how many more are missing behind it
	Above     Load        // of the records that are here, above Record
	Parcels   []ParcelRef // oldest first
	Joins     bool        // it ends in the gap of an earlier walk, which is older
	Steps     int         // the records and holds that the walk passed
}

// Search returns a function that walks back from a record, no further than the
// cap, to find what keeps it from being complete. Tips share most of their
// chains, so a walk stops where an earlier one of the same search has been.
func (p *Pool) Search() func(tip mtc.Hash) Gap {
	p.search++
	return p.gap
}

func (p *Pool) gap(name mtc.Hash) (gap Gap) {
	link := p.links[name]
	if link == nil {
		return Gap{Record: name}
	}
	var walked []*Link
	for ; link != nil && !link.complete && link.search != p.search; link = p.links[link.parent] {
		gap.Steps += 1 + len(link.holds)
		if gap.Above = gap.Above.Plus(link.Load); !gap.Above.Fits(p.policy.At(link.Batch)) {
			// This tip is hopeless, but must not hide the gap of one further down.
			return Gap{Steps: gap.Steps}
		}
		walked = append(walked, link)
		for _, h := range link.holds {
			if p.parcels[h.Name] == nil {
				gap.Parcels = append(gap.Parcels, h)
			}
		}
		if link.Seq > 0 && p.links[link.parent] == nil {
			gap.Record, gap.Ancestors = link.parent, link.Seq-1
			if tip := p.Tip(link.Operator, link.Batch); tip != nil && tip.Seq < link.Seq-1 {
				gap.Ancestors -= tip.Seq + 1
			}
		}
	}
	gap.Joins = link != nil && !link.complete
	for _, link := range walked {
		link.search = p.search
	}
	slices.Reverse(gap.Parcels)
	return gap
}
