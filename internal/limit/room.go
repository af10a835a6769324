package limit

import "sync"

// Usage is how much each party holds. One that holds nothing takes no memory.
type Usage[K comparable] map[K]int64

// Add changes what a party holds.
func (h Usage[K]) Add(party K, n int64) {
	if h[party] += n; h[party] == 0 {
		delete(h, party)
	}
}

// A Room counts what parties hold of one thing. The zero value is empty, and it is safe for concurrent use.
type Room[K comparable] struct {
	// Size bounds what all hold together, unless it is zero.
	Size int64
	// While all together hold no more than Common, no party has a bound of its own. So one that
	// is alone is not held back, and the rest is kept for those that have little.
	Common int64

	mu   sync.Mutex
	used int64
	held Usage[K]
}

// Take gives a party n more until it calls release, once. It returns nil if there is no room, or the party would hold over most.
func (r *Room[K]) Take(party K, n, most int64) (release func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if used := r.used + n; r.Size > 0 && used > r.Size || used > r.Common && r.held[party]+n > most {
		return nil
	}
	r.add(party, n)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.add(party, -n)
	}
}

// Enter takes one of the places that a row allows a party.
func (r *Room[K]) Enter(party K, row *Row) (release func()) { return r.Take(party, 1, int64(row.Most)) }

func (r *Room[K]) add(party K, n int64) {
	if r.held == nil {
		r.held = Usage[K]{}
	}
	r.used += n
	r.held.Add(party, n)
}

// Used returns how much all parties hold.
func (r *Room[K]) Used() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.used
}
