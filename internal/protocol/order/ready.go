package order

// Stock clients wait minutes for a challenge, but only half a minute for the answer to a finalize, which they send as
// soon as their order is ready. So an order's last name stays processing until its door has room for that call.

// readying is the state of that wait.
type readying struct {
	ask  func() int // nil if there is no limit
	room int        // until the next review
}

// LimitReady has the machine ask, at each review, how many more orders may become ready.
func (m *Machine) LimitReady(room func() int) { m.door.readying.ask = room }

func (m *Machine) renewRoom() {
	r := &m.door.readying
	if r.ask == nil {
		return
	}
	r.room = r.ask()
	for _, c := range m.out.Concluded { // The caller has yet to hear of these.
		if c.Order.IsReady() {
			r.room--
		}
	}
}

// mayPass reports whether a name that a quorum has passed may become valid now, and if so takes the room for it.
func (m *Machine) mayPass(in *inquiry) bool {
	r := &m.door.readying
	if r.ask == nil || in.open > 1 || in.order.Has(Pending) || m.now >= in.lastCall {
		return true
	}
	r.room--
	return r.room >= 0
}
