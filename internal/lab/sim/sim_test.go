package sim

import (
	"bytes"
	"reflect"
	"runtime"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/message"
	"github.com/lantern-trust/lantern/policy"
)

func TestSeeds(t *testing.T) {
	last, counts := uint64(200), map[string]int{}
	if testing.Short() {
		last = 20
	}
	Explore(t.Context(), 1, last, runtime.GOMAXPROCS(0), func(result Result) bool {
		if result.Violation != nil {
			t.Errorf("%v\nreplay: go run ./cmd/lantern-lab sim --seeds %d --trace", result.Violation, result.Seed)
		}
		for name, count := range result.Counts {
			counts[name] += count
		}
		return true
	})
	if testing.Short() {
		return
	}
	want := []string{"entries", "rejections", "refusals", "entered again", "disks replaced", "locks after round 0", "evidence: votes", "look-ups that waited for peers"}
	for _, f := range new(run).faults() {
		want = append(want, "fault: "+f.name)
	}
	for _, name := range want {
		if counts[name] == 0 {
			t.Errorf("no run had %q", name)
		}
	}
}

func TestSeedsReplayExactly(t *testing.T) {
	digests := map[uint32]bool{}
	for seed := range uint64(12) {
		var trace bytes.Buffer
		first, second := Run(seed, nil), Run(seed, &trace)
		if !reflect.DeepEqual(first, second) || trace.Len() == 0 {
			t.Errorf("seed %d gave\n%+v, and then\n%+v", seed, first, second)
		}
		digests[first.Digest] = true
	}
	if len(digests) != 12 {
		t.Errorf("12 seeds gave %d different runs", len(digests))
	}
}

// With f+1 liars and the honest operators kept apart, the log can fork.
func TestTooManyLiarsAreCaughtAndReplay(t *testing.T) {
	fork := func(seed uint64) Result {
		r := scripted(seed, 4, 12*time.Second)
		r.liars, r.healed, r.liarsStay = set(1, 2), set(3, 4), true
		return r.play(func() {
			for _, p := range r.processes[:2] {
				p.liar = attackerOf(p, []scenario.Lie{scenario.Equivocate})
				p.liar.pickCuts, p.liar.targets = true, set(3)
			}
			r.block(set(3, 4), set(3, 4), allKinds, r.storm)
		})
	}
	for seed := range uint64(20) {
		if first := fork(seed); first.Violation != nil && first.Violation.Check == "P2 one head" {
			if second := fork(seed); !reflect.DeepEqual(first, second) {
				t.Errorf("seed %d gave\n%v, and then\n%v", seed, first.Violation, second.Violation)
			}
			return
		}
	}
	t.Error("no seed forked the log")
}

// scripted returns a run with no liars, in which all but the last f are healed.
func scripted(seed uint64, operators int, storm time.Duration) *run {
	r := newRun(seed, nil)
	r.found(policy.Policy{Period: 5 * time.Second, Capacity: 3000}, operators)
	r.plan = plan{storm: storm, rate: 1000, healed: 1<<(r.policy.Quorum+1) - 2}
	return r
}

// rehearse plays a script under several seeds, which vary only the timing.
func rehearse(t *testing.T, operators int, storm time.Duration, script func(*run)) {
	t.Helper()
	for seed := range uint64(3) {
		r := scripted(seed, operators, storm)
		if v := r.play(func() { script(r) }).Violation; v != nil {
			t.Fatalf("seed %d: %v", seed, v)
		}
	}
}

// at strikes when operator 1 next reaches a moment, which must be in the storm.
func (r *run) at(m moment, strike func(*process)) {
	struck := false
	r.traps = append(r.traps, trap{m, set(1), func(p *process) {
		struck = true
		strike(p)
	}})
	r.after(r.storm, func() {
		if !struck {
			r.violate("script", "moment %d never came", m)
		}
	})
}

func TestPowerCutAtEachStepOfAClose(t *testing.T) {
	for m := holding; m < moments; m++ {
		for _, victims := range []policy.Set{set(1), set(1, 2, 3, 4)} {
			rehearse(t, 4, 26*time.Second, func(r *run) {
				for i := range 10 {
					r.after(time.Duration(i+1)*time.Second, r.order)
				}
				r.at(m, func(*process) { r.each(victims, (*process).cutPower, time.Second) })
			})
		}
	}
}

// The scripts below are for bugs that random seeds meet only once in thousands.

func TestFifthOperatorLosesTheDataOfItsReport(t *testing.T) {
	rehearse(t, 7, 7*time.Second, func(r *run) {
		r.block(set(6, 7), r.policy.Members(), allKinds, r.storm)
		r.block(set(1), r.policy.Members(), kinds(message.Parcel, message.Record), r.storm)
		r.after(4*time.Second, func() { r.offer(r.processes[0], []*site{r.newSite()}) })
		r.after(6*time.Second, func() { r.processes[0].wipe(time.Second) })
	})
}

func TestThirdOperatorLosesThePrevotesOfItsLock(t *testing.T) {
	rehearse(t, 4, 12*time.Second, func(r *run) {
		r.after(4900*time.Millisecond, func() {
			r.block(set(4), set(2, 3), kinds(message.Votes), r.storm)
			r.block(r.policy.Members(), set(3), kinds(message.Proposal), r.storm)
			r.block(r.policy.Members(), r.policy.Members(), kinds(message.Status), r.storm)
		})
		r.at(precommitting, func(p *process) {
			r.block(r.policy.Members(), r.policy.Members(), kinds(message.Proposal), r.storm)
			r.after(3*time.Second, func() {
				p.wipe(0)
				r.heal()
			})
		})
	})
}

// lastChanceOutage leaves a request waiting after batch 0, and has operator 1
// fall out of work before it can validate that, for longer than the patience.
func lastChanceOutage(t *testing.T, outage func(*run, *process)) {
	rehearse(t, 4, 12*time.Second, func(r *run) {
		r.block(set(4), r.policy.Members(), allKinds, r.storm)
		r.processes[0].blindUntil = 5500 * time.Millisecond
		r.after(4*time.Second, func() { r.offer(r.processes[1], []*site{r.newSite()}) })
		r.after(5490*time.Millisecond, func() { outage(r, r.processes[0]) })
	})
}

func TestRecoveryOutlastsPatience(t *testing.T) {
	lastChanceOutage(t, func(r *run, p *process) {
		p.stop(0)
		r.block(set(1), r.policy.Members(), allKinds, r.storm)
	})
}

func TestPauseOutlastsPatience(t *testing.T) {
	lastChanceOutage(t, func(_ *run, p *process) { p.pause(6 * time.Second) })
}

func TestPaddedLaneCostsNoOwnerAnything(t *testing.T) {
	r := scripted(1, 4, 12*time.Second)
	r.found(policy.Policy{Period: 5 * time.Second, Capacity: 30}, 4)
	r.liars, r.liarsStay = set(4), true
	result := r.play(func() {
		liar := r.processes[3]
		liar.liar = attackerOf(liar, nil)
		liar.liar.padLane, liar.liar.targets = true, set(1)
		r.after(4*time.Second, func() { r.offer(r.processes[0], []*site{r.newSite()}) })
	})
	if c := result.Counts; result.Violation != nil || c["refusals"] > 0 || !r.sites[0].receipted ||
		c["urgent checks of liars' requests"] > 0 || c["spare checks of liars' requests"] == 0 {
		t.Errorf("got %v, with %v", result.Violation, c)
	}
}
