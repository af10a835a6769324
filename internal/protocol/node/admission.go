package node

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/tally"
)

// A Pressure says how little room the operators have for a front door's requests.
type Pressure uint8

// The pressures, least first.
const (
	Easy     Pressure = iota
	Pressed           // no room for requests that are likely to fail
	Strained          // room only for those that are likely to pass
	Full
)

// How much work may wait, in periods. A request has at least a whole period, and
// older ones go first, so half a period's work leaves a wide margin.
const (
	// Front doors stop by stages, and before the holds do, so that the parcels
	// already on their way still get theirs.
	pressedRoom  = 0.2
	strainedRoom = 0.3
	offerRoom    = 0.4
	holdRoom     = 0.5
	// earlyRoom is added to the last two as a period opens, and falls to nothing at its
	// close. When a flood turns out to be costly, it is what remains for good owners.
	earlyRoom = 0.4
	// joinRoom is added for a parcel that f+1 others hold. It is in the backlog
	// already, and to refuse it would waste that work.
	joinRoom = 0.15
)

// The shares of a batch, or of a door's part of it, from which the stages begin too.
const (
	pressedShare  = 3.0 / 4
	strainedShare = 15.0 / 16
)

// impairedBacklog is all the room that there is while the operator's resolver,
// network or disk fails. It is not none, in case only the probes of them do.
const impairedBacklog = 16

// admission judges whether there is time to validate more. A hold is a promise of
// work, so it weighs the names that it has promised against what the validator has
// lately shown that it can do.
type admission struct {
	*env
	peers  *peers
	signer *signer
	lanes  *lanes
	carry  *carry
	checks *checks

	capacity int // names a second
	// The names in this front door's offers: all so far, and those that have their answers.
	offered, answered int
}

func (a *admission) setCapacity(capacity int) {
	if a.capacity == 0 && capacity > 0 {
		a.peers.resume()
	}
	a.capacity = capacity
}

// perPeriod returns the names that the validator can take in a period.
func (a *admission) perPeriod() float64 {
	if a.capacity == 0 {
		return impairedBacklog / holdRoom
	}
	return float64(a.capacity) * a.Policy.Period.Seconds()
}

func (a *admission) periodsFor(names int) float64 { return float64(names) / a.perPeriod() }

// earlyBonus is room for the time that is left until the close. The earlier in a period
// that work is promised, the longer it has.
func (a *admission) earlyBonus() float64 {
	if a.capacity == 0 {
		return 0
	}
	left := a.Policy.Close(a.lanes.own()).Sub(a.clock).Seconds() / a.Policy.Period.Seconds()
	return earlyRoom * min(max(left, 0), 1)
}

// outlook returns what a heartbeat tells a front door.
func (a *admission) outlook(door int) (backlog, capacity uint64) {
	if tip := a.lanes.Tip(a.Self, a.lanes.own()); tip != nil && tip.Load.Held >= a.Policy.Capacity {
		return 0, 0
	}
	return uint64(a.checks.backlog.against(door, a.Policy)), uint64(a.perPeriod())
}

// pressure returns the least that a quorum is under, for this front door. A parcel
// that falls short of a receipt does harm: a single hold starts its requests' two
// chances, and three oblige everyone to validate them.
func (a *admission) pressure() Pressure {
	backlog, capacity := a.outlook(a.Self)
	all := append(make([]Pressure, 0, 16), a.pressureAt(backlog, capacity, a.answered))
	for _, p := range a.peers.all {
		if a.peers.isUp(p) && a.Policy.Members().Has(p.number) {
			all = append(all, a.pressureAt(p.heartbeat.Backlog, p.heartbeat.Capacity, p.answered))
		}
	}
	if len(all) < a.Policy.Quorum {
		return Full
	}
	slices.Sort(all)
	return all[a.Policy.Quorum-1]
}

// pressureAt adds to an operator's backlog the offers that it may not have counted:
// those beyond the answered ones. Other front doors are using the same room
// meanwhile, so each name counts several times. To wait for the next heartbeat
// instead would let in a whole burst.
func (a *admission) pressureAt(backlog, capacity uint64, answered int) Pressure {
	expected := float64(backlog) + float64((a.offered-answered)*(a.Policy.Faults()+1))
	switch perPeriod := float64(capacity); {
	case expected >= (offerRoom+a.earlyBonus())*perPeriod:
		return Full
	case expected >= strainedRoom*perPeriod:
		return Strained
	case expected >= pressedRoom*perPeriod:
		return Pressed
	}
	return Easy
}

// pressureOf keeps the end of a batch's room for the requests that are likely to pass.
func pressureOf(used, room uint64) Pressure {
	switch share := float64(used) / float64(room); {
	case share >= strainedShare:
		return Strained
	case share >= pressedShare:
		return Pressed
	}
	return Easy
}

// admit reports whether a parcel would be validated in time if it were held in
// the given lane, and if so adds its work to the expected backlog. That is a whole
// check of each name, though the scouts may spare this operator some.
func (a *admission) admit(p *parcel, lane uint64, expected *backlog) bool {
	room := holdRoom + a.earlyBonus()
	if lost, late := a.timeLost(p, lane); late {
		room = holdRoom - lost
	}
	if room > 0 && a.lanes.hasHolders(p) {
		room += joinRoom
	}
	after := *expected
	after.add(p.Sender, a.checks.uncounted(p))
	// An operator with next to nothing to do takes any one parcel, or a large one might never be held.
	limit := room * a.perPeriod()
	if room <= 0 || float64(after.against(p.Sender, a.Policy)) > limit && float64(expected.names) > limit/4 {
		return false
	}
	*expected = after
	return true
}

// timeLost returns how much less than a whole period a parcel's requests have.
// A hold that led to no receipt may have started their two chances in an earlier
// batch, and a receipt now would not move the last.
func (a *admission) timeLost(p *parcel, lane uint64) (periods float64, late bool) {
	for i, slot := range p.Slots {
		if !a.lanes.IsTallied(slot) {
			continue
		}
		switch batch, o, _ := a.signer.history.Latest(p.IDs[i]); {
		case o.Lapsed(a.Policy), o.State == tally.Waiting && lane > batch+1:
			return 1, true
		case o.State == tally.Waiting && !a.carry.isDecided(slot, a.lanes.At(slot).Yes):
			periods, late = 1-a.Policy.Close(lane).Sub(a.clock).Seconds()/a.Policy.Period.Seconds(), true
			a.checks.want(p) // Spare time may yet decide it, and this may be the only sound copy.
		}
	}
	return periods, late
}
