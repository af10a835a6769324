package order

import (
	"errors"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// keptOrders are the other doors' orders that have an [Order.Unsent] here.
type keptOrders struct {
	byOrder map[mtc.Hash]seal.KeptOrder
	bytes   [policy.MaxOperator + 1]uint64 // by door
}

var errManyKeptOrders = errors.New("too many of the front door's orders wait for their certificates")

// mostKeptOrderBytes lets a whole batch of usual requests from one door wait for its close.
func mostKeptOrderBytes(p *policy.Policy) uint64 {
	return max(min(p.Capacity, mostRequests)*2<<10, 64<<20)
}

// Resume takes up an order that has an unsent request on the disk, after a start. It reports whether
// this operator is its front door, and so must give that request to the slicer: as [Machine.Show] returns it, once that does.
func (m *Machine) Resume(o *Order) (isDoor bool) {
	if o = m.Remembered(o); len(o.Unsent) == 0 {
		return false
	}
	if isDoor = o.MayPack(m.Self); isDoor {
		m.enlist(o)
	} else {
		m.keptOrders.add(seal.KeptOrder{ID: o.RequestID(m.Policy), Order: o.ID, Door: o.door(), Stamp: o.Stamp, Size: len(o.Unsent)})
	}
	return isDoor
}

func (ws *keptOrders) add(w seal.KeptOrder) {
	ws.remove(w.Order)
	ws.byOrder[w.Order] = w
	ws.bytes[w.Door] += uint64(w.Size)
}

func (ws *keptOrders) remove(order mtc.Hash) (had bool) {
	w, had := ws.byOrder[order]
	delete(ws.byOrder, order)
	ws.bytes[w.Door] -= uint64(w.Size)
	return had
}

// Keep stores the request of another door's order that has had this operator's yes. It reports false if the
// order has since been lost, and bound to another key.
func (m *Machine) Keep(c *Case, door int, it seal.Item) (possible bool) {
	o, err := m.orderOrNew(c.Order, c.terms)
	if err != nil || len(o.Unsent) > 0 { // The caller tries again until it is on disk.
		return true
	}
	if errors.Is(m.bind(o, c.keyHash, it.Stamp), ErrOtherKey) {
		return false
	}
	if o = m.edit(o); len(o.Passes) == 0 { // It has shrunk.
		o.Passes = c.passes.trimmed(m.Policy)
	}
	o.Unsent = it.Request.Append(nil)
	m.keptOrders.add(it.KeptOrder(o.ID, door))
	return true
}

// KeptOrders returns the orders whose requests are kept for other front doors, in no order.
func (m *Machine) KeptOrders() []seal.KeptOrder {
	return slices.Collect(maps.Values(m.keptOrders.byOrder))
}

// Release lets the request of such an order go.
func (m *Machine) Release(id mtc.Hash) {
	if o, err := m.order(id); m.keptOrders.remove(id) && err == nil {
		m.edit(o).Unsent = nil
	}
}
