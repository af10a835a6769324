package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/mtc"
)

// Cluster is the half of a scenario that describes the operators and what
// happens to them. Its batch numbers count from the run's first batch.
type Cluster struct {
	Consortium   Consortium    `toml:"consortium"`
	Network      Network       `toml:"network"`
	Events       []Event       `toml:"event"`
	Liars        []Liar        `toml:"liar"`
	MirrorGroups []MirrorGroup `toml:"mirror"`
	Amendments   []Amendment   `toml:"amendment"`
}

// MaxHistory is the most batches that may be made up for a run to start from.
const MaxHistory = 10_000

const maxWorkers = 8

// productionLifetime is the policy's default for a period of an hour. Its default
// for a short one is so long that a run would never see anything expire.
const productionLifetime = 3

// Consortium is the [consortium] table. Window, Lifetime, Capacity, Instant and
// Draft go into the policy, and all but Lifetime and Instant take the policy's defaults.
type Consortium struct {
	Operators        int               `toml:"operators"` // 3f+1; default 7
	Period           tomlfile.Duration `toml:"period"`    // default 5s
	Window           int               `toml:"window"`
	Lifetime         uint64            `toml:"lifetime"`
	Instant          *bool             `toml:"instant"` // default true
	Draft            mtc.Draft         `toml:"draft"`
	Capacity         uint64            `toml:"capacity"`
	History          uint64            `toml:"history"`         // batches that closed before the run
	HistoryEntries   int               `toml:"history_entries"` // in each of those
	Cores            int               `toml:"cores"`           // of each operator; 0 shares them all
	Mirrors          int               `toml:"mirrors"`
	Workers          int               `toml:"workers"` // of each founder; each checks sites, and serves clients unless WorkersOnlyCheck
	WorkersOnlyCheck bool              `toml:"workers_only_check"`
	MaxConnections   int               `toml:"max_connections"` // each operator's, of [validation]
	OpenFiles        int               `toml:"open_files"`      // of each operator and worker; 0 is the lab's own limit
	Timeout          tomlfile.Duration `toml:"timeout"`         // each operator's, of [validation]
	// HistoryKeys, if there are any, give each entry of the history a request, with keys of these kinds in turn.
	HistoryKeys []string `toml:"history_keys"`
	// HistoryAccounts is how many ACME accounts such a history has.
	HistoryAccounts int `toml:"history_accounts"`
	// TLS has operators and workers serve HTTPS, and gives each ACME order connections of its own.
	TLS bool `toml:"tls"`
	// RateLimits leaves ACME's hourly limits at their defaults. Without it there are none.
	RateLimits bool `toml:"rate_limits"`
}

// IsInstant reports whether the founding policy has relying parties trust slices.
func (c *Consortium) IsInstant() bool { return c.Instant == nil || *c.Instant }

// SiteTimeout returns the time that a site is promised for an answer.
func (c *Consortium) SiteTimeout() time.Duration {
	return cmp.Or(c.Timeout.Duration, min(max(c.Period.Duration/2, 2*time.Second), 30*time.Second))
}

// Link is the quality of the path between two operators.
type Link struct {
	RoundTrip tomlfile.Duration `toml:"round_trip"`
	Loss      float64           `toml:"loss"`           // share of packets, each way
	Bandwidth float64           `toml:"bandwidth_mbit"` // each way; 0 is unlimited
}

// Network is the [network] table. Link holds for every pair of operators,
// except in what a matrix says. A matrix has a row and a column for each operator.
type Network struct {
	Link
	RoundTrips [][]float64 `toml:"round_trips_ms"`
	Losses     [][]float64 `toml:"losses"`
	Bandwidths [][]float64 `toml:"bandwidths_mbit"`
}

// Between returns the link from one operator to another.
func (n *Network) Between(from, to int) Link {
	link := n.Link
	if last := max(len(n.RoundTrips), len(n.Losses), len(n.Bandwidths)); last > 0 {
		from, to = min(from, last), min(to, last) // A newcomer is where the last founder is.
	}
	if n.RoundTrips != nil {
		link.RoundTrip = tomlfile.Duration{Duration: time.Duration(n.RoundTrips[from-1][to-1] * float64(time.Millisecond))}
	}
	if n.Losses != nil {
		link.Loss = n.Losses[from-1][to-1]
	}
	if n.Bandwidths != nil {
		link.Bandwidth = n.Bandwidths[from-1][to-1]
	}
	return link
}

// Perfect reports whether the table leaves every link as it is.
func (n *Network) Perfect() bool {
	return n.Link == Link{} && n.RoundTrips == nil && n.Losses == nil && n.Bandwidths == nil
}

// Liar is one [[liar]] table. An operator may have several, to tell different
// lies in different batches.
type Liar struct {
	Operator int      `toml:"operator"`
	Lies     []Lie    `toml:"lies"`
	Batches  []uint64 `toml:"batches"` // default: all
	// MustLead fails a run in which the operator never proposes a slice.
	MustLead bool `toml:"must_lead"`
}

// Lie is one way in which an operator can lie. internal/lab/README.md describes each.
type Lie string

// The lies.
const (
	AddEntry           Lie = "add-entry"
	SwapKey            Lie = "swap-key"
	SwapName           Lie = "swap-name"
	ClaimChecks        Lie = "claim-checks"
	RefuseAll          Lie = "refuse-all"
	AcknowledgeAndDrop Lie = "acknowledge-and-drop"
	PassAndWithhold    Lie = "pass-and-withhold"
	Equivocate         Lie = "equivocate"
	SplitVerdicts      Lie = "split-verdicts"
	Withhold           Lie = "withhold"
	NeverSign          Lie = "never-sign"
	Replay             Lie = "replay"
	Stall              Lie = "stall"
	Flood              Lie = "flood"
	LieToClients       Lie = "lie-to-clients"
	CutBatches         Lie = "cut-batches"
	ClaimRoom          Lie = "claim-room"
	FillMemory         Lie = "fill-memory"
	Squander           Lie = "squander"
)

// Lies returns every lie.
func Lies() []Lie {
	return []Lie{
		AddEntry, SwapKey, SwapName, ClaimChecks, RefuseAll, AcknowledgeAndDrop, Equivocate,
		SplitVerdicts, Withhold, NeverSign, Replay, Stall, Flood, LieToClients, CutBatches, PassAndWithhold, ClaimRoom, FillMemory, Squander,
	}
}

// Lying returns the operators that are declared liars, in order.
func (c *Cluster) Lying() []int {
	var numbers []int
	for _, l := range c.Liars {
		numbers = append(numbers, l.Operator)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// Check fills in the defaults and reports the first mistake.
func (c *Cluster) Check() error {
	if err := c.Consortium.check(); err != nil {
		return fmt.Errorf("[consortium]: %w", err)
	}
	n := c.Consortium.Operators
	if err := c.Network.check(n); err != nil {
		return fmt.Errorf("[network]: %w", err)
	}
	if err := c.checkAmendments(); err != nil {
		return err
	}
	for i, e := range c.Events {
		if err := errors.Join(e.Check(c.Everyone()), e.checkWorkers(c.Consortium.Workers)); err != nil {
			return fmt.Errorf("[[event]] %d: %w", i+1, err)
		}
	}
	for i, l := range c.Liars {
		if err := l.check(n); err != nil {
			return fmt.Errorf("[[liar]] %d: %w", i+1, err)
		}
	}
	for i := range c.MirrorGroups {
		if err := c.MirrorGroups[i].Check(); err != nil {
			return fmt.Errorf("[[mirror]] %d: %w", i+1, err)
		}
	}
	return nil
}

func (c *Consortium) check() error {
	c.Operators = cmp.Or(c.Operators, 7)
	c.Lifetime = cmp.Or(c.Lifetime, productionLifetime)
	c.Period = cmp.Or(c.Period, tomlfile.Duration{Duration: 5 * time.Second})
	switch {
	case c.Operators < 4 || c.Operators > 61 || c.Operators%3 != 1:
		return fmt.Errorf("operators is %d, but must be one of 4, 7, 10, ... 61", c.Operators)
	case c.Period.Duration <= 0 || c.Period.Duration%time.Second != 0:
		return fmt.Errorf("period is %v, but must be a positive number of whole seconds", c.Period)
	case c.History > MaxHistory || c.HistoryEntries < 0 || c.HistoryEntries > MaxBatchSize:
		return fmt.Errorf("history is limited to %d batches of 0 to %d entries", MaxHistory, MaxBatchSize)
	case c.HistoryAccounts < 0 || c.HistoryAccounts > 0 && len(c.HistoryKeys) == 0:
		return errors.New("history_accounts needs history_keys, and cannot be negative")
	case c.History == 1:
		return errors.New("history needs at least two batches, to amend the policy in")
	case c.Workers < 0 || c.Workers > maxWorkers:
		return fmt.Errorf("workers must be between 0 and %d", maxWorkers)
	case c.Cores < 0 || c.Mirrors < 0 || c.Timeout.Duration < 0:
		return errors.New("cores, mirrors and timeout cannot be negative")
	}
	return nil
}

func (n *Network) check(operators int) error {
	for _, matrix := range [][][]float64{n.RoundTrips, n.Losses, n.Bandwidths} {
		ragged := slices.ContainsFunc(matrix, func(row []float64) bool { return len(row) != operators })
		if matrix != nil && (len(matrix) != operators || ragged) {
			return fmt.Errorf("a matrix needs %d rows of %d numbers", operators, operators)
		}
	}
	for from := 1; from <= operators; from++ {
		for to := 1; to <= operators; to++ {
			if err := n.Between(from, to).check(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (l Link) check() error {
	if l.RoundTrip.Duration >= 0 && l.Bandwidth >= 0 && l.Loss >= 0 && l.Loss < 1 {
		return nil
	}
	return errors.New("a round trip or bandwidth cannot be negative, and loss is a share from 0 to below 1")
}

func (l Liar) check(operators int) error {
	if len(l.Lies) == 0 {
		return fmt.Errorf("lies is empty; choose from %v", Lies())
	}
	for _, lie := range l.Lies {
		if !slices.Contains(Lies(), lie) {
			return fmt.Errorf("unknown lie %q; choose from %v", lie, Lies())
		}
	}
	return checkMembers(operators, l.Operator)
}

func checkMembers(operators int, numbers ...int) error {
	for _, n := range numbers {
		if n < 1 || n > operators {
			return fmt.Errorf("there is no operator %d; they are numbered 1 to %d", n, operators)
		}
	}
	return nil
}
