package node

import (
	"math"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/tally"
)

// Room is how many more names a front door may let in: of requests that are likely to
// fail, of unknown ones, and of those that are likely to pass.
type Room [3]int

// How much work may wait, in periods. A request has at least a whole period, and
// older ones go first, so half a period's work leaves a wide margin.
const (
	// Front doors stop by stages, and before the holds do, so that the parcels
	// already on their way still get theirs.
	failingRoom = 0.2
	unknownRoom = 0.3
	passingRoom = 0.4
	holdRoom    = 0.5
	// earlyRoom is added to the last two as a period opens, and falls to nothing at its
	// close. When a flood turns out to be costly, it is what remains for good owners.
	// The first two get a third of it.
	earlyRoom = 0.4
	// joinRoom is added for a parcel that f+1 others hold. It is in the backlog
	// already, and to refuse it would waste that work.
	joinRoom = 0.15
)

// The shares of a batch, or of a door's part of it, that those first two may fill.
const (
	failingShare = 3.0 / 4
	unknownShare = 15.0 / 16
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

	capacity  int // names a second
	progress  progress
	receipted int // the names in this front door's offers that have had receipts
}

func (a *admission) setCapacity(capacity int) {
	if a.capacity == 0 && capacity > 0 {
		a.peers.resume()
	}
	a.capacity = capacity
	a.progress.observe(a.now, a.Policy.Period, &a.checks.backlog)
}

// perPeriod returns the names that the validator can take in a period.
func (a *admission) perPeriod() float64 {
	if a.capacity == 0 {
		return impairedBacklog / holdRoom
	}
	return a.progress.bound(float64(a.capacity)) * a.Policy.Period.Seconds()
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

func (a *admission) room() Room {
	bonus := a.earlyBonus()
	return Room{a.quorumRoom(failingRoom + bonus/3), a.quorumRoom(unknownRoom + bonus/3), a.quorumRoom(passingRoom + bonus)}
}

// wouldHold reports whether a quorum has room to hold a parcel. One that falls short of
// a receipt does harm: a single hold starts its requests' two chances, and three
// oblige everyone to validate them.
func (a *admission) wouldHold() bool { return a.quorumRoom(holdRoom+a.earlyBonus()) > 0 }

// quorumRoom returns the names that this front door may add, before fewer than a quorum
// have a backlog of under so many periods.
func (a *admission) quorumRoom(periods float64) int {
	backlog, capacity := a.outlook(a.Self)
	names := append(make([]int, 0, 16), a.share(periods, backlog, capacity))
	for _, p := range a.peers.all {
		if a.peers.isUp(p) && a.Policy.Members().Has(p.number) {
			names = append(names, a.share(periods, p.heartbeat.Backlog, p.heartbeat.Capacity)-(a.receipted-p.receipted))
		}
	}
	spare := len(names) - a.Policy.Quorum
	if spare < 0 {
		return 0
	}
	slices.Sort(names)
	return max(0, names[spare])
}

// share returns this front door's part of what an operator has left, since other
// doors are using it too. To use all, and stop at the next heartbeat, would let in
// a whole burst.
func (a *admission) share(periods float64, backlog, capacity uint64) int {
	left := (periods*float64(capacity) - float64(backlog)) / float64(a.Policy.Faults()+1)
	return int(math.Ceil(min(max(left, 0), math.MaxInt32)))
}

// keepBack closes the end of a batch to all but the requests that are likely to pass.
func (r *Room) keepBack(used, capacity uint64) {
	for stage, share := range [...]float64{failingShare, unknownShare} {
		if float64(used) >= share*float64(capacity) {
			r[stage] = 0
		}
	}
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
