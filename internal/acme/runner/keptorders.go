package runner

import (
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// The methods in this file make Orders a slicedriver.OrderKeeper.

// KeptOrders is [order.Machine.KeptOrders].
func (s *Orders) KeptOrders() (keptOrders []seal.KeptOrder) {
	s.enter(func(m *order.Machine) { keptOrders = m.KeptOrders() })
	return keptOrders
}

// Keep is [order.Machine.Keep].
func (s *Orders) Keep(door int, it seal.Item) (possible bool) {
	if s.DiskFails() {
		return true
	}
	c := order.NewCase(s.Policy, it.Request)
	s.warmIn(c.Order, it.Request.Batch)
	s.ahead(func(m *order.Machine) { possible = m.Keep(c, door, it) })
	return possible
}

// Request returns that of a kept order, or nil.
func (s *Orders) Request(id mtc.Hash) (r *request.Request) {
	if o := s.warm(id); o != nil {
		r, _ = request.Parse(o.Unsent) // It may have been released.
	}
	return r
}

// Release is [order.Machine.Release]. It never blocks.
func (s *Orders) Release(id mtc.Hash) { s.post(id, func(m *order.Machine) { m.Release(id) }) }
