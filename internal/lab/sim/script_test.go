package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// scripted returns a run with no liars, in which all but the last f are healed.
func scripted(seed uint64, operators int, storm time.Duration) *run {
	r := newRun(seed, nil)
	r.found(policy.Policy{Period: 5 * time.Second, Capacity: 3000}, operators)
	r.plan = plan{storm: storm, rate: 1000, healed: 1<<(r.policy.Quorum+1) - 2}
	return r
}

// rehearse plays a script under several seeds, which vary only the timing.
func rehearse(t *testing.T, seeds, operators int, storm time.Duration, script func(*run)) {
	t.Helper()
	for seed := range uint64(seeds) {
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
	t.Parallel()
	for m := holding; m < moments; m++ {
		for _, victims := range []policy.Set{set(1), set(1, 2, 3, 4)} {
			rehearse(t, 2, 4, 26*time.Second, func(r *run) {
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
	rehearse(t, 3, 7, 7*time.Second, func(r *run) {
		r.block(set(6, 7), r.everyone, allKinds, r.storm)
		r.block(set(1), r.everyone, kinds(message.Parcel, message.Record), r.storm)
		r.after(4*time.Second, func() { r.offer(r.processes[0], []*site{r.newSite()}) })
		r.after(6*time.Second, func() { r.processes[0].wipe(time.Second) })
	})
}

func TestThirdOperatorLosesThePrevotesOfItsLock(t *testing.T) {
	rehearse(t, 12, 4, 12*time.Second, func(r *run) {
		r.after(4900*time.Millisecond, func() {
			r.block(set(4), set(2, 3), kinds(message.Votes), r.storm)
			r.block(r.everyone, set(3), kinds(message.Proposal), r.storm)
			r.block(r.everyone, r.everyone, kinds(message.Status), r.storm)
		})
		r.at(precommitting, func(p *process) {
			r.block(r.everyone, r.everyone, kinds(message.Proposal), r.storm)
			r.after(3*time.Second, func() {
				p.wipe(0)
				r.heal()
			})
		})
	})
}

// lastChanceOutage leaves a request waiting after batch 0, and has operator 1
// fall out of work before it can validate that, for longer than the patience. Operator 4 is cut
// off from the start, or once it has said no: with a quorum's verdicts, only the outage explains a wait.
func lastChanceOutage(t *testing.T, outage func(*run, *process)) {
	for cutOff, answers := range []policy.Set{set(1, 2, 3, 4), set(1, 2, 3)} {
		rehearse(t, 12, 4, 12*time.Second, func(r *run) {
			r.after(time.Duration(cutOff)*5400*time.Millisecond, func() { r.block(set(4), r.everyone, allKinds, r.storm) })
			r.processes[0].failingUntil = 5500 * time.Millisecond
			r.after(4*time.Second, func() {
				s := r.newSite()
				s.answers = answers
				r.offer(r.processes[1], []*site{s})
			})
			r.after(5490*time.Millisecond, func() { outage(r, r.processes[0]) })
		})
	}
}

func TestRecoveryOutlastsPatience(t *testing.T) {
	lastChanceOutage(t, func(r *run, p *process) {
		p.stop(0)
		r.block(set(1), r.everyone, allKinds, r.storm)
	})
}

func TestPauseOutlastsPatience(t *testing.T) {
	lastChanceOutage(t, func(_ *run, p *process) { p.pause(6 * time.Second) })
}

func TestPaddedLaneCostsNoOwnerAnything(t *testing.T) {
	r := scripted(1, 4, 12*time.Second)
	r.found(policy.Policy{Period: 5 * time.Second, Capacity: 30}, 4)
	result := r.play(func() {
		r.corrupt(4, tricks{padLane: true, targets: set(1)})
		r.after(4*time.Second, func() { r.offer(r.processes[0], []*site{r.newSite()}) })
	})
	if c := result.Counts; result.Violation != nil || c["refusals"] > 0 || !r.sites[0].receipted ||
		c["urgent checks of liars' requests"] > 0 || c["spare checks of liars' requests"] == 0 {
		t.Errorf("got %v, with %v", result.Violation, c)
	}
}

// corrupt makes an operator a liar that lies as told, and heals all the others.
func (r *run) corrupt(operator int, t tricks, lies ...scenario.Lie) {
	p := r.processes[operator-1]
	r.liars, r.liarsStay = r.liars.With(operator), true
	r.healed, p.liar = r.honest(), attackerOf(p, lies)
	p.liar.tricks = t
}

func TestLocksKeepAHiddenDecision(t *testing.T) {
	rehearse(t, 12, 4, 14*time.Second, func(r *run) {
		r.corrupt(2, tricks{pickCuts: true}, scenario.Equivocate) // It leads round 1.
		r.hideDecision(r.processes[0], time.Second)
	})
}

func TestBrokenCopyDoesNotHideTheOwners(t *testing.T) {
	for _, format1 := range []bool{false, true} { // In format 1, the outcome names the broken copy.
		rehearse(t, 12, 4, 12*time.Second, func(r *run) {
			r.corrupt(4, tricks{spoil: true}, scenario.AcknowledgeAndDrop)
			for _, p := range r.processes {
				p.firstRelease = format1
			}
			r.calm = true // Nothing excuses a rejection.
			r.after(4*time.Second, func() { r.offer(r.processes[1], []*site{r.newSite()}) })
			r.processes[0].failingUntil = 6 * time.Second
			r.at(signing, func(p *process) { p.stop(0) })
		})
	}
}

func TestYesInTheNextLaneEndsNoWait(t *testing.T) {
	rehearse(t, 12, 4, 12*time.Second, func(r *run) {
		r.corrupt(4, tricks{sayLate: true})
		r.calm = true
		r.after(4*time.Second, func() { r.offer(r.processes[1], []*site{r.newSite()}) })
		for _, p := range r.processes {
			p.failingUntil = r.storm
		}
		r.after(4900*time.Millisecond, func() { r.partition(set(1, 2), r.storm) })
	})
}

// With f+1 liars and the honest operators kept apart, the log can fork.
func TestTooManyLiarsAreCaughtAndReplay(t *testing.T) {
	fork := func(seed uint64) Result {
		r := scripted(seed, 4, 12*time.Second)
		return r.play(func() {
			for liar := range set(1, 2).All() {
				r.corrupt(liar, tricks{pickCuts: true, targets: set(3)}, scenario.Equivocate)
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
