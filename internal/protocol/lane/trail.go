package lane

import (
	"iter"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
)

// A Trail finds what keeps one tip from being complete. It keeps its place, so it
// passes each record and each hold once, and its caller says how many at a time.
// It changes nothing in the pool, so no trail can hide anything from another.
type Trail struct {
	pool *Pool

	next  mtc.Hash // where the walk goes on; zero once it has ended
	child *Link    // of next; nil if that is the tip
	above Load     // of the records that the walk has passed

	unread  []*Link     // passed, with holds that are still to be looked at; newest first
	lacking []ParcelRef // from those that were, without repeats
	listed  map[mtc.Hash]ParcelRef

	moved bool
}

// A Gap is the newest record that a chain lacks.
type Gap struct {
	Record    mtc.Hash
	Child     *Link // nil if Record is the tip
	Ancestors int   // a guess at how many more are missing behind it
	Above     Load  // of the records that are here, above Record
}

// Trail starts a trail at a tip, which need not be here.
func (p *Pool) Trail(tip mtc.Hash) *Trail {
	return &Trail{pool: p, next: tip, listed: map[mtc.Hash]ParcelRef{}}
}

// Moved reports whether the trail has got further since the last call.
func (t *Trail) Moved() (moved bool) {
	moved, t.moved = t.moved, false
	return moved
}

// Walk passes at most that many more records, and returns the gap if it has come to one.
// A chain that can never be complete lacks nothing.
func (t *Trail) Walk(steps int) (gap Gap, found bool) {
	for ; steps > 0 && t.next != (mtc.Hash{}); steps-- {
		link := t.pool.links[t.next]
		switch {
		case link == nil:
			return t.gap(), true
		case link.complete:
			t.next = mtc.Hash{}
		case t.child != nil && !t.child.follows(link), !t.above.Plus(link.Load).Fits(t.pool.policy.At(link.Batch)):
			t.giveUp()
		default:
			t.next, t.child, t.above = link.parent, link, t.above.Plus(link.Load)
			if len(link.holds) > 0 {
				t.unread = append(t.unread, link)
			}
		}
		t.moved = true
	}
	return Gap{}, false
}

// Saw takes note of a parcel that has arrived. If the chain holds it with another
// batch or cost, the chain can never be complete.
func (t *Trail) Saw(parcel ParcelRef) {
	if held, listed := t.listed[parcel.Name]; listed && held != parcel {
		t.giveUp()
	}
}

// SawOther takes note of something that is no parcel. Nor can a chain that holds it be complete.
func (t *Trail) SawOther(name mtc.Hash) {
	if _, listed := t.listed[name]; listed {
		t.giveUp()
	}
}

func (t *Trail) giveUp() { t.next, t.unread, t.lacking, t.listed = mtc.Hash{}, nil, nil, nil }

func (t *Trail) gap() Gap {
	gap := Gap{Record: t.next, Child: t.child, Above: t.above}
	if c := t.child; c != nil {
		gap.Ancestors = c.Seq - 1
		if tip := t.pool.Tip(c.Operator, c.Batch); tip != nil && tip.Seq < c.Seq-1 {
			gap.Ancestors -= tip.Seq + 1
		}
	}
	return gap
}

// MayLackParcels reports whether [Trail.Parcels] has anything left to look at.
func (t *Trail) MayLackParcels() bool { return len(t.unread)+len(t.lacking) > 0 }

// Parcels yields the parcels that the records passed so far lack, each once, and
// about the oldest first. It looks at about that many more holds, as they are needed.
func (t *Trail) Parcels(steps int) iter.Seq[ParcelRef] {
	return func(yield func(ParcelRef) bool) {
		t.lacking = slices.DeleteFunc(t.lacking, func(h ParcelRef) bool {
			here := t.pool.parcels[h.Name] != nil
			if here {
				delete(t.listed, h.Name)
				t.moved = true
			}
			return here
		})
		for i := 0; ; i++ {
			for i == len(t.lacking) && steps > 0 && len(t.unread) > 0 {
				steps -= t.read()
			}
			if i >= len(t.lacking) || !yield(t.lacking[i]) {
				return
			}
		}
	}
}

// read lists what the oldest unread record lacks, and returns the steps that it took.
func (t *Trail) read() int {
	link := t.unread[len(t.unread)-1]
	t.unread, t.moved = t.unread[:len(t.unread)-1], true
	for _, h := range link.holds {
		if t.pool.links[h.Name] != nil {
			t.giveUp()
			break
		}
		if _, listed := t.listed[h.Name]; !listed && t.pool.parcels[h.Name] == nil {
			t.listed[h.Name], t.lacking = h, append(t.lacking, h)
		}
	}
	return 1 + len(link.holds)
}
