package node

import (
	"github.com/lantern-trust/lantern/internal/protocol/tally"
)

// How much work may wait, in periods. A request has at least a whole period, and
// older ones go first, so half a period's work leaves a wide margin.
const (
	// offerRoom stops a front door first, so that the parcels already on their
	// way still get their holds.
	offerRoom = 0.4
	holdRoom  = 0.5
	// joinRoom is added for a parcel that f+1 others hold. It is in the backlog
	// already, and to refuse it would waste that work.
	joinRoom = 0.15
)

// impairedBacklog is all the room that there is while the operator's resolver or
// network fails. It is not none, in case only the probes of them do.
const impairedBacklog = 16

// admission judges whether there is time to validate more.
type admission struct {
	*env
	peers  *peers
	signer *signer
	lanes  *lanes
	carry  *carry
	checks *checks

	impaired bool
	stalled  int // the requests in this door's offers that needed a reminder and lack f+1 holders
}

func (a *admission) setImpaired(impaired bool) {
	if a.impaired && !impaired {
		a.peers.resume()
	}
	a.impaired = impaired
}

// hasRoom reports whether a backlog is under a share of a period's work, at the
// configured rate or at the rate that the last period showed. A front door with
// little of the backlog is never refused for another's flood.
func (a *admission) hasRoom(b *backlog, door int, periods float64) bool {
	limit := int(periods * max(float64(a.Rate)*a.Policy.Period.Seconds(), float64(a.checks.verdicts[1])))
	if a.impaired {
		limit = min(limit, impairedBacklog)
	}
	return periods > 0 && (b.total < limit || b.byDoor[door] <= limit/(2*len(a.Policy.Operators)))
}

func (a *admission) hasRoomToHold(door int) bool { return a.hasRoom(&a.checks.backlog, door, holdRoom) }

// isBusy tells a front door to stop offering. Offers that the others have not
// taken count as work to come, or they would pile up.
func (a *admission) isBusy(door int) bool {
	expected := a.checks.backlog
	expected.add(door, a.stalled)
	tip := a.lanes.Tip(a.Self, a.lanes.own())
	return !a.hasRoom(&expected, door, offerRoom) || tip != nil && tip.Load.Held >= a.Policy.Capacity
}

// willing counts the operators that would hold this front door's parcel. One
// that falls short of a receipt does harm: a single hold starts its requests'
// two chances, and three oblige everyone to validate them.
func (a *admission) willing() (count int) {
	if !a.isBusy(a.Self) {
		count++
	}
	for _, p := range a.peers.all {
		if a.peers.isUp(p) && !p.heartbeat.Busy {
			count++
		}
	}
	return count
}

// admit reports whether a parcel would be validated in time if it were held in
// the given lane, and if so adds its work to the expected backlog.
func (a *admission) admit(p *parcel, lane uint64, expected *backlog) bool {
	room := holdRoom - a.timeLost(p, lane)
	if room > 0 && a.lanes.hasHolders(p) {
		room += joinRoom
	}
	if !a.hasRoom(expected, p.Sender, room) {
		return false
	}
	for _, slot := range p.Slots {
		if c := a.checks.at(slot); a.checks.lacksCheck(slot) || c != nil && !c.vouched {
			expected.add(p.Sender, 1)
		}
	}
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
