package seeded

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Dice make the draws that simulations and liars need.
type Dice struct{ *rand.Rand }

// OneIn is true once in n draws.
func (d Dice) OneIn(n int) bool { return d.IntN(n) == 0 }

// UpTo draws a time from zero to most.
func (d Dice) UpTo(most time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(max(0, most)) + 1))
}

// Between draws a time from least to most.
func (d Dice) Between(least, most time.Duration) time.Duration { return least + d.UpTo(most-least) }

// MostlyShort draws a time of up to most, but below a tenth of that half the time.
func (d Dice) MostlyShort(most time.Duration) time.Duration { return d.UpTo(most >> d.IntN(6)) }

// Some draws n operators of a set, or all if it has fewer.
func (d Dice) Some(of policy.Set, n int) (drawn policy.Set) {
	all := slices.Collect(of.All())
	for _, i := range d.Perm(len(all))[:min(n, len(all))] {
		drawn = drawn.With(all[i])
	}
	return drawn
}

// Pick draws one of the choices.
func Pick[T any](d interface{ IntN(int) int }, choices ...T) T { return choices[d.IntN(len(choices))] }
