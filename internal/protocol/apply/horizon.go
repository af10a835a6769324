package apply

import "github.com/lantern-trust/lantern/policy"

// FirstKept returns the oldest batch whose outcomes an operator keeps with those of a given one.
// For a lifetime of k it keeps k+2. Replay needs the last k-1; the rest let an owner
// collect an outcome of a request's last batch. Each request keeps the lifetime of
// its own batch, so after an amendment the history grows by one batch at a time.
func FirstKept(p *policy.Policy, batch uint64) uint64 {
	first, end := batch, batch+1
	for q := range p.At(batch).History() {
		if t := max(q.First(), batch-min(batch, q.Lifetime+1)); t < end {
			first = t
		}
		end = q.First()
	}
	return first
}
