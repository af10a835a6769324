package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
)

// JunkFlood is one [[flood]] table: well-signed requests that cannot pass, from
// senders who try every door in turn and heed no refusal.
type JunkFlood struct {
	Size    int   `toml:"size"` // in each of Batches, evenly over the period
	Batches []int `toml:"batches"`
	// The junk comes from so many addresses, and so many accounts that have
	// sent nothing else.
	Sources  int `toml:"sources"`
	Accounts int `toml:"accounts"`
	// ACME is the share that is ordered through ACME.
	ACME float64 `toml:"acme"`
	// Behaviors are those of its sites, in equal shares.
	Behaviors []Behavior `toml:"behaviors"`
}

// MaxFloodSenders is the most sources, and the most accounts, of one flood.
const MaxFloodSenders = 1 << 20

func (f *JunkFlood) check(s *Scenario) error {
	f.Sources = cmp.Or(f.Sources, f.Accounts)
	if f.Behaviors == nil {
		f.Behaviors = []Behavior{NXDomain, Parked, DNSSilence, Firewall}
	}
	switch {
	case f.Size < 1 || f.Size > MaxBatchSize:
		return fmt.Errorf("size must be between 1 and %d", MaxBatchSize)
	case len(f.Batches) == 0 || outside(f.Batches, s.Load.Batches):
		return fmt.Errorf("batches must list some of 0 to %d", s.Load.Batches-1)
	case f.Accounts < 1 || f.Accounts > MaxFloodSenders || f.Sources < 1 || f.Sources > f.Accounts:
		return fmt.Errorf("accounts must be between 1 and %d, and sources no more", MaxFloodSenders)
	case len(f.Behaviors) == 0 || slices.ContainsFunc(f.Behaviors, func(b Behavior) bool { return !slices.Contains(failingBehaviors(), b) }):
		return fmt.Errorf("behaviors must list some of %v", failingBehaviors())
	}
	return checkShares(map[string]float64{"acme": f.ACME})
}

// Brownout is one [[brownout]] table: a time in which the DNS is slow, and
// loses queries.
type Brownout struct {
	Batch uint64            `toml:"batch"`
	At    tomlfile.Duration `toml:"at"` // after the batch opens
	For   tomlfile.Duration `toml:"for"`
	Loss  float64           `toml:"loss"`
	Delay tomlfile.Duration `toml:"delay"`
	// Operators are those that suffer it; default: all.
	Operators []int `toml:"operators"`
	// NameServers are at fault, and so their sites are; 0 is the busiest.
	// Without any, the operators' own resolvers are, and no site may be blamed.
	NameServers []int `toml:"name_servers"`
}

func (b Brownout) check(s *Scenario) error {
	switch {
	case b.For.Duration <= 0 || b.At.Duration < 0 || b.Delay.Duration < 0:
		return errors.New("for must be positive, and at and delay cannot be negative")
	case b.Batch >= uint64(s.Load.Batches):
		return fmt.Errorf("batch must be between 0 and %d", s.Load.Batches-1)
	case b.Loss == 0 && b.Delay.Duration == 0:
		return errors.New("it needs a loss or a delay")
	case outside(b.NameServers, s.Load.NameServers.Count):
		return fmt.Errorf("name_servers must be between 0 and %d", s.Load.NameServers.Count-1)
	}
	return errors.Join(checkShares(map[string]float64{"loss": b.Loss}), checkMembers(s.Consortium.Operators, b.Operators...))
}

// HostLimit is a web host's limit on requests a second from one operator. It
// answers the excess with 429.
type HostLimit struct {
	Host int `toml:"host"` // 0 is the busiest
	Rate int `toml:"rate"`
}

// outside reports whether any of the numbers is not from 0 to count-1.
func outside(numbers []int, count int) bool {
	return slices.ContainsFunc(numbers, func(n int) bool { return n < 0 || n >= count })
}
