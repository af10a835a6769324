package node

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Need says how much a verdict still matters.
type Need int32

const (
	Urgent   Need = iota // it can change the outcome
	Spare                // it may yet, if another operator fails
	Unwanted             // it cannot
)

// A Check is this operator's validation of one request.
type Check struct {
	ID request.ID
	// Request is for the validator, which may take it and leave nil.
	Request *request.Request
	Batch   uint64 // of its first chance
	// Reserve says that other operators take it first.
	Reserve bool

	need     atomic.Int32
	slot     lane.Slot
	sender   uint8
	vouched  bool // if not, it may be junk that only liars hold, and is never urgent
	objected bool // it has given a passing no
	counted  bool // it is in the backlog
}

// Need says how much the verdict still matters. Any goroutine may ask.
func (c *Check) Need() Need { return Need(c.need.Load()) }

// checks decides which requests this operator validates, and how urgently.
type checks struct {
	*env
	peers  *peers
	signer *signer
	lanes  *lanes
	carry  *carry
	// hasRoom reports whether a front door's parcel could be held just now.
	hasRoom func(door int) bool

	bySlot []*Check
	queue  []*parcel // wanted, and not yet examined

	backlog  backlog
	verdicts [2]int // given in this batch, and in the last

	// The verdicts that wait for this operator's next record.
	yes []request.ID
	no  []lane.Refusal
}

// A backlog counts the urgent checks that have no verdict.
type backlog struct {
	total  int
	byDoor [policy.MaxOperator + 1]int
}

func (b *backlog) add(door, checks int) {
	b.total += checks
	b.byDoor[door] += checks
}

type proofState uint8

const (
	unproven proofState = iota
	proving
	sound
	unsound // some request's proof is bad: the parcel gets no hold
)

// prove has a parcel's proofs checked.
func (cs *checks) prove(p *parcel) {
	task := &Prove{Parcel: p.Name, IDs: p.IDs, Requests: p.requests}
	p.requests, p.proofs = nil, proving
	if task.Requests == nil {
		cs.start(task) // It reads the disk.
	} else {
		cs.compute(task)
	}
}

func (cs *checks) proven(t *Prove) {
	p := cs.lanes.parcels[t.Parcel]
	if p == nil || p.proofs != proving {
		return // It has been pruned.
	}
	p.requests, p.proofs = t.Requests, sound
	if slices.Contains(t.Requests, nil) {
		p.proofs = unsound
	}
	if p.wanted {
		cs.queue = append(cs.queue, p)
	}
}

// want queues a parcel's requests for validation.
func (cs *checks) want(p *parcel) {
	if !p.wanted {
		p.wanted, cs.queue = true, append(cs.queue, p)
	}
}

// addHolders wants a parcel from the moment that an honest operator holds it.
func (cs *checks) addHolders(p *parcel, holders policy.Set) {
	before := cs.lanes.vouched(p)
	p.holders |= holders
	if !before && cs.lanes.vouched(p) {
		cs.want(p)
	}
}

// examine starts the checks of the wanted parcels. It waits for recovery, which
// may bring back verdicts that this operator has given and forgotten.
func (cs *checks) examine() {
	if cs.peers.recovering() {
		return
	}
	for _, p := range cs.queue {
		if cs.lanes.parcels[p.Name] != p {
			continue
		}
		cs.promote(p)
		switch {
		case p.proofs == proving:
		case !slices.ContainsFunc(p.Slots, func(slot lane.Slot) bool { return cs.needsCheck(p, slot) }):
			p.wanted, p.requests = false, nil
		case p.proofs == unproven || p.requests == nil:
			cs.prove(p)
		default:
			cs.begin(p)
		}
	}
	cs.queue = nil
}

// promote raises the checks that began before a parcel had its holders. They
// join the backlog, or holds would be given for work that there is no time for.
func (cs *checks) promote(p *parcel) {
	for _, slot := range p.Slots {
		if c := cs.at(slot); c != nil && !c.vouched && cs.lanes.vouched(p) {
			c.vouched = true
			if !c.objected {
				cs.count(c)
			}
			cs.review(slot)
		}
	}
}

// needsCheck leaves out what nobody honest is known to hold, unless a cut has had it.
func (cs *checks) needsCheck(p *parcel, slot lane.Slot) bool {
	return cs.lacksCheck(slot) && (cs.lanes.vouched(p) || cs.lanes.IsTallied(slot))
}

func (cs *checks) lacksCheck(slot lane.Slot) bool {
	if cs.lanes.IsTallied(slot) && !cs.carry.isOpen(slot) {
		return false
	}
	r := cs.lanes.At(slot)
	return cs.at(slot) == nil && !(r.Yes | r.No).Has(cs.Self)
}

func (cs *checks) at(slot lane.Slot) *Check {
	if int(slot) >= len(cs.bySlot) {
		return nil
	}
	return cs.bySlot[slot]
}

func (cs *checks) begin(p *parcel) {
	// What this operator had no room to hold must not overtake what it has promised.
	reserve := cs.inReserve(p) || p.heldTo == 0 && !cs.hasRoom(p.Sender)
	next := cs.signer.next()
	for i, slot := range p.Slots {
		if p.requests[i] == nil || !cs.needsCheck(p, slot) {
			continue
		}
		c := &Check{
			ID: p.IDs[i], Request: p.requests[i], Batch: max(p.Batch, next), Reserve: reserve,
			slot: slot, sender: uint8(p.Sender), vouched: cs.lanes.vouched(p),
		}
		if cs.lanes.IsTallied(slot) {
			c.Batch = next - 1
		}
		cs.bySlot = append(cs.bySlot, make([]*Check, max(0, int(slot)+1-len(cs.bySlot)))...)
		cs.bySlot[slot], cs.ready.Checks = c, append(cs.ready.Checks, c)
		cs.count(c)
		cs.review(slot)
	}
	p.wanted, p.requests = false, nil
}

// inReserve reports whether this operator puts a parcel behind the rest of its
// batch. The parcel's name picks a quorum of the last window's signers to go
// first. When CPU is short, the others then mostly find it decided; if all took
// the same order, all would do the same work.
func (cs *checks) inReserve(p *parcel) bool {
	team := cs.signer.team()
	rank := slices.Index(slices.Collect(team.All()), cs.Self)
	return rank >= 0 && (rank+int(binary.BigEndian.Uint16(p.Name[:])))%team.Len() >= cs.Policy.Quorum
}

func (cs *checks) verdict(c *Check, v request.Verdict) {
	if cs.at(c.slot) != c || !v.Yes() && !v.Final && c.objected {
		return
	}
	c.objected = true
	cs.uncount(c)
	cs.verdicts[0]++
	cs.say(c.ID, v)
}

// say queues a verdict for this operator's lane.
func (cs *checks) say(id request.ID, v request.Verdict) {
	if v.Yes() {
		cs.yes = append(cs.yes, id)
		return
	}
	v.Detail = request.Printable(v.Detail, request.MaxDetailSize)
	cs.no = append(cs.no, lane.Refusal{ID: id, Verdict: v})
}

func (cs *checks) nextBatch() { cs.verdicts = [2]int{0, cs.verdicts[0]} }

// resume takes up the requests that the last batch has left open.
func (cs *checks) resume(open []reopened) {
	for _, r := range open {
		if r.unsaid {
			cs.say(cs.lanes.At(r.slot).ID, request.Verdict{})
		}
		if cs.lacksCheck(r.slot) {
			cs.want(r.parcel)
		}
	}
	// The parcel that an outcome names may be a liar's copy, with a broken proof.
	for _, c := range cs.lanes.Parcels() {
		if p := cs.lanes.parcels[c.Name]; len(open) > 0 && cs.lanes.vouched(p) {
			cs.want(p)
		}
	}
	cs.reviewAll()
}

// review brings a check's need up to date with what the others have said.
func (cs *checks) review(slot lane.Slot) {
	c := cs.at(slot)
	if c == nil {
		return
	}
	r, need := cs.lanes.At(slot), Urgent
	switch {
	case (r.Yes | r.No).Has(cs.Self), cs.carry.active() && cs.lanes.IsTallied(slot) && !cs.carry.isOpen(slot):
		cs.drop(slot)
		return
	case !c.vouched, cs.signer.enough(r.Yes), (r.No &^ r.Yes).Len() > cs.Policy.Faults():
		need = Spare
		cs.uncount(c)
	}
	c.need.Store(int32(need))
}

func (cs *checks) reviewAll() {
	for slot := range cs.bySlot {
		cs.review(lane.Slot(slot))
	}
}

// drop cancels the check of a slot, if there is one.
func (cs *checks) drop(slot lane.Slot) {
	if c := cs.at(slot); c != nil {
		cs.uncount(c)
		c.need.Store(int32(Unwanted))
		cs.bySlot[slot] = nil
	}
}

func (cs *checks) dropAll() {
	for slot := range cs.bySlot {
		cs.drop(lane.Slot(slot))
	}
}

func (cs *checks) count(c *Check) {
	if !c.counted {
		c.counted = true
		cs.backlog.add(int(c.sender), 1)
	}
}

func (cs *checks) uncount(c *Check) {
	if c.counted {
		c.counted = false
		cs.backlog.add(int(c.sender), -1)
	}
}
