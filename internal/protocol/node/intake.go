package node

import (
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/request"
)

const (
	askInterval  = 250 * time.Millisecond // between a front door's reminders
	askLifetime  = time.Second            // how long a reminder is remembered
	offerTimeout = 10 * time.Second
	// maxUnderWay, in names, keeps the queues between operators short.
	maxUnderWay = 8192
)

// intake is both ends of a receipt: the front door that offers a parcel, and
// the operator that is asked to hold it.
type intake struct {
	*env
	peers     *peers
	signer    *signer
	lanes     *lanes
	checks    *checks
	admission *admission

	offers []*parcel // this front door's, without a receipt yet
	askAt  time.Time
	asked  []*parcel // those that a front door wants this operator to hold

	taken shares // the parcels that front doors have sent, by their batch
	held  shares // this operator's holds, by its lane
}

// shares has the cost of each front door's part of each batch.
type shares map[share]uint64

type share struct {
	sender int
	batch  uint64
}

// An offer is a parcel of this front door on its way to a receipt.
type offer struct {
	holds map[uint64][]request.Hold // by lane
	made  time.Time
}

func (o *offer) has(operator int, batch uint64) bool {
	return slices.ContainsFunc(o.holds[batch], func(h request.Hold) bool { return h.Operator == operator })
}

// fits reports whether a parcel is within its front door's quota for a batch.
// Two liars then leave a third of each lane to the honest.
func (in *intake) fits(s shares, c *lane.Parcel, batch uint64) bool {
	return s[share{c.Sender, batch}]+uint64(c.Cost) <= in.quota(batch)
}

func (in *intake) quota(batch uint64) uint64 {
	return in.newest.At(batch).Capacity / uint64(in.Policy.Faults()+1)
}

func (s shares) charge(c *lane.Parcel, batch uint64) { s[share{c.Sender, batch}] += uint64(c.Cost) }

// offered returns the cost of all front doors' parcels in a batch. It shows that the
// batch is full sooner than heartbeats do.
func (in *intake) offered(batch uint64) (cost uint64) {
	for door := range in.roster.All() {
		cost += in.taken[share{door, batch}]
	}
	return cost
}

// noteFullness tells the backlog when the open batch, or a door's share of it, is all but full.
func (in *intake) noteFullness() {
	open := in.Policy.OpenBatch(in.clock)
	fills := func(cost, limit uint64) bool { return cost >= limit-limit/16 }
	full := fills(in.offered(open), in.Policy.Capacity)
	for door := range in.roster.All() {
		full = full || fills(in.taken[share{door, open}], in.quota(open))
	}
	if full {
		in.checks.backlog.keepPace(open)
	}
}

// doors is Summary.Doors.
func (in *intake) doors() int {
	open := in.Policy.OpenBatch(in.clock)
	own := in.taken[share{in.Self, open}] + in.taken[share{in.Self, open - 1}]
	all := uint64(len(in.Policy.Operators))
	return int(min(all, (in.offered(open)+in.offered(open-1)+all)/(own+1)))
}

func (in *intake) prune() {
	old := func(s share, _ uint64) bool { return s.batch < in.signer.floor() }
	maps.DeleteFunc(in.taken, old)
	maps.DeleteFunc(in.held, old)
}

// ShareFull is the one reason for a closed door that leaves its operator at work with the others.
const ShareFull = "this operator's share of the batch is full"

// closed returns why any parcel would be refused just now, or zero.
func (in *intake) closed() Refusal {
	switch open := in.Policy.OpenBatch(in.clock); {
	case in.peers.recovering():
		return Refusal{"this operator is catching up with the others", in.pause()}
	case !in.serves(in.lanes.own()):
		return Refusal{"the policy in force does not list this operator's keys", in.pause()}
	case !in.peers.quorate:
		return Refusal{"this operator cannot reach a quorum", in.pause()}
	case in.quotaLeft(open) == 0:
		return Refusal{ShareFull, in.pause()}
	}
	return Refusal{}
}

func (in *intake) quotaLeft(batch uint64) uint64 {
	return in.quota(batch) - min(in.taken[share{in.Self, batch}], in.quota(batch))
}

// credit is what a quorum has room for, within the batch's capacity and this front door's quota.
func (in *intake) credit() line.Credit {
	if in.closed().Reason != "" {
		return line.Credit{}
	}
	open := in.Policy.OpenBatch(in.clock)
	// Each door takes its part of the batch at a time. As one opens, all have lines, and
	// would otherwise fill the lanes with different parcels, none held by a quorum.
	left := in.Policy.Capacity - min(in.offered(open), in.Policy.Capacity)
	return in.admission.credit(min(int(in.quotaLeft(open)), divideUp(int(left), len(in.Policy.Operators)), maxUnderWay))
}

func (in *intake) pause() time.Duration { return min(in.Policy.Period/8, 10*time.Second) }

func (in *intake) refusal(c *lane.Parcel) *Refusal {
	switch closed, next := in.closed(), in.signer.next(); {
	case closed.Reason != "":
		return &closed
	case c.Batch > next+1 || c.Batch < next:
		return &Refusal{"earlier batches are overdue, or this operator's clock is wrong", in.pause()}
	case !in.fits(in.taken, c, c.Batch):
		return &Refusal{ShareFull, in.Policy.Close(c.Batch).Sub(in.clock)}
	case in.offered(c.Batch)+uint64(c.Cost) > in.Policy.Capacity:
		return &Refusal{"the batch is full", in.Policy.Close(c.Batch).Sub(in.clock)}
	case in.lanes.parcels[c.Name] != nil:
		return &Refusal{"the same requests were sent at the same moment", 0}
	}
	return nil
}

func (in *intake) offer(p *parcel, raw []byte) {
	p.proofs, p.offer = sound, &offer{holds: map[uint64][]request.Hold{}, made: in.now}
	in.offers = append(in.offers, p)
	in.ask(p)
	in.mention(in.others(), raw)
}

// ask notes that a parcel's front door wants a hold.
func (in *intake) ask(p *parcel) {
	if p.askedTo.IsZero() {
		in.asked = append(in.asked, p)
	}
	p.askedTo = in.now.Add(askLifetime)
	in.checks.vet(p)
}

// takeHolds chooses the parcels to hold in the next record of a lane, whose
// chain so far has the given load.
func (in *intake) takeHolds(batch uint64, load lane.Load) (holds []lane.ParcelRef) {
	open := in.Policy.OpenBatch(in.clock) == batch
	expected := in.checks.backlog.ledger
	in.asked = slices.DeleteFunc(in.asked, func(p *parcel) bool {
		switch {
		case in.lanes.parcels[p.Name] != p || p.proofs == unsound || p.heldTo > batch:
		case p.proofs != sound || len(holds) == lane.MaxHolds:
			return false
		case !open || p.Batch > batch:
			if in.now.Before(p.askedTo) {
				return false
			}
		case p.CountsIn(in.newest, batch) && in.fits(in.held, p.Parcel, batch) && load.Held+uint64(p.Cost) <= in.newest.At(batch).Capacity &&
			in.admission.admit(p, batch, &expected):
			in.held.charge(p.Parcel, batch)
			load.Held += uint64(p.Cost)
			holds = append(holds, p.Ref())
		}
		p.askedTo = time.Time{}
		return true
	})
	return holds
}

// noteOwnHold counts a hold in this operator's lane, which it may have written
// before a restart.
func (in *intake) noteOwnHold(batch uint64, p *parcel) {
	p.heldTo = max(p.heldTo, batch+1)
	if in.peers.recovering() {
		in.held.charge(p.Parcel, batch)
	}
}

// countHolds takes the head of a record, complete or not: one late parcel must
// not hold up the receipts and validation of those behind it.
func (in *intake) countHolds(head *request.Hold) {
	for _, name := range head.Parcels {
		p := in.lanes.parcels[name]
		if p == nil {
			continue
		}
		in.checks.addHolders(p, only(head.Operator))
		if p.offer == nil || p.offer.has(head.Operator, head.Batch) {
			continue
		}
		holds := append(p.offer.holds[head.Batch], *head)
		p.offer.holds[head.Batch] = holds
		if len(holds) == in.Policy.Quorum {
			in.answer(p, holds, nil)
		}
	}
}

func (in *intake) answer(p *parcel, holds []request.Hold, refusal *Refusal) {
	p.offer, in.needsSync = nil, true
	in.ready.Answers = append(in.ready.Answers, Answer{p.Name, holds, refusal})
}

// chaseOffers reminds those who have not held a parcel in the current lane. That
// covers a lost message, an operator that was busy, and a close that split the
// holds between two batches.
func (in *intake) chaseOffers() {
	if len(in.offers) == 0 || !in.due(in.askAt) {
		return
	}
	in.askAt = in.now.Add(askInterval / 2)
	in.due(in.askAt)
	reminders, own := map[int]message.Asking{}, in.lanes.own()
	in.offers = slices.DeleteFunc(in.offers, func(p *parcel) bool {
		if p.offer == nil {
			return true
		}
		age := in.now.Sub(p.offer.made)
		if age > offerTimeout || !in.peers.quorate || own > p.Batch+1 {
			in.answer(p, nil, &Refusal{"too few operators took the request", time.Second})
			return true
		}
		for operator := range in.roster.All() {
			switch {
			case age < askInterval || p.offer.has(operator, own):
			case operator == in.Self:
				in.ask(p)
			case len(reminders[operator]) < message.MaxNames:
				reminders[operator] = append(reminders[operator], p.Name)
			}
		}
		return false
	})
	for operator := range in.others().All() {
		if names := reminders[operator]; names != nil {
			in.mention(only(operator), message.Join(message.Ask, names.Marshal()))
		}
	}
}
