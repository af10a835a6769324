// Package choose says which of several sources to ask first. Owners, relying parties,
// mirrors and searches all choose in this way.
package choose

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// A Standing remembers that a source was of no help, so that only one call pays for finding that
// out. A source embeds it. The zero value is a good standing, and it is safe for concurrent use.
type Standing struct{ until atomic.Pointer[time.Time] }

// Shun has the source asked last for a time, in place of any earlier one. Zero ends that.
func (s *Standing) Shun(d time.Duration) { s.until.Store(new(time.Now().Add(d))) }

// Shunned returns how much of that time is left.
func (s *Standing) Shunned() time.Duration {
	if until := s.until.Load(); until != nil {
		return max(time.Until(*until), 0)
	}
	return 0
}

// Order returns the sources, best first. Those that are shunned come last, the longest at the end. The rest
// go by cost, which may be nil. Ties fall at random, so that a crowd spreads, and so does a dead source's share.
func Order[S interface{ Shunned() time.Duration }](sources []S, cost func(S) time.Duration) []S {
	type rank struct {
		source        S
		shunned, cost time.Duration
	}
	ranks := make([]rank, len(sources))
	for i, j := range rand.Perm(len(sources)) {
		if ranks[i] = (rank{source: sources[j], shunned: sources[j].Shunned()}); cost != nil {
			ranks[i].cost = cost(sources[j])
		}
	}
	slices.SortStableFunc(ranks, func(a, b rank) int { return cmp.Or(cmp.Compare(a.shunned, b.shunned), cmp.Compare(a.cost, b.cost)) })
	order := make([]S, len(ranks))
	for i, r := range ranks {
		order[i] = r.source
	}
	return order
}

// Prefer returns a cost that puts some sources before the others.
func Prefer[S any](preferred func(S) bool) func(S) time.Duration {
	return func(source S) time.Duration {
		if preferred(source) {
			return 0
		}
		return 1
	}
}
