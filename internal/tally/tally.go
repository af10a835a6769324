// Package tally turns a cut into a batch: which requests are included, which
// are rejected and which wait, and from that the entries and the window.
//
// [Run] is a pure function of the cut's lanes and the earlier outcome lists. It
// reads no clock and applies no rule about names or keys: whatever could differ
// between operators or releases is in their verdicts.
package tally

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lane"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Version is the policy's tally version that this package implements.
const Version = 1

// Input is all that the tally of one batch reads. None of it may change while
// the tally runs.
type Input struct {
	Policy    *policy.Policy
	Cut       mtc.Hash
	Reporters policy.Set
	Tips      []*lane.Link // that the cut's reports name, in any order
	Tallied   lane.SlotSet // the requests that an earlier outcome list has

	// The batch before; all nil for batch 0.
	Window   *window.Window
	Outcomes *List
	Carried  map[mtc.Hash]*lane.Parcel   // the parcels of its carried outcomes
	Signed   func(window.Signature) bool // checks a signature on Window
}

func (in *Input) batch() uint64 {
	if in.Window == nil {
		return 0
	}
	return in.Window.Number + 1
}

// Result is a batch, ready to be voted on.
type Result struct {
	Window   *window.Window
	Bundles  []bundle.Bundle
	Outcomes *List
	Tallied  lane.SlotSet // Input.Tallied and the requests of Outcomes
}

// Run tallies a batch. It takes over in.Tallied. The cache saves time and has
// no effect on the result.
func Run(in *Input, cache *Cache) *Result {
	c := count(in)
	bundles := cache.build(in.Policy.Template(in.batch()), c.entries)

	header := Header{Batch: in.batch(), Reporters: in.Reporters}
	if in.Outcomes != nil {
		header.Previous, header.Edge = in.Outcomes.Name, in.Outcomes.Edge
	}
	outline := bundle.OutlineOf(bundles)
	var head mtc.Subtree
	header.Edge, head = header.Edge.AppendBatch(outline.Full, outline.Last)
	outcomes := newList(in.Policy, header, len(c.items), c.outcome)
	return &Result{
		Window:   window.Next(in.Policy, in.Window, head, header.Edge, in.Cut, outcomes.Name),
		Bundles:  bundles,
		Outcomes: outcomes,
		Tallied:  in.Tallied,
	}
}

// Rehearse builds the entries that in would yield, only to fill the cache.
func Rehearse(in *Input, cache *Cache) {
	cache.build(in.Policy.Template(in.batch()), count(in).entries)
}

// marks are the verdicts on one request.
type marks struct {
	yes, no policy.Set // no has only the final ones
	lastNo  uint32     // the head of its chain in counter.objections; 0 ends a chain
}

type objection struct {
	lane.Objection
	next uint32
}

// An item is one outcome, before it is encoded.
type item struct {
	parcel      *lane.Parcel
	position    uint16
	state       State
	firstChance bool
	entry       uint32
}

type counter struct {
	*Input
	marks      []marks // by slot
	objections []objection
	items      []item
	entries    []entry
}

// count decides every request. The order of items and entries is canonical:
// what the last batch carried over, in its order; then new requests, by parcel
// and position.
func count(in *Input) *counter {
	c := &counter{Input: in, marks: make([]marks, in.Tallied.Cap()), objections: make([]objection, 1)}
	carried := c.carryOver()
	parcels, signers := c.readLanes(carried)

	size := 0
	for _, parcel := range parcels {
		size += len(parcel.Slots)
	}
	c.items, c.entries = make([]item, 0, size), make([]entry, 0, size)
	if in.Outcomes != nil {
		for o := range in.Outcomes.Carried(in.Policy) {
			c.lastChance(o, signers)
		}
	}
	for _, parcel := range parcels {
		for position := range parcel.Slots {
			c.firstChance(parcel, position)
		}
	}
	return c
}

// carryOver starts from the verdicts that the last outcome list recorded.
func (c *counter) carryOver() lane.SlotSet {
	carried := make(lane.SlotSet, len(c.Tallied))
	if c.Outcomes == nil {
		return carried
	}
	for o := range c.Outcomes.Carried(c.Policy) {
		slot := c.Carried[o.Parcel].Slots[o.Position]
		carried.Add(slot)
		c.marks[slot].yes = o.Yes
		for _, no := range o.No {
			c.object(slot, no)
		}
	}
	return carried
}

// readLanes takes the union of the chains behind the tips. It returns the held
// parcels that have a new request, in canonical order, and the operators whose
// signature on the last window is in the cut.
func (c *counter) readLanes(carried lane.SlotSet) (parcels []*lane.Parcel, signers policy.Set) {
	held := map[*lane.Parcel]bool{}
	isNew := func(s lane.Slot) bool { return !c.Tallied.Has(s) }
	for link := range union(c.Tips) {
		yes := policy.Set(0).With(link.Operator)
		for _, slot := range link.Yes {
			c.marks[slot].yes |= yes
		}
		for _, no := range link.No {
			if isNew(no.Slot) || carried.Has(no.Slot) {
				c.object(no.Slot, lane.Objection{Operator: link.Operator, Verdict: no.Verdict})
			}
		}
		for _, parcel := range link.Parcels {
			if slices.ContainsFunc(parcel.Slots, isNew) {
				held[parcel] = true
			}
		}
	}
	for _, tip := range c.Tips {
		if c.Window != nil && tip.Batch == c.batch() && tip.Cosignature != nil && !signers.Has(tip.Operator) && c.Signed(*tip.Cosignature) {
			signers = signers.With(tip.Operator)
		}
	}
	return slices.SortedFunc(maps.Keys(held), (*lane.Parcel).Compare), signers
}

// union yields every link behind the tips. A lane's longest chain is walked
// once. Links on a fork may be yielded again, which changes no result.
func union(tips []*lane.Link) func(func(*lane.Link) bool) {
	return func(yield func(*lane.Link) bool) {
		longest := map[[2]uint64][]*lane.Link{}
		for _, tip := range slices.SortedFunc(slices.Values(tips), func(a, b *lane.Link) int { return b.Seq - a.Seq }) {
			key := [2]uint64{uint64(tip.Operator), tip.Batch}
			chain, seen := longest[key]
			if !seen {
				chain = make([]*lane.Link, tip.Seq+1)
				longest[key] = chain
			}
			for link := tip; link != nil && chain[link.Seq] != link; link = link.Up {
				if !seen {
					chain[link.Seq] = link
				}
				if !yield(link) {
					return
				}
			}
		}
	}
}

func (c *counter) object(slot lane.Slot, o lane.Objection) {
	m := &c.marks[slot]
	if o.Final {
		m.no = m.no.With(o.Operator)
	}
	c.objections = append(c.objections, objection{o, m.lastNo})
	m.lastNo = uint32(len(c.objections) - 1)
}

// firstChance decides a request that no earlier cut had, if it counts in this batch.
func (c *counter) firstChance(parcel *lane.Parcel, position int) {
	slot, t := parcel.Slots[position], parcel.IDs[position].Batch()
	if c.Tallied.Has(slot) || c.batch() < t || c.batch() >= t+c.Policy.Lifetime {
		return
	}
	c.Tallied.Add(slot)
	state := Waiting
	switch m := c.marks[slot]; {
	case m.yes.Len() >= c.Policy.Quorum:
		state = Included
	case (m.no &^ m.yes).Len() > c.Policy.Faults():
		state = Rejected
	}
	c.add(item{parcel: parcel, position: uint16(position), state: state, firstChance: true})
}

// lastChance decides a request that waited. It also enters again one whose
// entry is short of signing validators, if more operators have said yes since.
func (c *counter) lastChance(o Outcome, signers policy.Set) {
	parcel := c.Carried[o.Parcel]
	yes := c.marks[parcel.Slots[o.Position]].yes
	if o.State == Included && ((o.Yes&signers).Len() >= c.Policy.Quorum || yes == o.Yes) {
		return
	}
	state := Rejected
	if yes.Len() >= c.Policy.Quorum {
		state = Included
	}
	c.add(item{parcel: parcel, position: uint16(o.Position), state: state})
}

func (c *counter) add(it item) {
	if it.state == Included {
		it.entry = uint32(len(c.entries))
		c.entries = append(c.entries, entry{it.parcel, it.position, c.marks[it.parcel.Slots[it.position]].yes})
	}
	c.items = append(c.items, it)
}

// outcome returns the i'th outcome. Of an operator's verdicts it keeps one: a
// yes, or else a final no, or else the no that sorts first.
func (c *counter) outcome(i int) Outcome {
	it := c.items[i]
	m := c.marks[it.parcel.Slots[it.position]]
	o := Outcome{
		ID: it.parcel.IDs[it.position], State: it.state, FirstChance: it.firstChance,
		Parcel: it.parcel.Name, Position: int(it.position), Entry: uint64(it.entry), Finding: Finding{Yes: m.yes},
	}
	for at := m.lastNo; at != 0; at = c.objections[at].next {
		if no := c.objections[at].Objection; !m.yes.Has(no.Operator) && no.Final == m.no.Has(no.Operator) {
			o.No = append(o.No, no)
		}
	}
	slices.SortFunc(o.No, func(a, b lane.Objection) int {
		return cmp.Or(a.Operator-b.Operator, cmp.Compare(a.Problem, b.Problem), cmp.Compare(a.Name, b.Name), strings.Compare(a.Detail, b.Detail))
	})
	o.No = slices.CompactFunc(o.No, func(a, b lane.Objection) bool { return a.Operator == b.Operator })
	return o
}
