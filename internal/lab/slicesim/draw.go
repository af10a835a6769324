package slicesim

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
	"github.com/lantern-trust/lantern/policy"
)

func pick[T any](r *run, choices ...T) T { return seeded.Pick(r, choices...) }

// anyOf draws one operator of a set, which is not empty.
func (r *run) anyOf(s policy.Set) int { return pick(r, slices.Collect(s.All())...) }

// subset draws any subset of the operators.
func (r *run) subset() policy.Set { return policy.Set(r.Uint64()) & r.everyone }

// few draws a subset with about one operator in four.
func (r *run) few() policy.Set { return policy.Set(r.Uint64()) & r.subset() }

func only(operator int) policy.Set { return policy.Set(0).With(operator) }
