package lane

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"unique"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A Link is a record as a pool keeps it. It is complete when the pool has its
// ancestors and all their parcels. A complete link never changes.
type Link struct {
	Name     mtc.Hash
	Operator int
	Batch    uint64
	Seq      int
	Yes      []Slot
	Checked  int64 // the date of Yes, in Unix seconds
	No       []SlotRefusal

	// Set on completion.
	Up          *Link
	Parcels     []*Parcel
	Cosignature *window.Signature // the first in the chain that ends here
	Amendment   []byte            // the last in the chain that ends here
	Oldest      int64             // the date of the oldest yes in the chain that ends here
	Load        Load              // of the chain that ends here; until then, its own
	Followed    bool              // it has become its lane's tip here; no tally reads this

	parent   mtc.Hash
	holds    []ParcelRef
	complete bool
}

// follows reports whether a link has the place after up, in the same lane.
func (l *Link) follows(up *Link) bool {
	return up.Operator == l.Operator && up.Batch == l.Batch && up.Seq+1 == l.Seq
}

// A SlotRefusal is a Refusal in a Link.
type SlotRefusal struct {
	Slot   Slot
	Reason Reason
}

type laneKey struct {
	operator int
	batch    uint64
}

func (k laneKey) compare(l laneKey) int {
	return cmp.Or(cmp.Compare(k.batch, l.batch), k.operator-l.operator)
}

type laneState struct {
	tip     *Link
	bySeq   map[int]*Link      // the first record seen at each place
	heirs   map[mtc.Hash]*Link // the first child seen of each record that the tip has yet to pass
	links   []*Link            // all forks, complete or not
	load    Load               // of links
	written bool               // this process writes the lane, so its tip is the last that it wrote
}

// A Pool follows every operator's lanes, and the parcels that they hold. It
// takes what it is given: the caller checks signatures and enforces quotas.
type Pool struct {
	Table

	// Horizon is a date. An older yes that comes from a peer is not entered in the Table.
	Horizon int64
	// Self is the operator that has the pool.
	Self int

	policy  *policy.Policy // the newest
	tenure  Tenure         // of the verdicts in Table
	lanes   map[laneKey]*laneState
	links   map[mtc.Hash]*Link
	parcels map[mtc.Hash]*Parcel
	blocked map[mtc.Hash][]*Link     // by the name of something that they wait for
	awaited map[ParcelRef]policy.Set // parcels that are not here, and who holds them
	// mostAwaited is the size that awaited has grown to.
	mostAwaited int
	forkers     map[uint64]policy.Set // by the batch of their lanes

	// What has been pruned, and still has slots.
	deadLinks   []*Link
	deadParcels []*Parcel
}

// NewPool returns an empty pool. It calls wasTallied for each request that is
// new to it, to learn whether an outcome list has the request.
func NewPool(p *policy.Policy, wasTallied func(request.ID) bool) *Pool {
	return &Pool{
		Table:   newTable(wasTallied),
		policy:  p,
		lanes:   map[laneKey]*laneState{},
		links:   map[mtc.Hash]*Link{},
		parcels: map[mtc.Hash]*Parcel{},
		blocked: map[mtc.Hash][]*Link{},
		awaited: map[ParcelRef]policy.Set{},
		forkers: map[uint64]policy.Set{},
	}
}

// Parcel returns the parcel of that name, or nil.
func (p *Pool) Parcel(name mtc.Hash) *Parcel { return p.parcels[name] }

// Parcels returns all parcels, in their canonical order.
func (p *Pool) Parcels() []*Parcel {
	return slices.SortedFunc(maps.Values(p.parcels), (*Parcel).Compare)
}

// Has reports whether the pool has a record, complete or not.
func (p *Pool) Has(name mtc.Hash) bool { return p.links[name] != nil }

// Complete returns the link of that name if it is complete, or nil.
func (p *Pool) Complete(name mtc.Hash) *Link {
	if link := p.links[name]; link != nil && link.complete {
		return link
	}
	return nil
}

// Awaited returns the operators whose records name a parcel that the pool lacks.
func (p *Pool) Awaited(parcel ParcelRef) policy.Set { return p.awaited[parcel] }

// Tip returns the end of the complete chain that is followed in a lane, or nil.
func (p *Pool) Tip(operator int, batch uint64) *Link {
	if lane := p.lanes[laneKey{operator, batch}]; lane != nil {
		return lane.tip
	}
	return nil
}

// Tips returns the tips of everyone's lanes for batches first to last.
func (p *Pool) Tips(first, last uint64) (tips []*Link) {
	for batch := first; batch <= last; batch++ {
		for operator := range p.policy.At(batch).Members().All() {
			if tip := p.Tip(operator, batch); tip != nil {
				tips = append(tips, tip)
			}
		}
	}
	return tips
}

// Links returns the complete links of the lanes of some batches, in every fork and in no order.
func (p *Pool) Links(first, last uint64) (links []*Link) {
	for _, link := range p.links {
		if link.complete && first <= link.Batch && link.Batch <= last {
			links = append(links, link)
		}
	}
	return links
}

// Admits reports whether a report, as far as its tips are here, has only what
// it may: at most one tip of each lane, for its batch and the one before. With
// more, one liar could bring many times a lane's cap into a cut.
func (p *Pool) Admits(c *Report) bool {
	var named [2]policy.Set // by the age of the lane
	for _, name := range c.Tips {
		if tip := p.links[name]; tip != nil {
			age := c.Batch - tip.Batch
			if age > 1 || named[age].Has(tip.Operator) {
				return false
			}
			named[age] = named[age].With(tip.Operator)
		}
	}
	return true
}

// HasRoom reports whether a record fits its lane's cap, counted across forks, and
// whether its author's verdicts are in proportion to the requests that are here.
// A chain is fetched newest first, so an honest operator's verdicts can be ahead
// of all that it holds in two lanes.
func (p *Pool) HasRoom(c *Record) bool {
	load := p.lane(c.Operator, c.Batch).load.Plus(c.Load())
	inForce := p.policy.At(c.Batch)
	return load.Fits(inForce) && load.Stated <= 3*p.len()+overhead && p.strangers[c.Operator] <= 2*inForce.Capacity
}

// Rival returns the name of another record at c's place in its lane, if any.
func (p *Pool) Rival(c *Record) (mtc.Hash, bool) {
	if other := p.lane(c.Operator, c.Batch).bySeq[c.Seq]; other != nil && other.Name != c.Name {
		return other.Name, true
	}
	return mtc.Hash{}, false
}

// Forkers returns the operators that have two records at one place of a lane, in batches first to last.
func (p *Pool) Forkers(first, last uint64) (operators policy.Set) {
	for batch := first; batch <= last; batch++ {
		operators |= p.forkers[batch]
	}
	return operators
}

func (p *Pool) lane(operator int, batch uint64) *laneState {
	key := laneKey{operator, batch}
	if p.lanes[key] == nil {
		p.lanes[key] = &laneState{bySeq: map[int]*Link{}, heirs: map[mtc.Hash]*Link{}}
	}
	return p.lanes[key]
}

// AddParcel adds a parcel that the pool lacks. It returns the links that this
// completes, parents first.
func (p *Pool) AddParcel(c *Parcel) []*Link {
	c.Slots = make([]Slot, len(c.IDs))
	for i, id := range c.IDs {
		c.Slots[i] = p.acquire(id, 0)
		if r := p.At(c.Slots[i]); r.Parcel == nil || r.Parcel.Batch <= c.Batch {
			r.Parcel, r.Position = c, uint16(i)
		}
	}
	p.parcels[c.Name] = c
	p.stopAwaiting(c.Ref())
	return p.complete(p.unblock(c.Name))
}

// stopAwaiting also frees what the map no longer needs: a lane can name a million parcels before it sends one.
func (p *Pool) stopAwaiting(parcel ParcelRef) {
	p.mostAwaited = max(p.mostAwaited, len(p.awaited))
	if delete(p.awaited, parcel); len(p.awaited) < p.mostAwaited/8 {
		p.awaited, p.mostAwaited = maps.Collect(maps.All(p.awaited)), 0
	}
}

// AddRecord adds a record that the pool lacks. It returns the links that this
// completes, parents first.
func (p *Pool) AddRecord(c *Record) []*Link {
	link := &Link{Name: c.Name, Operator: c.Operator, Batch: c.Batch, Seq: c.Seq, Load: c.Load(), parent: c.Parent, holds: c.Holds}
	if s := c.Cosignature; s != nil {
		link.Cosignature = new(s.Clone())
	}
	link.Amendment = slices.Clone(c.Amendment)
	link.Yes, link.Checked = make([]Slot, len(c.Yes)), c.date(p.policy)
	for i, id := range c.Yes {
		link.Yes[i] = p.acquire(id, c.Operator)
	}
	link.No = make([]SlotRefusal, len(c.No))
	for i, no := range c.No {
		link.No[i] = SlotRefusal{p.acquire(no.ID, c.Operator), unique.Make(no.Verdict)}
	}
	for _, h := range c.Holds {
		if p.parcels[h.Name] == nil {
			p.awaited[h] = p.awaited[h].With(c.Operator)
		}
	}
	lane := p.lane(c.Operator, c.Batch)
	lane.links, lane.load = append(lane.links, link), lane.load.Plus(link.Load)
	if lane.bySeq[c.Seq] == nil {
		lane.bySeq[c.Seq] = link
	} else {
		p.forkers[c.Batch] = p.forkers[c.Batch].With(c.Operator)
	}
	if c.Operator != p.Self && lane.heirs[c.Parent] == nil {
		lane.heirs[c.Parent] = link
	}
	p.links[c.Name] = link
	return p.complete([]*Link{link})
}

// Write adds a record that this process has just written on its lane's tip.
// From then on no fork from a forgotten past can displace its own chain, on
// which its promises stand.
func (p *Pool) Write(c *Record) []*Link {
	lane := p.lane(c.Operator, c.Batch)
	lane.written = true
	var done []*Link
	if !p.Has(c.Name) {
		done = p.AddRecord(c)
	}
	lane.tip = p.links[c.Name]
	lane.tip.Followed = true
	p.note(lane.tip, true)
	return done
}

func (p *Pool) unblock(name mtc.Hash) []*Link {
	links := p.blocked[name]
	delete(p.blocked, name)
	return links
}

// complete completes those of the candidates that it can, and their descendants.
func (p *Pool) complete(candidates []*Link) (done []*Link) {
	for len(candidates) > 0 {
		link := candidates[0]
		candidates = candidates[1:]
		if name, waits := p.waitsFor(link); waits {
			p.blocked[name] = append(p.blocked[name], link)
			continue
		}
		if !p.attach(link) {
			continue
		}
		if lane := p.lane(link.Operator, link.Batch); !lane.written {
			p.follow(lane, link)
			p.note(link, link.Checked >= p.Horizon)
		}
		done = append(done, link)
		candidates = append(candidates, p.unblock(link.Name)...)
	}
	return done
}

// follow moves a lane's tip to a link that has become complete, if it may. In a peer's lane
// that is only ever the first child seen, which a restart sees first too. So no fork takes back what
// this operator has named. In its own lane it is the longest chain, on which it has written last.
func (p *Pool) follow(lane *laneState, link *Link) {
	longer := lane.tip == nil || link.Seq > lane.tip.Seq
	if link.Operator == p.Self && longer || link.Up == lane.tip && lane.heirs[link.parent] == link {
		delete(lane.heirs, link.parent)
		lane.tip, link.Followed = link, true
	}
}

func (p *Pool) waitsFor(link *Link) (mtc.Hash, bool) {
	if link.Seq > 0 && p.Complete(link.parent) == nil {
		return link.parent, true
	}
	for _, h := range link.holds {
		if p.parcels[h.Name] == nil {
			return h.Name, true
		}
	}
	return mtc.Hash{}, false
}

// attach completes a link whose parts are all here. A link that lies about its
// parent or a parcel, or passes the cap, is never complete, at any operator.
func (p *Pool) attach(link *Link) bool {
	load, up := link.Load, p.links[link.parent]
	if up != nil {
		if !link.follows(up) {
			return false
		}
		load = load.Plus(up.Load)
	}
	parcels := make([]*Parcel, len(link.holds))
	for i, h := range link.holds {
		if parcels[i] = p.parcels[h.Name]; parcels[i].Ref() != h {
			return false
		}
	}
	if !load.Fits(p.policy.At(link.Batch)) {
		return false
	}
	if up != nil && up.Cosignature != nil {
		link.Cosignature = up.Cosignature
	}
	if up != nil && link.Amendment == nil {
		link.Amendment = up.Amendment
	}
	link.Oldest = math.MaxInt64
	if len(link.Yes) > 0 {
		link.Oldest = link.Checked
	}
	if up != nil {
		link.Oldest = min(link.Oldest, up.Oldest)
	}
	link.Up, link.Parcels, link.Load, link.holds, link.complete = up, parcels, load, nil, true
	return true
}

// note enters a link's verdicts in the table.
func (p *Pool) note(link *Link, withYeses bool) {
	if !p.tenure.Counts(link) {
		return
	}
	if withYeses {
		for _, s := range link.Yes {
			r := p.At(s)
			r.Yes = r.Yes.With(link.Operator)
		}
	}
	for _, no := range link.No {
		p.object(no.Slot, link.Operator, no.Reason)
	}
}
