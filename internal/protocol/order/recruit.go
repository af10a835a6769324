package order

import (
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// An order that only a quorum passed has no spare. If it then gets no seal, its front door asks the operators
// that missed its challenges to try them now. That works for as long as the client leaves its responses up.

// A recruit is such an operator. It is asked for one name after another.
type recruit struct {
	order    mtc.Hash
	operator int
}

// Recruit looks for more passers of an order that is slow to be sealed. It is to be repeated while that lasts.
func (m *Machine) Recruit(id mtc.Hash) {
	o, err := m.ownOrder(id)
	if err != nil || len(o.Unsent) == 0 || !o.IsReady() || (m.countedOn(o)&^(m.pace.silent|m.pace.doubted)).Len() >= m.Policy.Quorum {
		return
	}
	for operator := range (m.serving & o.Missed &^ (o.Failed | m.pace.silent)).All() {
		m.askRecruit(o, operator, m.door.recruits[recruit{id, operator}])
	}
}

func (m *Machine) askRecruit(o *Order, operator, name int) {
	m.door.recruits[recruit{o.ID, operator}] = name
	if b := &m.door.outboxes[operator]; !b.isFull() {
		b.fresh.add(o.size())
		m.send(operator, Ask{Order: o.ID, Terms: o.Terms, Name: name, Method: o.Authzs[name].Method})
	}
}

func (m *Machine) hearRecruit(from int, a Answer) {
	who := recruit{a.Authz.Order, from}
	if name, asked := m.door.recruits[who]; !asked || name != a.Authz.Name || !a.Tried {
		return
	}
	delete(m.door.recruits, who)
	switch o, err := m.ownOrder(who.order); {
	case err != nil || !o.IsReady():
	case !a.Verdict.Yes():
		m.edit(o).Failed = o.Failed.With(from)
	case a.Authz.Name+1 < len(o.Names):
		m.askRecruit(o, from, a.Authz.Name+1)
	default:
		m.madeUp(m.edit(o), from)
	}
}

// madeUp counts on an operator that has now passed every name that it had missed.
func (m *Machine) madeUp(o *Order, operator int) {
	delete(m.door.recruits, recruit{o.ID, operator})
	if o.Missed &^= policy.Set(0).With(operator); len(o.Unsent) > 0 {
		m.out.Passed = append(m.out.Passed, Passing{o.RequestID(m.Policy), m.countedOn(o)})
	}
}

func (d *door) dismissRecruits(o *Order) {
	for operator := range o.Missed.All() {
		delete(d.recruits, recruit{o.ID, operator})
	}
}
