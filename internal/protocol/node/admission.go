package node

import (
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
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

// blindBacklog is all the room that there is while the operator's resolver or
// network fails. It is not none, in case only the probes of them do.
const blindBacklog = 16

// A backlog counts the urgent checks that have no verdict.
type backlog struct {
	total  int
	byDoor [policy.MaxOperator + 1]int
}

func (b *backlog) add(door, checks int) {
	b.total += checks
	b.byDoor[door] += checks
}

// SetBlind says whether the validator finds its own resolver or network failing.
func (n *Node) SetBlind(blind bool) {
	if n.blind && !blind {
		n.resumedAt = n.now
	}
	n.blind = blind
}

// hasRoom reports whether a backlog is under a share of a period's work, at the
// configured rate or at the rate that the last period showed. A front door with
// little of the backlog is never refused for another's flood.
func (n *Node) hasRoom(b *backlog, door int, periods float64) bool {
	limit := int(periods * max(float64(n.Rate)*n.Policy.Period.Seconds(), float64(n.verdicts[1])))
	if n.blind {
		limit = min(limit, blindBacklog)
	}
	return periods > 0 && (b.total < limit || b.byDoor[door] <= limit/(2*len(n.Policy.Operators)))
}

// isBusy tells a front door to stop offering. Offers that the others have not
// taken count as work to come, or they would pile up.
func (n *Node) isBusy(door int) bool {
	expected := n.backlog
	expected.add(door, n.stalled)
	tip := n.pool.Tip(n.Self, n.lane())
	return !n.hasRoom(&expected, door, offerRoom) || tip != nil && tip.Load.Held >= n.Policy.Capacity
}

// willing counts the operators that would hold this front door's parcel. One
// that falls short of a receipt does harm: a single hold starts its requests'
// two chances, and three oblige everyone to validate them.
func (n *Node) willing() (count int) {
	if !n.isBusy(n.Self) {
		count++
	}
	for _, p := range n.peers {
		if n.isUp(p) && !p.standing.Busy {
			count++
		}
	}
	return count
}

// admit reports whether a parcel would be validated in time if it were held in
// the given lane, and if so adds its work to the expected backlog.
func (n *Node) admit(p *parcel, lane uint64, expected *backlog) bool {
	room := holdRoom - n.timeLost(p, lane)
	if room > 0 && n.hasHolders(p) {
		room += joinRoom
	}
	if !n.hasRoom(expected, p.Sender, room) {
		return false
	}
	for _, slot := range p.Slots {
		if c := n.check(slot); n.lacksCheck(slot) || c != nil && !c.vouched {
			expected.add(p.Sender, 1)
		}
	}
	return true
}

// timeLost returns how much less than a whole period a parcel's requests have.
// A hold that led to no receipt may have started their two chances in an earlier
// batch, and a receipt now would not move the last.
func (n *Node) timeLost(p *parcel, lane uint64) (periods float64) {
	for i, slot := range p.Slots {
		if !n.pool.IsTallied(slot) {
			continue
		}
		switch batch, o, _ := n.history.Latest(p.IDs[i]); {
		case o.Lapsed(n.Policy), o.State == tally.Waiting && lane > batch+1:
			return 1
		case o.State == tally.Waiting && !n.isDecided(slot, n.pool.At(slot).Yes):
			periods = 1 - n.Policy.Close(lane).Sub(n.clock).Seconds()/n.Policy.Period.Seconds()
			n.want(p) // Spare time may yet decide it, and this may be the only sound copy.
		}
	}
	return periods
}
