// Package scenario reads the file that describes a run of the lab: the
// consortium and its faults, the load, the sites, and the bounds that the run
// must keep. scenarios/README.md is the reference.
package scenario

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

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
	s.Events = append(s.Events, s.workersEvents()...)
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
	if err := errors.Join(s.checkRevocations(), s.checkOneName()); err != nil {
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
	scale(&s.Load.ACMEProviders.Open)
	scale(&s.Bounds.Issued)
	if s.Bounds.LostWithDoor != nil {
		scale(s.Bounds.LostWithDoor)
	}
	s.Bounds.Rate *= factor
	s.Bounds.BatchEntries = uint64(float64(s.Bounds.BatchEntries) * factor)
	return s.Load.check(s.Consortium)
}

// shortestFault is long enough for an owner to give up on a door.
const shortestFault = 20 * time.Second

// Shorten has a run around a close send for the given time, at the same rate. Its events shrink with it.
func (s *Scenario) Shorten(length time.Duration) error {
	whole := s.Load.Length(s.Consortium.Period.Duration)
	if !s.Load.EndsOpen() || length <= 0 || length > whole || slices.ContainsFunc(s.Events, func(e Event) bool { return e.When == "" && e.At.Duration != 0 }) {
		return fmt.Errorf("a length is at most the scenario's own %v, and needs load.around, and events that are timed from the close", whole)
	}
	factor := float64(length) / float64(whole)
	shrunk := func(d tomlfile.Duration) time.Duration {
		return time.Duration(float64(d.Duration) * factor).Round(time.Millisecond)
	}
	s.Load.Around.Duration, s.Load.CollectOver.Duration = length/2, shrunk(s.Load.CollectOver)
	for i, size := range s.Load.Sizes {
		s.Load.Sizes[i] = int(math.Round(float64(size) * factor))
	}
	for i := range s.Events {
		e := &s.Events[i]
		e.At.Duration, e.For.Duration = shrunk(e.At), max(shrunk(e.For), min(e.For.Duration, shortestFault))
	}
	return s.Load.check(s.Consortium)
}

// Outage returns the time, from the start of the load, in which every event that disables operators is in force. It may be empty.
func (s *Scenario) Outage() (from, to time.Duration) {
	if !slices.ContainsFunc(s.Events, Event.Disables) {
		return 0, 0
	}
	period := s.Consortium.Period.Duration
	skipped, _ := s.Load.Span(0, period)
	to = s.Load.Length(period)
	for _, e := range s.Events {
		if !e.Disables() {
			continue
		}
		begins := e.after(period) - skipped
		if from = max(from, begins); !e.ForGood() {
			to = min(to, begins+e.For.Duration)
		}
	}
	return from, to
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
