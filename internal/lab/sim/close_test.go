package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
)

// continents are the round trips of the headline scenario, in milliseconds.
var continents = [7][7]time.Duration{
	{0, 90, 140, 190, 230, 120, 300},
	{90, 0, 100, 150, 200, 170, 260},
	{140, 100, 0, 110, 170, 190, 180},
	{190, 150, 110, 0, 90, 280, 130},
	{230, 200, 170, 90, 0, 300, 100},
	{120, 170, 190, 280, 300, 0, 290},
	{300, 260, 180, 130, 100, 290, 0},
}

// BenchmarkClose reports simulated time from a close to its first publication,
// across continents, under each kind of liar. The liars are the best connected
// and have fast clocks, so that they get to lead. It sees the trips and the
// timeouts, and none of the cost of a large batch.
func BenchmarkClose(b *testing.B) {
	type lies = []scenario.Lie
	for _, c := range []struct {
		name  string
		liars policy.Set
		lies  lies
		tricks
	}{
		{name: "honest"},
		{name: "one stalls", liars: set(3), lies: lies{scenario.Stall}},
		{name: "one equivocates", liars: set(3), lies: lies{scenario.Equivocate, scenario.ForkLane}},
		{name: "one withholds", liars: set(3), lies: lies{scenario.Withhold}},
		{name: "two stall", liars: set(2, 3), lies: lies{scenario.Stall}},
		{name: "two equivocate", liars: set(2, 3), lies: lies{scenario.Equivocate, scenario.ForkLane}},
		{name: "two equivocate and stall", liars: set(2, 3), lies: lies{scenario.Equivocate, scenario.Stall}},
		{name: "two equivocate and withhold", liars: set(2, 3), lies: lies{scenario.Equivocate, scenario.Withhold}},
		{name: "two pick cuts", liars: set(2, 3), tricks: tricks{pickCuts: true, targets: set(1, 4, 6)}},
		{name: "two add entries", liars: set(2, 3), lies: lies{scenario.AddEntry}},
	} {
		b.Run(c.name, func(b *testing.B) {
			var closes []time.Duration
			for seed := uint64(0); b.Loop(); seed++ {
				r := scripted(seed, 7, 101*time.Second)
				r.found(policy.Policy{Period: 10 * time.Second, Capacity: 3000}, 7)
				result := r.play(func() {
					for from, row := range continents {
						for to, trip := range row {
							r.paths[from+1][to+1].latency = trip * time.Millisecond / 2 * 8 / 9 // Each message adds up to a quarter.
						}
					}
					for liar := range c.liars.All() {
						r.corrupt(liar, c.tricks, c.lies...)
						r.processes[liar-1].skew = 50 * time.Millisecond
					}
					for at := time.Second; at < r.storm; at += 700 * time.Millisecond {
						r.after(at, func() { r.submit([]*site{r.newSite()}) })
					}
				})
				if result.Violation != nil {
					b.Fatalf("seed %d: %v", seed, result.Violation)
				}
				for batch := range uint64(10) {
					closes = append(closes, r.batch(batch).published.Sub(r.policy.Close(batch)))
				}
			}
			slices.Sort(closes)
			b.ReportMetric(closes[len(closes)/2].Seconds(), "s-median")
			b.ReportMetric(closes[len(closes)*9/10].Seconds(), "s-p90")
			b.ReportMetric(closes[len(closes)-1].Seconds(), "s-worst")
			b.ReportMetric(0, "ns/op")
		})
	}
}
