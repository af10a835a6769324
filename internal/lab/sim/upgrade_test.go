package sim

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestUpgradeAtEachStepOfAClose(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for m := holding; m < moments; m++ {
		for seed := range uint64(4) {
			r := scripted(seed, 4, 26*time.Second)
			result := r.play(func() {
				for i := range 10 {
					r.after(time.Duration(i+1)*time.Second, r.order)
				}
				for _, p := range r.processes {
					p.firstRelease = true
				}
				r.after(6*time.Second, func() {
					r.traps = append(r.traps, trap{m, set(1), func(*process) { r.each(r.everyone, (*process).upgrade, time.Second) }})
				})
			})
			if first, last := r.batch(0).window, r.batch(r.audited-1).window; result.Violation != nil || first.Format != window.Format1 || last.Format != window.Format2 {
				t.Fatalf("moment %d, seed %d: %v", m, seed, result.Violation)
			}
			for name, count := range result.Counts {
				counts[name] += count
			}
		}
	}
	if counts["format 1 closes ended by this release"] == 0 {
		t.Error("no lock from before the upgrade was kept")
	}
}

// Two requests have their yeses, one on its first chance and one carried over,
// when every operator stops for nine hours. By then both challenges are down, and
// a third request's CAA records forbid it.
func TestALongOutageAgesEveryYes(t *testing.T) {
	t.Parallel()
	const outage = 9 * time.Hour
	for name, c := range map[string]struct {
		stop         func(*process, time.Duration)
		firstRelease bool
	}{
		"power cut": {stop: (*process).cutPower},
		"upgrade":   {stop: (*process).upgrade, firstRelease: true},
	} {
		r := newRun(1, nil)
		r.found(policy.Policy{Period: time.Minute, Capacity: 3000}, 4)
		r.plan = plan{storm: outage + 10*time.Minute, rate: 1000, healed: set(1, 2, 3)}
		var carried, first, forbidden *site
		offer := func(s **site) func() {
			return func() {
				*s = r.newSite()
				r.submit([]*site{*s})
			}
		}
		result := r.play(func() {
			for _, p := range r.processes {
				p.firstRelease = c.firstRelease
			}
			r.processes[2].failingUntil, r.processes[3].failingUntil = 61*time.Second, 61*time.Second
			r.after(10*time.Second, offer(&carried))
			r.after(70*time.Second, offer(&first))
			r.after(70*time.Second, offer(&forbidden))
			r.after(110*time.Second, func() {
				if carried.state != tally.Waiting || (carried.saidYes&first.saidYes&forbidden.saidYes).Len() < 3 {
					r.violate("script", "the requests are not as planned")
				}
				carried.answers, first.answers, forbidden.forbidden, forbidden.good = 0, 0, true, false
				for _, p := range r.processes {
					c.stop(p, outage)
				}
			})
		})
		if result.Violation != nil || !r.usable(carried) || !r.usable(first) || forbidden.state != tally.Rejected {
			t.Errorf("%s: states %d, %d and %d: %v", name, carried.state, first.state, forbidden.state, result.Violation)
		}
		if first.settled != 1 {
			t.Errorf("%s: operators reported before they had checked again", name)
		}
	}
}
