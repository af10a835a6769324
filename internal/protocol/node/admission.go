package node

import (
	"math"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
)

// MaxParcelNames is where a front door cuts a parcel, so that a hold is a small promise.
const MaxParcelNames = 512

// revokingRoom is for revocations by a challenge, at a door that has spent its share of the disk.
const revokingRoom = 16

// A Load is what a node is told of the validator and the front door.
type Load struct {
	line.Validator
	// DiskFails says that what a yes rests on cannot be stored or read: its evidence, its ACME order, or its account.
	DiskFails bool
	// LacksLists says that no key can be approved, for want of an old revocation list.
	LacksLists bool
	// CannotVisit says that no challenge can be checked.
	CannotVisit bool
	// Challenges is the room for ACME challenges, which reach the validator without the node.
	Challenges line.ByDoor
	// Trying is how many of those have no verdict yet.
	Trying line.ByDoor
	// Visits is the state of the sockets, which names of both kinds share.
	Visits line.Sockets
	// Arrived counts all the names that the front door has ever let in, once the other
	// operators have them or have refused them. Their heartbeats then allow for those.
	Arrived line.Names
	// Rations has the front doors' shares of the disk, and the node charges them. It may be nil.
	Rations *ration.Ledger
}

// approvesNoKey reports whether no request for a certificate can have a yes, whatever its method.
func (l *Load) approvesNoKey() bool { return l.DiskFails || l.LacksLists }

// admission applies the backlog's rule to holds, and to what this front door lets in.
type admission struct {
	*env
	peers  *peers
	signer *signer
	lanes  *lanes
	carry  *carry
	checks *checks

	load Load
}

func (a *admission) setLoad(l Load) {
	if l.Sound && !a.load.Sound {
		a.peers.resume()
	}
	a.load, a.checks.backlog.validator, a.lanes.rations = l, l.Validator, l.Rations
}

// able is Summary.Up. An ACME order can have a yes only from those that passed it, and
// needs no room, so its front door must know which of them could give one.
func (a *admission) able() policy.Set {
	able := a.peers.up()
	if a.load.approvesNoKey() {
		able &^= only(a.Self)
	}
	for _, p := range a.peers.all {
		if p.heartbeat.DiskFails {
			able &^= only(p.number)
		}
	}
	return able
}

// roomFor returns what a heartbeat tells a front door. Each door takes one part in f+1,
// so when more are busy they are told of less, and together do not overfill it.
func (a *admission) roomFor(door int) line.Names {
	tip := a.lanes.Tip(a.Self, a.lanes.own())
	if tip != nil && tip.Load.Held >= a.Policy.Capacity || a.load.approvesNoKey() || a.load.CannotVisit {
		return line.Names{}
	}
	b, parts := a.checks.backlog, a.Policy.Faults()+1
	requests := divideUp(max(b.room(door), 0)*parts, max(b.busyDoors(), parts))
	if a.lanes.rations.Left(door) <= 0 {
		return line.Names{Requests: min(requests, revokingRoom)}
	}
	return line.Names{Requests: requests, Challenges: max(a.load.Challenges[door], 0)}
}

// fitFor returns the names for which a front door is told that there are sockets.
func (a *admission) fitFor(door int) line.ByStanding {
	return a.load.Visits.Fit(int(a.checks.backlog.byDoor[door].open)+a.load.Trying[door], len(a.Policy.Operators))
}

// credit returns Summary.Credit: what has arrived, and as much more as a quorum has
// room for, up to a limit. A parcel that falls short of a receipt does harm: a single
// hold starts its requests' two chances, and three oblige everyone to validate them.
func (a *admission) credit(limit int) line.Credit {
	all := make([]line.Credit, 0, 16)
	add := func(arrived, room line.Names, fit line.ByStanding) {
		parts := a.Policy.Faults() + 1
		for standing, names := range fit {
			fit[standing] = arrived.Requests + arrived.Challenges + divideUp(names, parts)
		}
		arrived.Requests += divideUp(room.Requests, parts)
		arrived.Challenges += divideUp(room.Challenges, parts)
		all = append(all, line.Credit{Names: arrived, Fit: fit})
	}
	own, ownFit := a.roomFor(a.Self), a.fitFor(a.Self)
	add(a.load.Arrived, own, ownFit)
	for _, p := range a.peers.all {
		switch h := p.heartbeat; {
		case !a.peers.isUp(p) || !a.Policy.Members().Has(p.number):
		case h.Long:
			add(p.arrived, line.Names{Requests: h.Room(), Challenges: int(min(h.Challenges, math.MaxInt32))}, h.Fit)
		default: // An earlier release is taken to be as busy as this operator.
			add(p.arrived, line.Names{Requests: h.Room(), Challenges: min(h.Room(), own.Challenges)}, ownFit)
		}
	}
	var credit line.Credit
	if len(all) < a.Policy.Quorum {
		return credit
	}
	ofQuorum := func(names func(line.Credit) int) int {
		slices.SortFunc(all, func(x, y line.Credit) int { return names(y) - names(x) })
		return names(all[a.Policy.Quorum-1])
	}
	credit.Requests = min(ofQuorum(func(c line.Credit) int { return c.Requests }), a.load.Arrived.Requests+limit)
	credit.Challenges = min(ofQuorum(func(c line.Credit) int { return c.Challenges }), a.load.Arrived.Challenges+limit)
	for standing := range credit.Fit {
		credit.Fit[standing] = ofQuorum(func(c line.Credit) int { return c.Fit[standing] })
	}
	return credit
}

// diskLeft returns what a quorum has left of this front door's share of their disks. A peer that
// is down, or of an earlier release, is taken to have what this operator has.
func (a *admission) diskLeft() int {
	own := a.lanes.rations.Left(a.Self)
	left := make([]int, 0, 16)
	for member := range a.Policy.Members().All() {
		if p := a.peers.find(member); p != nil && a.peers.isUp(p) && p.heartbeat.Long {
			left = append(left, int(p.heartbeat.Disk))
		} else {
			left = append(left, own)
		}
	}
	slices.Sort(left)
	return left[len(left)-a.Policy.Quorum]
}

func divideUp(a, b int) int { return (a + b - 1) / b }

// admit reports whether a parcel may be held in the given lane, and if so adds its work
// to what is expected. That is every name, though the scouts may spare this operator some.
func (a *admission) admit(p *parcel, lane uint64, expected *ledger) bool {
	if a.isTooLate(p, lane) || !a.canApprove(p) {
		return false
	}
	b, names := a.checks.backlog, a.checks.uncounted(p)
	// What f+1 hold is in the backlog already, and to refuse it would waste that work.
	room := b.roomAfter(expected, p.Sender, a.lanes.hasHolders(p))
	// Earlier releases do not cut parcels by names. Such a one may have to wait for a lull.
	fits := names <= room+MaxParcelNames || int(expected.all.open) < b.floor()
	if names > 0 && (room <= 0 || !fits) || !a.lanes.payToHold(p) {
		return false
	}
	expected.add(p.Sender, work{open: int32(names), waiting: int32(names)})
	return true
}

// canApprove reports whether a yes can follow a parcel's hold, as its front door will assume.
func (a *admission) canApprove(p *parcel) bool {
	return !a.load.DiskFails && (!a.load.LacksLists || !p.Lasting.Issues) && (!a.load.CannotVisit || !a.needsVisits(p))
}

// needsVisits reports whether this operator has yet to pass some challenge of a parcel.
func (a *admission) needsVisits(p *parcel) bool {
	for i, slot := range p.Slots {
		if c := a.checks.at(slot); c != nil && c.visits() || a.checks.lacksCheck(slot) && p.weight(i) > 0 {
			return true
		}
	}
	return false
}

// isTooLate reports whether some request of a parcel has under half a period left. A
// hold that led to no receipt may have started its two chances in an earlier batch,
// and a receipt now would not move the last.
func (a *admission) isTooLate(p *parcel, lane uint64) (late bool) {
	for i, slot := range p.Slots {
		if !a.lanes.IsTallied(slot) {
			continue
		}
		switch batch, o, _ := a.signer.history.Latest(p.IDs[i]); {
		case o.Lapsed(a.Policy), o.State == tally.Waiting && lane > batch+1:
			return true
		case o.State == tally.Waiting && !a.carry.isDecided(slot, a.lanes.At(slot).Yes):
			late = a.Policy.Close(lane).Sub(a.clock) <= a.Policy.Period/2
			a.checks.want(p) // Spare time may yet decide it, and this may be the only sound copy.
		}
	}
	return late
}
