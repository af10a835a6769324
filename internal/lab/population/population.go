// Package population derives every site of a scenario, and the request that
// its owner sends, from the seed and the site's serial number.
//
// A site's names spell out its serial. So the load and the simulated internet
// agree on millions of sites without a message between them and without
// storing any.
package population

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
)

// Serial identifies a site and its request: the run's batch, counted from 0,
// times 2^32, plus the index within that batch.
type Serial uint64

// NewSerial returns the serial of a batch's index-th site.
func NewSerial(batch, index int) Serial { return Serial(batch)<<32 | Serial(index) }

// Batch returns the batch of the run, counted from 0, in which s is sent.
func (s Serial) Batch() int { return int(s >> 32) }

// Index returns the place of s in its batch.
func (s Serial) Index() int { return int(uint32(s)) }

// Population is the sites of one scenario. It is safe for concurrent use.
type Population struct {
	policy   *policy.Policy
	seed     uint64
	scenario *scenario.Scenario
	load     *scenario.Load
	floods   []flood
	members  []int
	batches  [][]Wave

	good, failing classes
	names, keys   weights
	methods       weights
	doors         weights
	clients       weights
	accounts      sync.Map // by Owner: *Account, filled on first use
	primes        func() *primePools
	lately        []atomic.Pointer[namedSite] // by index: those that Lookup has found
}

// Wave is a run of a batch's sites whose requests are sent at a steady rate.
type Wave struct {
	First, Count int    // indices within the batch
	failing      int    // how many of them are not good
	flood        *flood // if it is one; all then fail
	start        time.Time
	over         time.Duration
}

// A flood is a [[flood]] table, with a class for each of its behaviors.
type flood struct {
	*scenario.JunkFlood
	number  int
	classes classes
}

// classes is a choice among classes of site.
type classes struct {
	list    []*scenario.Class
	weights weights
}

func (c *classes) add(class *scenario.Class) {
	c.list, c.weights = append(c.list, class), c.weights.with(class.Share)
}

// New returns the population of a scenario that runs under policy p.
func New(s *scenario.Scenario, p *policy.Policy) (*Population, error) {
	members := slices.Collect(p.Members().All())
	if len(members) != s.Consortium.Operators || p.Period != s.Consortium.Period.Duration {
		return nil, fmt.Errorf("the scenario has %d operators and a period of %v, but the policy has %d and %v",
			s.Consortium.Operators, s.Consortium.Period, len(members), p.Period)
	}
	pop := &Population{
		lately:   make([]atomic.Pointer[namedSite], 1<<14),
		policy:   p,
		seed:     s.Seed,
		scenario: s,
		load:     &s.Load,
		members:  members,
		names:    newWeights(s.Load.Names.Weights(scenario.NameCounts())),
		keys:     newWeights(s.Load.Keys.Weights(scenario.KeyTypes())),
		methods:  newWeights(s.Load.Methods.Weights(scenario.Methods())),
		doors:    newWeights(s.Load.Operators),
		clients:  newWeights(s.Load.Clients.Weights(scenario.Clients())),
	}
	pop.primes = sync.OnceValue(pop.drawPrimes)
	for i := range s.Floods {
		f := flood{JunkFlood: &s.Floods[i], number: i}
		for _, behavior := range f.Behaviors {
			f.classes.add(&scenario.Class{Name: "flood", Share: 1, Behavior: behavior, Expect: scenario.Rejected, Hops: 1})
		}
		pop.floods = append(pop.floods, f)
	}
	failingShare := pop.sortClasses(s.Classes)
	for batch := range s.Load.Batches {
		pop.batches = append(pop.batches, pop.plan(batch, failingShare))
	}
	return pop, nil
}

// sortClasses divides the classes into good and failing, gives the unclaimed
// share to honest sites, and returns the share that is failing.
func (p *Population) sortClasses(all []scenario.Class) float64 {
	unclaimed, failingShare := 1.0, 0.0
	for i := range all {
		class, group := &all[i], &p.good
		if class.Expect != scenario.Issued {
			group = &p.failing
			failingShare += class.Share
		}
		group.add(class)
		unclaimed -= class.Share
	}
	p.good.add(&scenario.Class{Name: string(scenario.Honest), Share: max(unclaimed, 0), Behavior: scenario.Honest, Expect: scenario.Issued})
	return failingShare
}

// plan lays out a batch: its steady load, then its bursts and floods.
func (p *Population) plan(batch int, failingShare float64) []Wave {
	skipped, period := p.load.Span(batch, p.policy.Period)
	opens := p.policy.Opening(p.load.First + uint64(batch)).Add(skipped)
	closes := opens.Add(period)

	var waves []Wave
	next := 0
	add := func(good int, start time.Time, over time.Duration) {
		failing := int(math.Round(float64(good) * failingShare / (1 - failingShare)))
		waves = append(waves, Wave{First: next, Count: good + failing, failing: failing, start: start, over: over})
		next += good + failing
	}
	from, to := time.Duration(p.load.Spread[0]*float64(period)), time.Duration(p.load.Spread[1]*float64(period))
	add(p.load.Size(batch), opens.Add(from), to-from)
	for _, burst := range p.load.Bursts {
		if burst.Batches != nil && !slices.Contains(burst.Batches, batch) {
			continue
		}
		origin := opens
		if burst.At.Duration < 0 {
			origin = closes
		}
		add(burst.Size, origin.Add(burst.At.Duration), burst.Over.Duration)
	}
	for i, f := range p.floods {
		if slices.Contains(f.Batches, batch) {
			waves = append(waves, Wave{First: next, Count: f.Size, flood: &p.floods[i], start: opens, over: period})
			next += f.Size
		}
	}
	return waves
}

// Scenario returns the scenario that the population is of.
func (p *Population) Scenario() *scenario.Scenario { return p.scenario }

// Start returns when the load begins.
func (p *Population) Start() time.Time {
	skipped, _ := p.load.Span(0, p.policy.Period)
	return p.policy.Opening(p.load.First).Add(skipped)
}

// Flooded reports whether a batch has a flood.
func (p *Population) Flooded(batch int) bool {
	return slices.ContainsFunc(p.batches[batch], Wave.Flood)
}

// Flood reports whether the wave is a flood.
func (w Wave) Flood() bool { return w.flood != nil }

// Policy returns the policy that the scenario runs under.
func (p *Population) Policy() *policy.Policy { return p.policy }

// Has reports whether there is a site with the given serial.
func (p *Population) Has(serial Serial) bool {
	return serial.Batch() < p.Batches() && serial.Index() < p.Count(serial.Batch())
}

// Batches returns the number of batches in the load.
func (p *Population) Batches() int { return len(p.batches) }

// Waves returns the waves of a batch. They may overlap in time.
func (p *Population) Waves(batch int) []Wave { return p.batches[batch] }

// Count returns the number of sites in a batch.
func (p *Population) Count(batch int) int {
	last := p.batches[batch][len(p.batches[batch])-1]
	return last.First + last.Count
}

// Total returns the number of sites in all batches.
func (p *Population) Total() (sites int) {
	for batch := range p.Batches() {
		sites += p.Count(batch)
	}
	return sites
}

// Time returns when the request with the given index is due to be sent.
func (w Wave) Time(index int) time.Time {
	return w.start.Add(time.Duration(float64(w.over) * float64(index-w.First) / float64(w.Count)))
}

// fails spreads the wave's failing sites evenly among the good ones, so that
// the number of each is exact.
func (w Wave) fails(index int) bool {
	k := index - w.First
	return (k+1)*w.failing/w.Count > k*w.failing/w.Count
}

// wave returns the wave of an existing site.
func (p *Population) wave(serial Serial) Wave {
	waves := p.batches[serial.Batch()]
	for serial.Index() >= waves[0].First+waves[0].Count {
		waves = waves[1:]
	}
	return waves[0]
}

// Shard is one of Count processes that share a load. The zero value is all of it.
type Shard struct{ Index, Count int }

// MarshalText returns the form "1/4", which counts from 1.
func (s Shard) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d/%d", s.Index+1, s.Count), nil
}

// UnmarshalText reads what MarshalText writes.
func (s *Shard) UnmarshalText(text []byte) error {
	var index, count int
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &index, &count); err != nil || index < 1 || index > count {
		return fmt.Errorf("%q is not a shard such as 1/4", text)
	}
	*s = Shard{index - 1, count}
	return nil
}

// Has reports whether the shard plays a site's owner. Each owner is in one process, which so
// knows how its earlier requests ended. Only an ACME provider, which is too large, is in all.
func (s Shard) Has(site *Site) bool {
	d := dice(site.Owner.id())
	if site.Client == scenario.Provider {
		d = dice(site.Serial)
	}
	return s.Count == 0 || d.below(s.Count) == s.Index
}

// Visitors returns how many operators may visit a site, newcomers among them.
func (p *Population) Visitors() int { return p.scenario.Everyone() }
