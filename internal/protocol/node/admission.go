package node

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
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
	// joinRoom is added for a parcel that f+1 others hold. It is in the backlog
	// already, and to refuse it would waste that work.
	joinRoom = 0.15
)

// The shares of a lane, or of a door's part of it, from which the stages begin too.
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
	stalled  int // the names in this door's offers that needed a reminder and lack f+1 holders
}

func (a *admission) setCapacity(capacity int) {
	if a.capacity == 0 && capacity > 0 {
		a.peers.resume()
	}
	a.capacity = capacity
}

// hasRoom reports whether a backlog is under a share of a period's work. A front
// door with little of the backlog is never refused for another's flood.
func (a *admission) hasRoom(b *backlog, door int, periods float64) bool {
	limit := int(periods * a.Policy.Period.Seconds() * float64(a.capacity))
	if a.capacity == 0 {
		limit = impairedBacklog
	}
	return periods > 0 && (b.names < limit || b.byDoor[door] <= limit/(2*len(a.Policy.Operators)))
}

func (a *admission) hasRoomToHold(door int) bool { return a.hasRoom(&a.checks.backlog, door, holdRoom) }

// pressureOn tells a front door what to stop offering. Offers that the others have
// not taken count as work to come, or they would pile up.
func (a *admission) pressureOn(door int) message.Pressure {
	expected := a.checks.backlog
	expected.add(door, a.stalled)
	var held uint64
	if tip := a.lanes.Tip(a.Self, a.lanes.own()); tip != nil {
		held = tip.Load.Held
	}
	switch {
	case !a.hasRoom(&expected, door, offerRoom) || held >= a.Policy.Capacity:
		return message.Full
	case !a.hasRoom(&expected, door, strainedRoom):
		return message.Strained
	case !a.hasRoom(&expected, door, pressedRoom):
		return max(message.Pressed, pressureOf(held, a.Policy.Capacity))
	}
	return pressureOf(held, a.Policy.Capacity)
}

// pressureOf keeps the end of a batch's room for the requests that are likely to pass.
func pressureOf(used, room uint64) message.Pressure {
	switch share := float64(used) / float64(room); {
	case share >= strainedShare:
		return message.Strained
	case share >= pressedShare:
		return message.Pressed
	}
	return message.Easy
}

// pressure returns the least that a quorum is under, for this front door. A parcel
// that falls short of a receipt does harm: a single hold starts its requests' two
// chances, and three oblige everyone to validate them.
func (a *admission) pressure() message.Pressure {
	all := append(make([]message.Pressure, 0, 16), a.pressureOn(a.Self))
	for _, p := range a.peers.all {
		if a.peers.isUp(p) {
			all = append(all, p.heartbeat.Pressure)
		}
	}
	if len(all) < a.Policy.Quorum {
		return message.Full
	}
	slices.Sort(all)
	return all[a.Policy.Quorum-1]
}

// admit reports whether a parcel would be validated in time if it were held in
// the given lane, and if so adds its work to the expected backlog. That is a whole
// check of each name, though the scouts may spare this operator some.
func (a *admission) admit(p *parcel, lane uint64, expected *backlog) bool {
	room := holdRoom - a.timeLost(p, lane)
	if room > 0 && a.lanes.hasHolders(p) {
		room += joinRoom
	}
	if !a.hasRoom(expected, p.Sender, room) {
		return false
	}
	expected.add(p.Sender, a.checks.uncounted(p))
	return true
}

// timeLost returns how much less than a whole period a parcel's requests have.
// A hold that led to no receipt may have started their two chances in an earlier
// batch, and a receipt now would not move the last.
func (a *admission) timeLost(p *parcel, lane uint64) (periods float64) {
	for i, slot := range p.Slots {
		if !a.lanes.IsTallied(slot) {
			continue
		}
		switch batch, o, _ := a.signer.history.Latest(p.IDs[i]); {
		case o.Lapsed(a.Policy), o.State == tally.Waiting && lane > batch+1:
			return 1
		case o.State == tally.Waiting && !a.carry.isDecided(slot, a.lanes.At(slot).Yes):
			periods = 1 - a.Policy.Close(lane).Sub(a.clock).Seconds()/a.Policy.Period.Seconds()
			a.checks.want(p) // Spare time may yet decide it, and this may be the only sound copy.
		}
	}
	return periods
}
