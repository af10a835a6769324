package orders

import (
	"encoding/binary"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// packets are what one operator sends to each of the others in one step.
type packets [8]struct{ orders, accounts wire.Writer }

func (r *run) reaches(from, to int) bool { return r.cutOff.Has(from) == r.cutOff.Has(to) }

// transmit may lose, repeat and reorder packets, and hold some back across a restart.
func (r *run) transmit(from int, out *packets) {
	for to, packet := range out {
		if packet.orders == nil && packet.accounts == nil || !r.reaches(from, to) || r.chance(r.loss) {
			continue
		}
		_ = binary.Write(r.digest, binary.BigEndian, int64(r.now))
		r.digest.Write(packet.orders)
		r.digest.Write(packet.accounts)
		deliver := func() { r.deliver(from, to, packet.orders, packet.accounts) }
		r.after(r.between(5*time.Millisecond, 100*time.Millisecond), deliver)
		if r.chance(r.loss) {
			r.after(r.between(0, 6*time.Second), deliver)
		}
	}
}

func (r *run) deliver(from, to int, forOrders, forAccounts []byte) {
	orders, ordersErr := order.Parse(forOrders)
	accounts, accountsErr := account.Parse(forAccounts)
	r.require(ordersErr == nil && accountsErr == nil, "wire", "from %d: %v, %v", from, ordersErr, accountsErr)
	if r.liars.Has(to) {
		r.lie(to, from, orders, accounts)
		return
	}
	o := r.operators[to]
	if o.process == nil {
		return
	}
	o.wake()
	for _, m := range orders {
		if r.trace != nil {
			r.logf("%d gets from %d: %s", to, from, ordertest.Describe(r.policy, m))
		}
		o.orders.Receive(from, m)
	}
	for _, m := range accounts {
		o.keeper.Receive(from, m)
	}
}
