package order

import (
	"errors"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// wards are the other doors' orders that have an [Order.Unsent] here.
type wards struct {
	byOrder map[mtc.Hash]seal.Ward
	bytes   [policy.MaxOperator + 1]uint64 // by door
}

var errManyWards = errors.New("too many of the front door's orders wait for their certificates")

// mostWardBytes lets a whole batch of usual requests from one door wait for its close.
func mostWardBytes(p *policy.Policy) uint64 { return max(min(p.Capacity, mostRequests)*2<<10, 64<<20) }

// Resume takes up an order that has an unsent request on the disk, after a start. It reports whether
// this operator is its front door, and so must give that request to the core: as [Machine.Show] returns it, once that does.
func (m *Machine) Resume(o *Order) (isDoor bool) {
	if o = m.Remembered(o); len(o.Unsent) == 0 {
		return false
	}
	if isDoor = o.MayPack(m.Self); isDoor {
		m.enlist(o)
	} else {
		m.wards.add(seal.Ward{ID: o.RequestID(m.Policy), Order: o.ID, Door: o.door(), Stamp: o.Stamp, Size: len(o.Unsent)})
	}
	return isDoor
}

func (ws *wards) add(w seal.Ward) {
	ws.remove(w.Order)
	ws.byOrder[w.Order] = w
	ws.bytes[w.Door] += uint64(w.Size)
}

func (ws *wards) remove(order mtc.Hash) (had bool) {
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
	m.wards.add(it.Ward(o.ID, door))
	return true
}

// Wards returns the orders whose requests are kept for other front doors, in no order.
func (m *Machine) Wards() []seal.Ward { return slices.Collect(maps.Values(m.wards.byOrder)) }

// Release lets the request of such an order go.
func (m *Machine) Release(id mtc.Hash) {
	if o, err := m.order(id); m.wards.remove(id) && err == nil {
		m.edit(o).Unsent = nil
	}
}
