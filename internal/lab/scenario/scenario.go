// Package scenario reads the file that describes a run of the lab: the
// consortium and its faults, the load, the sites, and the bounds that the run
// must keep. docs/scenarios.md is the reference.
package scenario

import (
	"fmt"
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
	Load    Load    `toml:"load"`
	Classes []Class `toml:"class"`
	Bounds  Bounds  `toml:"bounds"`
}

// Read reads and checks the scenario file at path.
func Read(path string) (*Scenario, error) {
	s, err := userfile.Load(path, Parse)
	if err != nil {
		return nil, err
	}
	if s.Name == "" {
		s.Name = strings.TrimSuffix(filepath.Base(path), ".toml")
	}
	return s, nil
}

// Parse parses and checks a scenario. An unknown key is an error.
func Parse(data []byte) (*Scenario, error) {
	s := &Scenario{Load: defaultLoad(), Bounds: defaultBounds()}
	if err := tomlfile.Decode(data, s); err != nil {
		return nil, err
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
	if err := s.Bounds.check(); err != nil {
		return nil, fmt.Errorf("[bounds]: %w", err)
	}
	return s, nil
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
