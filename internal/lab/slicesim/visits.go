package slicesim

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

// This is how clients go on asking about their orders, at any door and long after their ends, and give authorizations up.

func (r *run) planVisits(s *site) {
	for range 1 + r.IntN(5) {
		r.after(r.MostlyShort(3*r.storm), func() {
			if door := pick(r, r.anyDoor(), r.processOf(s.door).life); door != nil {
				door.showOrder(s, func(order.Status) {})
			}
		})
	}
	if s.fickle {
		r.after(r.MostlyShort(8*time.Second), func() { r.giveAuthzUp(s) })
	}
}

// giveAuthzUp deactivates an authorization. Its door may be mute just then, and go back to an earlier disk as soon as it has answered.
func (r *run) giveAuthzUp(s *site) {
	home := r.processOf(s.door)
	l, then := home.life, func(order.Status) {}
	if l == nil || r.ended {
		return
	}
	if !r.calm && r.OneIn(2) {
		restore := home.backUp()
		then = func(order.Status) { restore(r.MostlyShort(2 * time.Second)) }
		r.block(only(s.door), pick(r, 0, r.everyone, r.subset()), kindsOf(orderKind), r.MostlyShort(8*time.Second))
	}
	l.authenticate(s.subscriber.id, s.subscriber.key, func(*account.Account) {
		r.count("authorizations given up")
		l.atOrders(func() { _ = l.orderer.Deactivate(order.AuthzID{Order: s.placed.ID, Name: r.IntN(len(s.Names))}) }) // It may have lost the order.
		l.showOrder(s, then)
	})
}

// revisit asks a door that has just started, perhaps from another disk, about the orders that it has answered for.
func (l *life) revisit() {
	for _, s := range l.run.sites {
		if s.placed != nil && s.toldBy.Has(l.number) {
			l.after(l.run.MostlyShort(4*time.Second), func() { l.showOrder(s, func(order.Status) {}) })
		}
	}
}
