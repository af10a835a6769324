package revoke

import (
	"sync"

	"github.com/lantern-trust/lantern/request"
)

// What one operator passes of owners' revocations in a batch, in bytes of their lists.
// Five yeses include three of the five honest operators', and a tally has two batches'
// requests, so owners fill under half of its room. The rest is for the operators' decisions.
//
// Keys have a pool of their own, which is small: every verifier downloads a listed key,
// and every operator keeps it for ever. When it is spent, a certificate can still be revoked.
const (
	entryRoom = 2 << 20
	keyRoom   = 256 << 10
	// The second half of a pool is for domains that have used no more than little of it.
	little = 256
)

// roomBatches is for how many batches the pools are remembered. A job is older only
// after an outage, when no others were taken.
const roomBatches = 4

// A room shares the revocation lists out among owners. It is safe for concurrent use.
type room struct {
	mu    sync.Mutex
	pools map[poolName]*pool
}

type poolName struct {
	batch uint64
	keys  bool
}

type pool struct {
	size, used int
	byDomain   map[string]int
}

func (p *pool) fits(domain string, size int) bool {
	return p.used+size <= p.size/2 || p.used+size <= p.size && p.byDomain[domain]+size <= little
}

func (m *room) poolFor(batch uint64, r *request.Request) *pool {
	name := poolName{batch, len(r.Revocation.List.Keys()) > 0}
	if p := m.pools[name]; p != nil {
		return p
	}
	for old := range m.pools {
		if old.batch+roomBatches < batch {
			delete(m.pools, old)
		}
	}
	p := &pool{size: entryRoom, byDomain: map[string]int{}}
	if name.keys {
		p.size = keyRoom
	}
	m.pools[name] = p
	return p
}

// take charges an owner's revocation to a domain, and reports whether it fits.
func (m *room) take(batch uint64, domain string, r *request.Request) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	p, size := m.poolFor(batch, r), r.Revocation.List.Size()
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
	p := m.poolFor(batch, r)
	ahead := pool{size: p.size, used: p.used * 4 / 3, byDomain: map[string]int{domain: p.byDomain[domain] * 4 / 3}}
	return ahead.fits(domain, r.Revocation.List.Size())
}

func noRoom(r *request.Request) string {
	if len(r.Revocation.List.Keys()) > 0 {
		return "this batch lists no more keys for this domain; revoke the certificate alone, or send this again after the close"
	}
	return "this batch takes no more revocations for this domain; send this again after the close"
}
