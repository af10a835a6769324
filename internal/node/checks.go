package node

import (
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/lane"
	"github.com/lantern-trust/lantern/internal/message"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Check is this operator's validation of one request.
type Check struct {
	ID request.ID
	// Request is for World.Validate, which may take it and leave nil.
	Request *request.Request
	Batch   uint64 // of its parcel
	// Reserve says that a quorum of other operators take it first.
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

	// The backlog is the urgent checks that have no verdict.
	backlog   int
	backlogOf [policy.MaxOperator + 1]int // by front door
	verdicts  [2]int                      // given at this height, and at the last
}

type proofState uint8

const (
	unproven proofState = iota
	proving
	sound
	unsound // some request's proof is bad: the parcel gets no hold
)

// canValidate reports whether more of a front door's requests would be
// validated in time. A request has at least a whole period, and older ones go
// first, so half a period's work may wait.
func (n *Node) canValidate(sender int) bool { return n.hasRoom(sender, 0, 0.5) }

// isBusy tells a front door to stop offering. It comes before canValidate fails,
// so that the parcels already on their way still get their holds. Offers that
// the others have not taken count as work to come, or they would pile up, and be
// held so late that they crowd out requests with a receipt.
func (n *Node) isBusy(sender int) bool {
	tip := n.pool.Tip(n.Self, n.lane())
	return !n.hasRoom(sender, n.stalled, 0.4) || tip != nil && tip.Load.Held >= n.Policy.Capacity
}

// hasRoom reports whether the backlog is under a share of a period's work, at
// the configured rate or at the rate that the last period showed. A front door
// with little of the backlog is never refused for another's flood.
func (n *Node) hasRoom(sender, coming int, periods float64) bool {
	limit := int(periods * max(float64(n.Rate)*n.Policy.Period.Seconds(), float64(n.verdicts[1])))
	return n.backlog+coming < limit || n.backlogOf[sender]+coming <= limit/(2*len(n.Policy.Operators))
}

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
		case !slices.ContainsFunc(p.Slots, n.lacksCheck):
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
	reserve := n.inReserve(p)
	for i, slot := range p.Slots {
		if p.requests[i] == nil || !n.lacksCheck(slot) {
			continue
		}
		c := &Check{
			ID: p.IDs[i], Request: p.requests[i], Batch: p.Batch, Reserve: reserve,
			slot: slot, sender: uint8(p.Sender), vouched: n.vouched(p),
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
		n.backlog++
		n.backlogOf[c.sender]++
	}
}

func (n *Node) uncount(c *Check) {
	if c.counted {
		c.counted = false
		n.backlog--
		n.backlogOf[c.sender]--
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
