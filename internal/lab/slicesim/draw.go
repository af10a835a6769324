package slicesim

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

func (r *run) oneIn(n int) bool { return r.rand.IntN(n) == 0 }

func (r *run) upTo(d time.Duration) time.Duration {
	return time.Duration(r.rand.Int64N(int64(max(0, d)) + 1))
}

func (r *run) between(least, most time.Duration) time.Duration { return least + r.upTo(most-least) }

// mostlyShort returns a time of up to d, but below a tenth of that half the time.
func (r *run) mostlyShort(d time.Duration) time.Duration { return r.upTo(d >> r.rand.IntN(6)) }

func pick[T any](r *run, choices ...T) T { return choices[r.rand.IntN(len(choices))] }

// anyOf draws one operator of a set, which is not empty.
func (r *run) anyOf(s policy.Set) int { return pick(r, slices.Collect(s.All())...) }

// some draws n operators of a set, or all if it has fewer.
func (r *run) some(of policy.Set, n int) (drawn policy.Set) {
	all := slices.Collect(of.All())
	for _, i := range r.rand.Perm(len(all))[:min(n, len(all))] {
		drawn = drawn.With(all[i])
	}
	return drawn
}

// subset draws any subset of the operators.
func (r *run) subset() policy.Set { return policy.Set(r.rand.Uint64()) & r.everyone }

// few draws a subset with about one operator in four.
func (r *run) few() policy.Set { return policy.Set(r.rand.Uint64()) & r.subset() }

func only(operator int) policy.Set { return policy.Set(0).With(operator) }
