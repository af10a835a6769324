package node

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Check is this operator's validation of one request.
type Check struct {
	ID request.ID
	// Request is for World.Validate, which may take it and leave nil.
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
func (c *Check) Need() validate.Need { return validate.Need(c.need.Load()) }

type checker struct {
	checks []*Check  // by slot
	queue  []*parcel // wanted, and not yet examined

	blind    bool
	backlog  backlog
	verdicts [2]int // given at this height, and at the last
}

type proofState uint8

const (
	unproven proofState = iota
	proving
	sound
	unsound // some request's proof is bad: the parcel gets no hold
)

// prove checks a parcel's proofs, reading it back from disk if need be.
func (n *Node) prove(p *parcel) {
	requests := p.requests
	p.requests, p.proofs = nil, proving
	check := func() {
		verify := n.Proofs()
		for i, r := range requests {
			if r != nil && verify(r, p.IDs[i]) != nil {
				requests[i] = nil
			}
		}
	}
	then := func() {
		p.requests, p.proofs = requests, sound
		if slices.Contains(requests, nil) {
			p.proofs = unsound
		}
		if p.wanted {
			n.queue = append(n.queue, p)
		}
	}
	if requests != nil {
		n.compute(false, check, then)
		return
	}
	n.onDisk(false, func(s Store) error {
		m, err := load(n.Policy, s.Read, p.Name)
		if err != nil {
			return ignoreNotFound(err) // pruned, from the pool too
		}
		requests = m.Body.(*message.Unpacked).Requests
		check()
		return nil
	}, then)
}

// want queues a parcel's requests for validation.
func (n *Node) want(p *parcel) {
	if !p.wanted {
		p.wanted, n.queue = true, append(n.queue, p)
	}
}

// examine starts the checks of the wanted parcels. It waits for recovery, which
// may bring back verdicts that this operator has given and forgotten.
func (n *Node) examine() {
	if n.recovering {
		return
	}
	for _, p := range n.queue {
		if n.parcels[p.Name] != p {
			continue
		}
		switch n.promote(p); {
		case p.proofs == proving:
		case !slices.ContainsFunc(p.Slots, func(slot lane.Slot) bool { return n.needsCheck(p, slot) }):
			p.wanted, p.requests = false, nil
		case p.proofs == unproven || p.requests == nil:
			n.prove(p)
		default:
			n.startChecks(p)
		}
	}
	n.queue = nil
}

// promote raises the checks that began before a parcel had its holders. They
// join the backlog, or holds would be given for work that there is no time for.
func (n *Node) promote(p *parcel) {
	for _, slot := range p.Slots {
		if c := n.check(slot); c != nil && !c.vouched && n.vouched(p) {
			if c.vouched = true; !c.objected {
				n.count(c)
			}
			n.review(slot)
		}
	}
}

// needsCheck leaves out what nobody honest is known to hold, unless a cut has had it.
func (n *Node) needsCheck(p *parcel, slot lane.Slot) bool {
	return n.lacksCheck(slot) && (n.vouched(p) || n.pool.IsTallied(slot))
}

func (n *Node) lacksCheck(slot lane.Slot) bool {
	if n.pool.IsTallied(slot) && !n.isOpen(slot) {
		return false
	}
	r := n.pool.At(slot)
	return n.check(slot) == nil && !(r.Yes | r.No).Has(n.Self)
}

func (n *Node) check(slot lane.Slot) *Check {
	if int(slot) >= len(n.checks) {
		return nil
	}
	return n.checks[slot]
}

func (n *Node) startChecks(p *parcel) {
	var started []*Check
	// What this operator had no room to hold must not overtake what it has promised.
	reserve := n.inReserve(p) || p.heldTo == 0 && !n.hasRoom(&n.backlog, p.Sender, holdRoom)
	for i, slot := range p.Slots {
		if p.requests[i] == nil || !n.needsCheck(p, slot) {
			continue
		}
		c := &Check{
			ID: p.IDs[i], Request: p.requests[i], Batch: max(p.Batch, n.height.number), Reserve: reserve,
			slot: slot, sender: uint8(p.Sender), vouched: n.vouched(p),
		}
		if n.pool.IsTallied(slot) {
			c.Batch = n.height.number - 1
		}
		n.checks = append(n.checks, make([]*Check, max(0, int(slot)+1-len(n.checks)))...)
		n.checks[slot], started = c, append(started, c)
		n.count(c)
		n.review(slot)
	}
	p.wanted, p.requests = false, nil
	n.soon(func(w World) {
		for _, c := range started {
			w.Validate(c)
		}
	})
}

// inReserve reports whether this operator puts a parcel behind the rest of its
// batch. The parcel's name picks a quorum of the last window's signers to go
// first. When CPU is short, the others then mostly find it decided; if all took
// the same order, all would do the same work.
func (n *Node) inReserve(p *parcel) bool {
	team := n.Policy.Members()
	if n.published != nil {
		team = n.signers
	}
	rank := slices.Index(slices.Collect(team.All()), n.Self)
	return rank >= 0 && (rank+int(binary.BigEndian.Uint16(p.Name[:])))%team.Len() >= n.Policy.Quorum
}

// Verdict takes what the validator found: at most one passing no, and then at
// most one yes or final no.
func (n *Node) Verdict(c *Check, v request.Verdict) {
	if n.check(c.slot) != c || !v.Yes() && !v.Final && c.objected {
		return
	}
	c.objected = true
	n.uncount(c)
	n.verdicts[0]++
	n.say(c.ID, v)
}

// review brings a check's need up to date with what the others have said.
func (n *Node) review(slot lane.Slot) {
	c := n.check(slot)
	if c == nil {
		return
	}
	r, need := n.pool.At(slot), validate.Urgent
	switch {
	case (r.Yes | r.No).Has(n.Self), n.active() && n.pool.IsTallied(slot) && !n.isOpen(slot):
		n.cancel(c)
		return
	case !c.vouched, n.enough(r.Yes), (r.No &^ r.Yes).Len() > n.Policy.Faults():
		need = validate.Spare
		n.uncount(c)
	}
	c.need.Store(int32(need))
}

// enough reports whether an entry with these validators would verify, if those
// who signed the last window sign again. A yes from one that does not sign is
// worth nothing.
func (n *Node) enough(validators policy.Set) bool {
	if n.published != nil {
		validators &= n.signers
	}
	return validators.Len() >= n.Policy.Quorum
}

func (n *Node) reviewAll() {
	for _, c := range n.checks {
		if c != nil {
			n.review(c.slot)
		}
	}
}

func (n *Node) cancel(c *Check) {
	n.uncount(c)
	c.need.Store(int32(validate.Unwanted))
	n.checks[c.slot] = nil
}

func (n *Node) count(c *Check) {
	if !c.counted {
		c.counted = true
		n.backlog.add(int(c.sender), 1)
	}
}

func (n *Node) uncount(c *Check) {
	if c.counted {
		c.counted = false
		n.backlog.add(int(c.sender), -1)
	}
}

// Abandon tells the validator to drop every check. The node is of no use afterwards.
func (n *Node) Abandon() {
	for _, c := range n.checks {
		if c != nil {
			n.cancel(c)
		}
	}
}
