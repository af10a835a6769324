package tally

import (
	"cmp"
	"slices"
	"unique"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A count is the verdicts and holds in the union of some chains, on top of what
// the last outcome list carried over. Reading more links only adds to it, so a
// rehearsal's count serves any cut that has all of the rehearsal's links, and
// by whose time the same yeses are too old.
type count struct {
	tips   []*lane.Link
	chains map[laneKey][]*lane.Link // one chain of each lane, by Seq

	tenure   lane.Tenure
	age      ageFilter
	affirmed []*lane.Link // those whose yeses count

	marks   []marks // by slot
	noes    lane.Noes
	carried []carried
	holders map[*lane.Parcel]policy.Set
	parcels []*lane.Parcel // those held that have a new request, in canonical order
}

type laneKey struct {
	operator int
	batch    uint64
}

// marks are the verdicts on one request.
type marks struct {
	yes, no policy.Set // no has only the final ones
	noes    lane.NoList
	carried bool
}

// carried is a request on its last chance, or one whose entry may be made again.
type carried struct {
	parcel     *lane.Parcel
	validators policy.Set // of its entry, if it has one
	position   uint16
}

// newCount starts from the verdicts that the last outcome list recorded.
func newCount(in *Input) *count {
	c := &count{chains: map[laneKey][]*lane.Link{}, holders: map[*lane.Parcel]policy.Set{}}
	c.age, c.tenure = newAgeFilter(in.horizon()), lane.TenureIn(in.Policy, in.batch())
	c.grow(in.Tallied.Cap())
	if in.Outcomes == nil {
		return c
	}
	var parcel *lane.Parcel
	for o := range in.Outcomes.Carried(in.Policy) {
		if parcel == nil || parcel.Name != o.Parcel {
			parcel = in.Carried[o.Parcel]
		}
		slot, again := parcel.Slots[o.Position], carried{parcel: parcel, position: uint16(o.Position)}
		if o.Entered() {
			again.validators = o.Yes
		}
		o.Finding = in.Outcomes.Counting(c.tenure, o)
		var yes policy.Set
		for operator := range o.Yes.All() {
			if c.age.takes(in.Outcomes.DateOf(in.Policy, operator, o)) {
				yes = yes.With(operator)
			}
		}
		c.marks[slot], c.carried = marks{yes: yes, carried: true}, append(c.carried, again)
		for _, no := range o.No {
			c.object(slot, no.Operator, unique.Make(no.Verdict))
		}
	}
	return c
}

func (c *count) grow(slots int) {
	c.marks = append(c.marks, make([]marks, max(0, slots-len(c.marks)))...)
}

// isWithin reports whether every link that has been read is behind one of the tips.
func (c *count) isWithin(tips []*lane.Link) bool {
	for _, old := range c.tips {
		leadsToOld := func(link *lane.Link) bool {
			for link.Operator == old.Operator && link.Batch == old.Batch && link.Seq > old.Seq {
				link = link.Up
			}
			return link == old
		}
		if !slices.ContainsFunc(tips, leadsToOld) {
			return false
		}
	}
	return true
}

// read adds the links behind the tips. Links on a fork may be read again, which
// changes no result.
func (c *count) read(in *Input) {
	c.grow(in.Tallied.Cap())
	c.tips = slices.SortedFunc(slices.Values(in.Tips), func(a, b *lane.Link) int { return b.Seq - a.Seq })
	for _, tip := range c.tips {
		if !c.tenure.Counts(tip) {
			continue
		}
		key := laneKey{tip.Operator, tip.Batch}
		chain := c.chains[key]
		var path []*lane.Link
		for link := tip; link != nil && (link.Seq >= len(chain) || chain[link.Seq] != link); link = link.Up {
			path = append(path, link)
		}
		slices.Reverse(path)
		for _, link := range path {
			c.readLink(link, in.Tallied)
		}
		if len(path) > 0 && path[0].Seq == len(chain) {
			c.chains[key] = append(chain, path...)
		}
	}
	slices.SortFunc(c.parcels, (*lane.Parcel).Compare)
}

func (c *count) readLink(link *lane.Link, tallied lane.SlotSet) {
	isNew := func(s lane.Slot) bool { return !tallied.Has(s) }
	if len(link.Yes) > 0 && c.age.takes(link.Checked) {
		yes := policy.Set(0).With(link.Operator)
		for _, slot := range link.Yes {
			c.marks[slot].yes |= yes
		}
		c.affirmed = append(c.affirmed, link)
	}
	for _, no := range link.No {
		if isNew(no.Slot) || c.marks[no.Slot].carried {
			c.object(no.Slot, link.Operator, no.Reason)
		}
	}
	for _, parcel := range link.Parcels {
		if c.holders[parcel] == 0 && slices.ContainsFunc(parcel.Slots, isNew) {
			c.parcels = append(c.parcels, parcel)
		}
		c.holders[parcel] = c.holders[parcel].With(link.Operator)
	}
}

// object notes a no. Of an operator's noes it keeps one, however many a liar
// gives: a final one if there is any, and of those the one that sorts first.
func (c *count) object(slot lane.Slot, operator int, reason lane.Reason) {
	m, no := &c.marks[slot], reason.Value()
	if no.Final {
		m.no = m.no.With(operator)
	}
	kept := c.noes.Of(&m.noes, operator)
	if *kept == (lane.Reason{}) || outranks(no, kept.Value()) {
		*kept = reason
	}
}

func outranks(a, b request.Verdict) bool {
	if a.Final != b.Final {
		return a.Final
	}
	return cmp.Or(cmp.Compare(a.Problem, b.Problem), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Detail, b.Detail)) < 0
}
