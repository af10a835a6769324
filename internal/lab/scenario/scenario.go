// Package scenario reads the file that describes a run of the lab: the
// consortium and its faults, the load, the sites, and the bounds that the run
// must keep. docs/reference/scenarios.md is the reference.
package scenario

import (
	"fmt"
	"math"
	"path/filepath"
	"strings"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// Scenario is a scenario file with its defaults filled in.
type Scenario struct {
	Name string `toml:"name"` // default: the file's name
	Seed uint64 `toml:"seed"` // decides every site and request
	Cluster
	Load        Load         `toml:"load"`
	Classes     []Class      `toml:"class"`
	Floods      []JunkFlood  `toml:"flood"`
	Brownouts   []Brownout   `toml:"brownout"`
	Revocations []Revocation `toml:"revocation"`
	Bounds      Bounds       `toml:"bounds"`
}

// Read reads and checks the scenario file at path.
func Read(path string, changes ...string) (*Scenario, error) {
	s, err := userfile.Load(path, func(data []byte) (*Scenario, error) { return Parse(data, changes...) })
	if err != nil {
		return nil, err
	}
	if s.Name == "" {
		s.Name = strings.TrimSuffix(filepath.Base(path), ".toml")
	}
	return s, nil
}

// Parse parses and checks a scenario. An unknown key is an error. Each of the
// changes is a line of TOML, such as `consortium.cores = 2`, that overrides data.
func Parse(data []byte, changes ...string) (*Scenario, error) {
	s := &Scenario{Load: defaultLoad(), Bounds: defaultBounds()}
	if err := tomlfile.Decode(data, s); err != nil {
		return nil, err
	}
	for _, change := range changes {
		if err := tomlfile.Decode([]byte(change), s); err != nil {
			return nil, fmt.Errorf("the change %q: %w", change, err)
		}
	}
	if err := s.Check(); err != nil {
		return nil, err
	}
	if err := s.Load.check(s.Consortium); err != nil {
		return nil, fmt.Errorf("[load]: %w", err)
	}
	if err := checkClasses(s.Classes, s.Consortium.Operators, s.Load); err != nil {
		return nil, err
	}
	for i := range s.Floods {
		if err := s.Floods[i].check(s); err != nil {
			return nil, fmt.Errorf("[[flood]] %d: %w", i+1, err)
		}
	}
	for i, b := range s.Brownouts {
		if err := b.check(s); err != nil {
			return nil, fmt.Errorf("[[brownout]] %d: %w", i+1, err)
		}
	}
	if err := s.checkRevocations(); err != nil {
		return nil, err
	}
	if err := s.Bounds.check(s.Load.Batches); err != nil {
		return nil, fmt.Errorf("[bounds]: %w", err)
	}
	return s, nil
}

// Scale multiplies the load, its bursts and floods, and the hosts' limits.
func (s *Scenario) Scale(factor float64) error {
	if !(factor > 0 && factor <= 1000) {
		return fmt.Errorf("a scale is above 0 and at most 1000, not %v", factor)
	}
	scale := func(n *int) { *n = int(math.Ceil(float64(*n) * factor)) }
	for i := range s.Load.Sizes {
		scale(&s.Load.Sizes[i])
	}
	for i := range s.Load.Bursts {
		scale(&s.Load.Bursts[i].Size)
	}
	for i := range s.Load.HostLimits {
		scale(&s.Load.HostLimits[i].Rate)
	}
	for i := range s.Floods {
		scale(&s.Floods[i].Size)
	}
	scale(&s.Bounds.Issued)
	s.Bounds.BatchEntries = uint64(float64(s.Bounds.BatchEntries) * factor)
	return s.Load.check(s.Consortium)
}

// checkShares reports a value that is not between 0 and 1, by its key.
func checkShares(shares map[string]float64) error {
	for key, share := range shares {
		if !(share >= 0 && share <= 1) {
			return fmt.Errorf("%s is %v; a share is between 0 and 1", key, share)
		}
	}
	return nil
}
