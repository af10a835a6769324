package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/policy"
)

// Amendment is one [[amendment]] table. They are made in order, each when its time
// has come and the one before is recorded.
type Amendment struct {
	// It is submitted At after Batch opens.
	Batch uint64            `toml:"batch"`
	At    tomlfile.Duration `toml:"at"`

	Remove []int `toml:"remove"`
	// Add are newcomers, which take the next free numbers. Each starts on an empty
	// disk as soon as the amendment is recorded.
	Add      []int  `toml:"add"`
	Rotate   []int  `toml:"rotate"` // these get two new keys, once in a run
	Capacity uint64 `toml:"capacity"`
	Lifetime uint64 `toml:"lifetime"`
}

// Due returns the time of a, in a run whose first batch has the given number.
func (a Amendment) Due(p *policy.Policy, first uint64) time.Time {
	return p.Opening(first + a.Batch).Add(a.At.Duration)
}

// Everyone returns the number of operators, counting all that ever join.
func (c *Cluster) Everyone() int {
	count := c.Consortium.Operators
	for _, a := range c.Amendments {
		count += len(a.Add)
	}
	return count
}

// Rotates reports whether an amendment gives an operator new keys.
func (c *Cluster) Rotates(operator int) bool {
	return slices.ContainsFunc(c.Amendments, func(a Amendment) bool { return slices.Contains(a.Rotate, operator) })
}

func (c *Cluster) checkAmendments() error {
	last, rotated := c.Consortium.Operators, policy.Set(0)
	for i, a := range c.Amendments {
		err := checkMembers(last, slices.Concat(a.Remove, a.Rotate)...)
		for _, number := range a.Add {
			if last++; number != last || number > policy.MaxOperator {
				err = fmt.Errorf("the next newcomer is operator %d, and the last possible one %d", last, policy.MaxOperator)
			}
		}
		for _, number := range a.Rotate {
			if rotated.Has(number) {
				err = errors.New("an operator's keys can be rotated only once in a run")
			}
			rotated = rotated.With(number)
		}
		if err != nil {
			return fmt.Errorf("[[amendment]] %d: %w", i+1, err)
		}
	}
	return nil
}
