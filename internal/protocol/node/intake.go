package node

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	askInterval  = 250 * time.Millisecond // between a front door's reminders
	askLifetime  = time.Second            // how long a reminder is remembered
	offerTimeout = 10 * time.Second
)

type intake struct {
	parcels map[mtc.Hash]*parcel // one for each in the pool
	offers  []*parcel            // this front door's, without a receipt yet
	stalled int                  // the requests in those of them that needed a reminder and lack f+1 holders
	askAt   time.Time
	asked   []*parcel // those that a front door wants this operator to hold

	taken map[share]uint64 // the cost of the parcels that front doors have sent, by their batch
	held  map[share]uint64 // the cost of this operator's holds, by its lane
}

// A share is one front door's part of one batch.
type share struct {
	sender int
	batch  uint64
}

func newIntake() intake {
	return intake{parcels: map[mtc.Hash]*parcel{}, taken: map[share]uint64{}, held: map[share]uint64{}}
}

// A parcel is this operator's work on a lane.Parcel.
type parcel struct {
	*lane.Parcel
	// requests is kept from arrival until they are with the validator. Once
	// they are proven, it has nil for each whose proof is bad.
	requests []*request.Request
	proofs   proofState
	holders  policy.Set
	heldTo   uint64    // the first lane after this operator's last hold
	askedTo  time.Time // zero unless it is in intake.asked
	wanted   bool      // its requests are to be validated, and are not yet
	offer    *offer
}

// An offer is a parcel of this front door on its way to a receipt.
type offer struct {
	holds  map[uint64][]request.Hold // by lane
	made   time.Time
	answer func([]request.Hold, error)
}

// quota is the cost of the parcels that one front door may send in a batch.
// Two liars then leave a third of each lane to the honest.
func (n *Node) quota() uint64 { return n.Policy.Capacity / uint64(n.Policy.Faults()+1) }

// Offer sends a parcel that this front door has packed, of requests whose
// proofs are good. answer is called once, as an effect, with a quorum's holds
// for one batch or with an *api.RetryError.
func (n *Node) Offer(m *message.Message, answer func([]request.Hold, error)) {
	u := m.Body.(*message.Unpacked)
	if reason, after := n.refusal(u.Parcel); reason != "" {
		n.soon(func(World) { answer(nil, &api.RetryError{Reason: reason, After: after}) })
		return
	}
	p := n.addParcel(u, m.Raw, true)
	p.proofs, p.offer = sound, &offer{holds: map[uint64][]request.Hold{}, made: n.now, answer: answer}
	n.offers = append(n.offers, p)
	n.ask(p)
	for _, to := range n.peers {
		n.soon(func(w World) { w.Send(to.number, peer.Bulk, m.Raw) })
	}
}

// Closed returns why Offer would refuse any parcel just now, if it would.
func (n *Node) Closed() (reason string, after time.Duration) {
	switch {
	case n.recovering:
		return "this operator is catching up with the others", n.offerPause()
	case !n.quorate:
		return "this operator cannot reach a quorum", n.offerPause()
	case n.willing() < n.Policy.Quorum:
		return "the operators have as many requests as they can take", n.offerPause() / 4
	}
	return "", 0
}

func (n *Node) offerPause() time.Duration { return min(n.Policy.Period/8, 10*time.Second) }

func (n *Node) refusal(c *lane.Parcel) (reason string, after time.Duration) {
	switch reason, after = n.Closed(); {
	case reason != "":
		return reason, after
	case c.Batch > n.height.number+1 || c.Batch < n.height.number:
		return "earlier batches are overdue, or this operator's clock is wrong", n.offerPause()
	case n.taken[share{n.Self, c.Batch}]+uint64(c.Cost) > n.quota():
		return "this operator's share of the batch is full", n.Policy.Close(c.Batch).Sub(n.clock)
	case n.parcels[c.Name] != nil:
		return "the same requests were sent at the same moment", 0
	}
	return "", 0
}

// receiveParcel takes a parcel that a record or an outcome names, or that its
// sender offers within its quota.
func (n *Node) receiveParcel(from int, u *message.Unpacked, raw []byte) {
	n.arrived(u.Name)
	offered := from == u.Sender && u.Batch >= n.floor() && u.Batch <= n.height.number+2
	p := n.parcels[u.Name]
	switch {
	case p != nil:
	case n.restoring || n.pool.Awaited(u.Ref()) != 0 || n.carries(u.Name),
		offered && n.taken[share{from, u.Batch}]+uint64(u.Cost) <= n.quota():
		p = n.addParcel(u, raw, offered)
	case n.retrieved(u.Name):
		n.store(u.Batch, u.Name, raw)
	}
	if p != nil && offered {
		n.ask(p)
	}
}

// addParcel charges a parcel to its sender only if it came from there. A parcel
// is not signed, so a liar can hold one that names any sender.
func (n *Node) addParcel(u *message.Unpacked, raw []byte, fromSender bool) *parcel {
	p := &parcel{Parcel: u.Parcel}
	if !n.restoring && u.Batch >= n.height.number {
		p.requests = u.Requests
	}
	if n.parcels[p.Name] = p; fromSender {
		n.taken[share{p.Sender, p.Batch}] += uint64(p.Cost)
	}
	n.store(p.Batch, p.Name, raw)
	n.addHolders(p, n.pool.Awaited(p.Ref()))
	n.completed(n.pool.AddParcel(p.Parcel))
	return p
}

// receiveAsking takes a front door's reminder. It travels behind the parcel, so
// a parcel that is not here by now was lost.
func (n *Node) receiveAsking(from int, names message.Asking) {
	for _, name := range names {
		if p := n.parcels[name]; p == nil {
			n.fetchLost(n.peer(from), name)
		} else if p.Sender == from {
			n.ask(p)
		}
	}
}

func (n *Node) ask(p *parcel) {
	if p.askedTo.IsZero() {
		n.asked = append(n.asked, p)
	}
	p.askedTo = n.now.Add(askLifetime)
	if p.proofs == unproven {
		n.prove(p)
	}
}

// takeHolds chooses the parcels to hold in the next record of a lane, whose
// chain so far has the given load.
func (n *Node) takeHolds(batch uint64, load lane.Load) (holds []lane.ParcelRef) {
	open := n.Policy.OpenBatch(n.clock) == batch
	expected := n.backlog
	n.asked = slices.DeleteFunc(n.asked, func(p *parcel) bool {
		key, cost := share{p.Sender, batch}, uint64(p.Cost)
		switch {
		case n.parcels[p.Name] != p || p.proofs == unsound || p.heldTo > batch:
		case p.proofs != sound || len(holds) == lane.MaxHolds:
			return false
		case !open || p.Batch > batch:
			if n.now.Before(p.askedTo) {
				return false
			}
		case p.CountsIn(n.Policy, batch) && n.held[key]+cost <= n.quota() && load.Held+cost <= n.Policy.Capacity &&
			n.admit(p, batch, &expected):
			n.held[key] += cost
			load.Held += cost
			holds = append(holds, p.Ref())
		}
		p.askedTo = time.Time{}
		return true
	})
	return holds
}

// noteOwnHold counts a hold in this operator's lane, which it may have written
// before a restart.
func (n *Node) noteOwnHold(batch uint64, p *parcel) {
	p.heldTo = max(p.heldTo, batch+1)
	if n.recovering {
		n.held[share{p.Sender, batch}] += uint64(p.Cost)
	}
}

// vouched reports whether an honest operator holds a parcel. It is then within its
// sender's quota, will be in a cut, and is worth validating.
func (n *Node) vouched(p *parcel) bool { return p.holders.Has(n.Self) || n.hasHolders(p) }

func (n *Node) hasHolders(p *parcel) bool { return p.holders.Len() > n.Policy.Faults() }

func (n *Node) addHolders(p *parcel, holders policy.Set) {
	before := n.vouched(p)
	if p.holders |= holders; !before && n.vouched(p) {
		n.want(p)
	}
}

// countHolds takes the head of a record, complete or not: one late parcel must
// not hold up the receipts and validation of those behind it.
func (n *Node) countHolds(head *request.Hold) {
	for _, name := range head.Parcels {
		p := n.parcels[name]
		if p == nil {
			continue
		}
		if n.addHolders(p, policy.Set(0).With(head.Operator)); p.offer == nil || p.offer.has(head.Operator, head.Batch) {
			continue
		}
		holds := append(p.offer.holds[head.Batch], *head)
		if p.offer.holds[head.Batch] = holds; len(holds) == n.Policy.Quorum {
			n.closeOffer(p, holds, nil)
		}
	}
}

func (o *offer) has(operator int, batch uint64) bool {
	return slices.ContainsFunc(o.holds[batch], func(h request.Hold) bool { return h.Operator == operator })
}

func (n *Node) closeOffer(p *parcel, holds []request.Hold, err error) {
	answer := p.offer.answer
	p.offer = nil
	n.afterSync(func(World) { answer(holds, err) })
}

// chaseOffers reminds those who have not held a parcel in the current lane. That
// covers a lost message, an operator that was busy, and a close that split the
// holds between two batches.
func (n *Node) chaseOffers() {
	if len(n.offers) == 0 || !n.due(n.askAt) {
		return
	}
	n.askAt = n.now.Add(askInterval / 2)
	n.due(n.askAt)
	reminders := map[int]message.Asking{}
	n.stalled = 0
	n.offers = slices.DeleteFunc(n.offers, func(p *parcel) bool {
		if p.offer == nil {
			return true
		}
		age := n.now.Sub(p.offer.made)
		if age > offerTimeout || !n.quorate || n.lane() > p.Batch+1 {
			n.closeOffer(p, nil, &api.RetryError{Reason: "too few operators took the request", After: time.Second})
			return true
		}
		if age >= askInterval && !n.hasHolders(p) {
			n.stalled += len(p.IDs)
		}
		for operator := range n.Policy.Members().All() {
			switch {
			case age < askInterval || p.offer.has(operator, n.lane()):
			case operator == n.Self:
				n.ask(p)
			case len(reminders[operator]) < message.MaxNames:
				reminders[operator] = append(reminders[operator], p.Name)
			}
		}
		return false
	})
	for _, p := range n.peers {
		if names := reminders[p.number]; names != nil {
			raw := message.Join(message.Ask, names.Marshal())
			n.soon(func(w World) { w.Send(p.number, peer.Bulk, raw) })
		}
	}
}
