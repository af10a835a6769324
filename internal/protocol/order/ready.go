package order

import "github.com/lantern-trust/lantern/policy"

// Stock clients wait minutes for a challenge, but only half a minute for the answer to a finalize, which they send as
// soon as their order is ready. So an order's last name stays processing until its door has room for that call.

// A PasserCount says how many of an order's passers its door can count on.
type PasserCount int

// They are too few for a seal, just enough, or more.
const (
	Doubtful PasserCount = iota
	Bare
	Spare
)

// Room is how many more orders may become ready, if all have one PasserCount.
type Room [Spare + 1]int

// readying is the state of that wait.
type readying struct {
	ask  func() Room // nil if there is no limit
	room Room        // until the next review
}

// LimitReady has the machine ask for the room at each review.
func (m *Machine) LimitReady(room func() Room) { m.door.readying.ask = room }

// PasserCount returns that of an order with those passers.
func (m *Machine) PasserCount(passers policy.Set) PasserCount {
	sound := m.serving &^ m.pace.silent
	if (sound &^ m.pace.doubted).Len() >= m.Policy.Quorum { // Otherwise every order needs some of the doubted.
		sound &^= m.pace.doubted
	}
	spares := (passers & sound).Len() - m.Policy.Quorum
	return min(max(Bare+PasserCount(spares), Doubtful), Spare)
}

func (m *Machine) renewRoom() {
	r := &m.door.readying
	if r.ask == nil {
		return
	}
	r.room = r.ask()
	for _, c := range m.out.Concluded { // The caller has yet to hear of these.
		if c.Order.IsReady() {
			r.room.take(m.PasserCount(m.countedOn(c.Order)))
		}
	}
}

// take leaves better passerCounts their last place, since orders that cannot be sealed may always be ahead of them.
func (r *Room) take(p PasserCount) bool {
	if r[p] <= 0 {
		return false
	}
	for other := range r {
		if PasserCount(other) <= p || r[other] > 1 {
			r[other]--
		}
	}
	return true
}

// mayPass reports whether a name that a quorum has passed may become valid now, and if so takes the room for it.
func (m *Machine) mayPass(in *inquiry) bool {
	r := &m.door.readying
	return r.ask == nil || in.open > 1 || in.order.Has(Pending) || m.now >= in.lastCall || r.room.take(m.PasserCount(in.Passed&^in.lost))
}
