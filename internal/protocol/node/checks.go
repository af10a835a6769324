package node

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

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
	ID      request.ID
	Request *request.Request
	Batch   uint64 // of its first chance
	// Reserve says that other operators take it first.
	Reserve bool
	// CAAOnly says that this operator has said yes before, on a CAA check that has
	// grown too old. The challenge is not visited again.
	CAAOnly bool

	need      atomic.Int32
	promising atomic.Bool
	slot      lane.Slot
	sender    uint8
	names     uint8 // that it has to check
	started   uint8 // of those
	share     work  // its part of the backlog
	withheld  bool  // from the validator, until the scouts have spoken
	overdue   bool  // they have had their time
	vouched   bool  // if not, it may be junk that only liars hold, and is never urgent
	objected  bool  // it has given a passing no
}

// Need says how much the verdict still matters. Any goroutine may ask.
func (c *Check) Need() Need { return Need(c.need.Load()) }

// Promising reports whether another operator has passed the request. Any goroutine may ask.
func (c *Check) Promising() bool { return c.promising.Load() }

// visits reports whether the check tries a challenge, and is not merely the end of one.
func (c *Check) visits() bool { return c.Request.Method.IsChallenge() && !c.CAAOnly }

// checks decides which requests this operator validates, and how urgently.
type checks struct {
	*env
	peers  *peers
	signer *signer
	lanes  *lanes
	carry  *carry
	turns  *turns

	bySlot []*Check
	queue  []*parcel // wanted, and not yet examined

	waits   []wait // oldest first
	backlog *backlog

	// The verdicts that wait for this operator's next record.
	yes yeses
	no  []lane.Refusal

	vettings [policy.MaxOperator + 1]vetting // by door
	sifting  sifting
}

// A wait is the head start that one parcel's scouts have.
type wait struct {
	until time.Time
	slots []lane.Slot
}

type proofState uint8

const (
	unproven proofState = iota
	proving
	sound
	unsound // some request's proof is bad: the parcel gets no hold
)

// prove has a parcel's proofs checked.
func (cs *checks) prove(p *parcel) *Prove {
	task := &Prove{Policy: cs.newest, Parcel: p.Name, IDs: p.IDs, Requests: p.requests}
	p.requests, p.proofs = nil, proving
	if task.Requests == nil {
		cs.start(task) // It reads the disk.
	} else {
		cs.compute(task)
	}
	return task
}

func (cs *checks) proven(t *Prove) {
	if t.door != nil {
		t.door.cost -= t.cost
	}
	if t.Only != nil {
		cs.sifting.done = append(cs.sifting.done, t)
		return
	}
	if t.door != nil {
		cs.vetNext(t.door)
	}
	p := cs.lanes.parcels[t.Parcel]
	if p == nil || p.proofs != proving {
		return // It has been pruned.
	}
	p.requests, p.proofs = t.Requests, sound
	if t.Requests == nil || slices.Contains(t.Requests, nil) {
		p.proofs = unsound
	}
	if p.wanted = p.wanted && t.Requests != nil; p.wanted { // What the disk has lost is not looked for again.
		cs.queue = append(cs.queue, p)
	} else {
		cs.lanes.keepWhole(p, p.Sender) // Its door has asked for a hold.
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
	before, owed := cs.lanes.vouched(p), cs.lanes.hasHolders(p)
	if p.holders |= holders; !owed && cs.lanes.hasHolders(p) && !cs.peers.recovering() {
		p.owedAt = cs.clock
	}
	if !before && cs.lanes.vouched(p) {
		cs.lanes.payForOthers(p, cs.peers.recovering())
		cs.want(p)
	}
}

// examine starts the checks of the wanted parcels. It waits for recovery, which
// may bring back verdicts that this operator has given and forgotten.
func (cs *checks) examine() {
	if cs.peers.recovering() {
		return
	}
	cs.noteForks()
	if cs.turns.callRoll() {
		cs.reviewAll()
	}
	cs.backlog.ripen()
	defer cs.endWaits()
	for _, p := range cs.queue {
		if cs.lanes.parcels[p.Name] != p {
			continue
		}
		cs.promote(p)
		switch {
		case p.proofs == proving:
		case !slices.ContainsFunc(p.Slots, func(slot lane.Slot) bool { return cs.needsCheck(p, slot) }):
			p.wanted, p.requests = false, nil
		case p.proofs != unproven && p.requests != nil:
			cs.begin(p, p.requests)
			p.wanted, p.requests = false, nil
		case cs.lanes.vouched(p):
			cs.prove(p)
		default:
			cs.sift(p)
		}
	}
	cs.queue = nil
	cs.siftOn()
}

// noteForks takes up the checks that were ended, or made spare, by an operator whose lane has since forked.
func (cs *checks) noteForks() {
	if forkers := cs.lanes.Forkers(cs.signer.floor(), cs.signer.next()+1); forkers != cs.turns.forkers {
		cs.turns.forkers = forkers
		cs.wantAll()
		cs.reviewAll()
	}
}

// promote raises the checks that began before a parcel had its holders. They
// join the backlog, or holds would be given for work that there is no time for.
func (cs *checks) promote(p *parcel) {
	for _, slot := range p.Slots {
		if c := cs.at(slot); c != nil && !c.vouched && cs.lanes.vouched(p) {
			c.vouched = true
			cs.review(slot)
		}
	}
}

// needsCheck leaves out what nobody honest is known to hold, unless a cut has had it and it is paid for.
func (cs *checks) needsCheck(p *parcel, slot lane.Slot) bool {
	return cs.lacksCheck(slot) && (cs.isVouched(p, slot) || cs.lanes.IsTallied(slot) && cs.lanes.payToCheck(p))
}

// isVouched reports whether an honest operator holds a request or has passed it. A stranded entry
// shows that long after the lanes that held it are gone, but says nothing of the rest of its parcel.
func (cs *checks) isVouched(p *parcel, slot lane.Slot) bool {
	return cs.lanes.vouched(p) || cs.carry.open[slot].included
}

func (cs *checks) lacksCheck(slot lane.Slot) bool {
	if cs.lanes.IsTallied(slot) && !cs.carry.isOpen(slot) {
		return false
	}
	return cs.at(slot) == nil && !cs.isMoot(slot)
}

// isMoot reports whether this operator has had its last word, or f+1 have said no for good.
func (cs *checks) isMoot(slot lane.Slot) bool {
	r := cs.lanes.At(slot)
	return (r.Yes | r.No).Has(cs.Self) || (r.No&^r.Yes&^cs.doubted(slot)).Len() > cs.Policy.Faults()
}

// doubted returns the peers whose verdicts may miss a request's last cut: the first
// has missed them, or their lanes have forked. Those spare nobody a check.
func (cs *checks) doubted(slot lane.Slot) policy.Set {
	if first, ok := cs.carry.open[slot]; ok {
		return (first.missed | cs.turns.forkers) &^ only(cs.Self)
	}
	return 0
}

// uncounted returns the names that a hold of a parcel would add to the backlog.
func (cs *checks) uncounted(p *parcel) (names int) {
	for i, slot := range p.Slots {
		if c := cs.at(slot); c != nil && !c.vouched {
			names += int(c.names)
		} else if cs.lacksCheck(slot) {
			names += int(p.weight(i))
		}
	}
	return names
}

// weight returns the names that a request leaves to be visited, as far as is known.
// A finalized order has none, nor has a revocation with no challenge.
func (p *parcel) weight(position int) uint8 {
	switch {
	case p.requests == nil && p.weights != nil:
		return p.weights[position]
	case p.requests == nil || p.requests[position] == nil:
		return 1
	}
	return weightOf(p.requests[position])
}

func weightOf(r *request.Request) uint8 {
	if !r.Method.IsChallenge() {
		return 0
	}
	return uint8(len(r.Names))
}

func (cs *checks) at(slot lane.Slot) *Check {
	if int(slot) >= len(cs.bySlot) {
		return nil
	}
	return cs.bySlot[slot]
}

// begin starts the checks that a parcel's proven requests need.
func (cs *checks) begin(p *parcel, proven []*request.Request) {
	next, turn := cs.signer.next(), cs.turns.turnAt(p)
	// What this operator had no room to hold must not overtake what it has promised.
	last := turn == reserve || p.heldTo == 0 && cs.backlog.room(p.Sender) <= 0
	headStart := cs.turns.headStart(max(p.Batch, next), cs.backlog.isIdle())
	for i, slot := range p.Slots {
		r := proven[i]
		if r == nil || !cs.needsCheck(p, slot) {
			continue
		}
		c := &Check{
			ID: p.IDs[i], Request: detach(r), Batch: max(p.Batch, next), Reserve: last, CAAOnly: cs.yes.expired[p.IDs[i]],
			slot: slot, sender: uint8(p.Sender), names: weightOf(r), vouched: cs.isVouched(p, slot),
		}
		if cs.lanes.IsTallied(slot) {
			c.Batch = next - 1
		}
		if c.CAAOnly {
			c.names = 0
		}
		c.withheld = turn != scout && headStart > 0 && !cs.lanes.IsTallied(slot) && c.visits()
		if !c.withheld {
			cs.ready.Checks = append(cs.ready.Checks, c)
		}
		cs.bySlot = append(cs.bySlot, make([]*Check, max(0, int(slot)+1-len(cs.bySlot)))...)
		cs.bySlot[slot] = c
		cs.review(slot)
	}
	if turn != scout && headStart > 0 {
		w := wait{cs.now.Add(headStart), p.Slots}
		at := len(cs.waits)
		for at > 0 && cs.waits[at-1].until.After(w.until) {
			at--
		}
		cs.waits = slices.Insert(cs.waits, at, w)
	}
}

// detach copies a request out of its parcel, all of which one silent site would
// otherwise keep in memory for two periods.
func detach(r *request.Request) *request.Request {
	own := *r
	if r.Method != request.ACME {
		own.Proof = nil // it has been checked
	}
	bytes := make([]byte, 0, len(own.Account)+len(own.Key)+len(own.Salt)+len(own.Proof))
	for _, field := range []*[]byte{&own.Account, &own.Key, &own.Salt, &own.Proof} {
		bytes = append(bytes, *field...)
		*field = slices.Clip(bytes[len(bytes)-len(*field):])
	}
	return &own
}

// endWaits stops waiting for the scouts that have had their time.
func (cs *checks) endWaits() {
	for ; len(cs.waits) > 0 && cs.due(cs.waits[0].until); cs.waits = cs.waits[1:] {
		for _, slot := range cs.waits[0].slots {
			if c := cs.at(slot); c != nil && c.withheld {
				c.overdue = true
				cs.review(slot)
			}
		}
	}
}

func (cs *checks) started(c *Check) {
	cs.backlog.started.Add(cs.now, 1)
	if c.started < c.names && cs.at(c.slot) == c {
		c.started++
		cs.count(c, c.share.checks > 0)
	}
}

func (cs *checks) verdict(c *Check, v request.Verdict) {
	if cs.at(c.slot) != c || !v.Yes() && !v.Final && c.objected {
		return
	}
	c.objected = true
	if v.Yes() && c.names > 0 && cs.backlog.awaitOthers(c) {
		cs.setShare(c, work{})
	} else {
		cs.count(c, false)
	}
	cs.yes.endRenewal(c.ID, cs.now)
	cs.yes.urgent = cs.yes.urgent || v.Yes() && !c.CAAOnly && v.Checked != 0 && v.Checked < cs.horizon()
	cs.say(c.ID, v)
}

// say queues a verdict for this operator's lane.
func (cs *checks) say(id request.ID, v request.Verdict) {
	if v.Yes() {
		cs.yes.add(id, cmp.Or(v.Checked, cs.Policy.Opening(id.Batch()).Unix()))
		return
	}
	v.Detail = request.Printable(v.Detail, request.MaxDetailSize)
	cs.no = append(cs.no, lane.Refusal{ID: id, Verdict: v})
}

// resume takes up the requests that the last batch has left open.
func (cs *checks) resume(open []reopened) {
	for _, r := range open {
		if r.unsaid {
			cs.yes.repeat(cs.lanes.At(r.slot).ID, r.slot)
		}
		if cs.lacksCheck(r.slot) {
			cs.want(r.parcel)
		}
	}
	// The parcel that an outcome names may be a liar's copy, with a broken proof.
	if len(open) > 0 {
		cs.wantAll()
	}
	cs.reviewAll()
}

// wantAll looks again for work in every parcel that has a request which is vouched for.
func (cs *checks) wantAll() {
	for _, c := range cs.lanes.Parcels() {
		if p := cs.lanes.parcels[c.Name]; slices.ContainsFunc(p.Slots, func(slot lane.Slot) bool { return cs.isVouched(p, slot) }) {
			cs.want(p)
		}
	}
}

// review brings a check's need up to date with what the others have said.
func (cs *checks) review(slot lane.Slot) {
	cs.backlog.review(slot)
	c := cs.at(slot)
	if c == nil {
		return
	}
	r := cs.lanes.At(slot)
	if cs.isMoot(slot) || cs.carry.active() && cs.lanes.IsTallied(slot) && !cs.carry.isOpen(slot) {
		cs.drop(slot)
		return
	}
	// While f+1 say no, if only for now, all depends on their retries. This operator's
	// lane says whether it is one of them, since a check forgets that in a restart.
	doubted := cs.doubted(slot)
	objectors := cs.lanes.Objectors(slot) &^ doubted
	blocked := !c.objected && !objectors.Has(cs.Self) && (objectors&^r.Yes).Len() > cs.Policy.Faults()
	if blocked && !c.withheld && c.visits() {
		c = cs.takeBack(c)
	}
	need := Urgent
	if !c.vouched || blocked || cs.turns.enough(r.Yes&^doubted) {
		need = Spare
	}
	c.need.Store(int32(need))
	c.promising.Store(r.Yes != 0)
	if c.withheld && !blocked && (r.Yes != 0 || c.overdue) {
		c.withheld = false
		cs.ready.Checks = append(cs.ready.Checks, c)
	}
	cs.count(c, need == Urgent && !c.objected)
}

// takeBack withdraws a check from the validator, and returns one that is withheld in
// its place. Even as spare work, a silent site would keep a socket from urgent work.
func (cs *checks) takeBack(c *Check) *Check {
	cs.drop(c.slot)
	cs.bySlot[c.slot] = &Check{
		ID: c.ID, Request: c.Request, Batch: c.Batch, Reserve: c.Reserve,
		slot: c.slot, sender: c.sender, names: c.names, vouched: c.vouched, withheld: true, overdue: true,
	}
	return cs.bySlot[c.slot]
}

func (cs *checks) reviewAll() {
	for slot := range cs.bySlot {
		cs.review(lane.Slot(slot))
	}
}

// drop cancels the check of a slot, if there is one.
func (cs *checks) drop(slot lane.Slot) {
	if c := cs.at(slot); c != nil {
		cs.count(c, false)
		cs.yes.endRenewal(c.ID, cs.now)
		c.need.Store(int32(Unwanted))
		cs.bySlot[slot] = nil
	}
}

// forget drops all that is known of a slot, which is about to be used again.
func (cs *checks) forget(slot lane.Slot) {
	cs.drop(slot)
	cs.backlog.endLag(slot)
	cs.yes.forget(slot)
}

func (cs *checks) dropAll() {
	for slot := range cs.bySlot {
		cs.drop(lane.Slot(slot))
	}
}

// count brings a check's part of the backlog up to date. It has none unless it is owed.
func (cs *checks) count(c *Check, owed bool) {
	if owed {
		cs.setShare(c, work{checks: 1, open: int32(c.names), waiting: int32(c.waiting())})
	} else {
		cs.backlog.settle(c.slot, c.share.open)
		cs.setShare(c, work{})
	}
}

func (cs *checks) setShare(c *Check, share work) {
	cs.backlog.add(int(c.sender), share.less(c.share))
	c.share = share
}

// waiting returns the names that wait for nothing but the validator. Until a request
// has passed somewhere, its other names wait for its first.
func (c *Check) waiting() uint8 {
	switch {
	case c.withheld:
		return 0
	case c.started <= 1 && !c.Promising():
		return min(c.names, 1) - c.started
	}
	return c.names - c.started
}
