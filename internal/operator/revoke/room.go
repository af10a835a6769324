package revoke

import (
	"sync"

	"github.com/lantern-trust/lantern/request"
)

// What one operator passes of owners' revocations in a batch, in bytes of their lists.
// Five yeses include three of the five honest operators', and a tally has two batches'
// requests, so owners fill under half of its room. The rest is for the operators' decisions.
//
// One that lists a key is not charged here. It had its room when it was held: see package ration.
const (
	entryRoom = 2 << 20
	// The second half of a pool is for domains that have used no more than little of it.
	little = 256
)

// roomBatches is for how many batches the pools are remembered. A job is older only
// after an outage, when no others were taken.
const roomBatches = 4

// A room shares the revocation lists out among owners. It is safe for concurrent use.
type room struct {
	mu    sync.Mutex
	pools map[uint64]*pool // by batch
}

type pool struct {
	used     int
	byDomain map[string]int
}

func (p *pool) fits(domain string, size int) bool {
	return p.used+size <= entryRoom/2 || p.used+size <= entryRoom && p.byDomain[domain]+size <= little
}

func (m *room) poolFor(batch uint64) *pool {
	if p := m.pools[batch]; p != nil {
		return p
	}
	for old := range m.pools {
		if old+roomBatches < batch {
			delete(m.pools, old)
		}
	}
	p := &pool{byDomain: map[string]int{}}
	m.pools[batch] = p
	return p
}

// take charges an owner's revocation to a domain, and reports whether it fits.
func (m *room) take(batch uint64, domain string, r *request.Request) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	p, size := m.poolFor(batch), r.Revocation.List.Size()
	if !p.fits(domain, size) {
		return false
	}
	p.used, p.byDomain[domain] = p.used+size, p.byDomain[domain]+size
	return true
}

// welcomes reports whether a front door should let a revocation in. Doors stop at three
// quarters of each limit, so that those which already have receipts still fit.
func (m *room) welcomes(batch uint64, domain string, r *request.Request) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := m.poolFor(batch)
	ahead := pool{used: p.used * 4 / 3, byDomain: map[string]int{domain: p.byDomain[domain] * 4 / 3}}
	return ahead.fits(domain, r.Revocation.List.Size())
}

const noRoom = "this batch takes no more revocations for this domain; send this again after the close"

// isPooled reports whether a revocation is charged to a pool.
func isPooled(r *request.Request) bool {
	return r.Method != request.Approval && len(r.Revocation.List.Keys()) == 0
}
