package order

import "github.com/lantern-trust/lantern/policy"

// Stock clients wait minutes for a challenge, but only half a minute for the answer to a finalize, which they send as
// soon as their order is ready. So an order's last name stays processing until its door has room for that call.

// A Prospect says how many of an order's passers its door can count on.
type Prospect int

// They are too few for a seal, just enough, or more.
const (
	Doubtful Prospect = iota
	Bare
	Spare
)

// Room is how many more orders may become ready, if all have one Prospect.
type Room [Spare + 1]int

// readying is the state of that wait.
type readying struct {
	ask  func() Room // nil if there is no limit
	room Room        // until the next review
}

// LimitReady has the machine ask for the room at each review.
func (m *Machine) LimitReady(room func() Room) { m.door.readying.ask = room }

// Prospect returns that of an order with those passers.
func (m *Machine) Prospect(passers policy.Set) Prospect {
	sound := m.serving &^ m.pace.silent
	if (sound &^ m.pace.doubted).Len() >= m.Policy.Quorum { // Otherwise every order needs some of the doubted.
		sound &^= m.pace.doubted
	}
	spares := (passers & sound).Len() - m.Policy.Quorum
	return min(max(Bare+Prospect(spares), Doubtful), Spare)
}

func (m *Machine) renewRoom() {
	r := &m.door.readying
	if r.ask == nil {
		return
	}
	r.room = r.ask()
	for _, c := range m.out.Concluded { // The caller has yet to hear of these.
		if c.Order.IsReady() {
			r.room.take(m.Prospect(m.countedOn(c.Order)))
		}
	}
}

// take leaves better prospects their last place, since orders that cannot be sealed may always be ahead of them.
func (r *Room) take(p Prospect) bool {
	if r[p] <= 0 {
		return false
	}
	for other := range r {
		if Prospect(other) <= p || r[other] > 1 {
			r[other]--
		}
	}
	return true
}

// mayPass reports whether a name that a quorum has passed may become valid now, and if so takes the room for it.
func (m *Machine) mayPass(in *inquiry) bool {
	r := &m.door.readying
	return r.ask == nil || in.open > 1 || in.order.Has(Pending) || m.now >= in.lastCall || r.room.take(m.Prospect(in.Passed&^in.lost))
}
