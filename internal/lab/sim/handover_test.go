package sim

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// In these scripts window 0 records an amendment at 5 s, window 1 is the old policy's
// last, at 10 s, and window 2 is the new one's first.

// handOver plays a script under several seeds, with one more operator waiting to join.
func handOver(t *testing.T, operators int, twins policy.Set, changes []policytest.Change, script func(*run)) {
	t.Helper()
	for seed := range uint64(4) {
		r := scripted(seed, operators, 40*time.Second)
		r.everyone, r.liars, r.twins = r.everyone.With(operators+1), twins, twins
		r.healed, r.liarsStay, r.scripted = r.honest(), true, true
		result := r.play(func() {
			r.rivals = append(r.rivals, policytest.Amendment(r.policy, changes...))
			for _, p := range r.processes[:operators] {
				r.after(2*time.Second, func() { p.life.post(func() { _ = p.life.node.Amend(r.rivals[0]) }) })
			}
			script(r)
		})
		if result.Violation != nil {
			t.Fatalf("seed %d: %v", seed, result.Violation)
		}
	}
}

// lose has operators fall silent for good.
func (r *run) lose(operators policy.Set, at time.Duration) {
	r.healed &^= operators
	r.after(at, func() { r.each(operators, (*process).shutDown, 0) })
}

// expect ends the run unless something that the script relies on is so.
func (r *run) expect(at time.Duration, what string, is func() bool) {
	r.after(at, func() {
		if !is() {
			r.violate("script", "it is not so that %s", what)
		}
	})
}

func TestTheFifthOperatorHasAPolicyThatIsOnItsWay(t *testing.T) {
	for name, blow := range map[string]func(*process){
		"its own disk":  func(p *process) { p.stop(0) },
		"an empty disk": func(p *process) { p.wipe(0) },
		"a key file that an earlier release has pledged": func(p *process) { p.wipe(0); p.pledged = p.run.newest },
	} {
		t.Run(name, func(t *testing.T) {
			handOver(t, 7, 0, []policytest.Change{policytest.Evict(6), policytest.Evict(7)}, func(r *run) {
				r.lose(set(6, 7), 7*time.Second)
				r.after(8*time.Second, func() {
					blow(r.processes[0])
					r.processes[0].fetchPolicy()
				})
			})
		})
	}
}

func TestTheOnlyOperatorToPublishLosesItsDisk(t *testing.T) {
	for batch := range uint64(3) {
		handOver(t, 4, 0, []policytest.Change{policytest.Evict(4)}, func(r *run) {
			r.lose(set(4), 3*time.Second)
			struck := false
			r.after(r.policy.Close(batch).Sub(r.time()), func() {
				r.publishAlone(set(1), func(p *process) {
					struck = p.life.node.Summary().Windows == batch+1 && r.processes[1].life.node.Summary().Windows == batch
					p.fetchPolicy()
					p.wipe(0)
				})
			})
			r.expect(20*time.Second, "operator 1 published alone", func() bool { return struck })
		})
	}
}

// The newcomer is late, and one that stays is down, so window 1 needs the one that leaves.
func TestALeavingOperatorRestartsAndSigns(t *testing.T) {
	handOver(t, 4, 0, []policytest.Change{policytest.Evict(4), policytest.Admit(5)}, func(r *run) {
		r.after(7*time.Second, func() {
			r.block(set(3, 5), r.everyone, allKinds, r.storm)
			r.processes[3].fetchAndRestart(0)
		})
		r.expect(14*time.Second, "window 1 is published", func() bool { return r.batch(1).served.Has(4) })
	})
}

// With a seat empty, fewer answers show that the new policy has published nothing.
func TestARestartNeedsNoMoreAnswersThanSafetyDoes(t *testing.T) {
	handOver(t, 4, 0, []policytest.Change{policytest.Evict(4)}, func(r *run) {
		r.after(7*time.Second, func() {
			r.block(set(3), r.everyone, allKinds, r.storm)
			r.processes[0].stop(0)
		})
		r.expect(14*time.Second, "window 1 is published", func() bool { return r.batch(1).served.Has(1) })
	})
}

// Operator 4 is evicted, and goes on as a twin with operator 3, which is cut off. Once the
// new policy has published, operator 1 comes back from an old disk, and hears only those two.
func TestEvictedKeysMakeNoSecondHeadWithAnOldDisk(t *testing.T) {
	for _, backupAt := range []time.Duration{time.Second, 7 * time.Second} {
		handOver(t, 4, set(4), []policytest.Change{policytest.Evict(4), policytest.Admit(5)}, func(r *run) {
			victim, helper, haunter := r.processes[0], r.processes[3], r.processes[4]
			helper.peers, haunter.peers = set(1, 2, 5), set(3)
			r.after(8*time.Second, func() {
				r.block(set(3), set(1, 2, 5), allKinds, 12*time.Second)
				r.block(set(1, 2, 5), set(3), allKinds, 12*time.Second)
			})
			var restore func(*process, time.Duration)
			r.after(backupAt, func() { restore = r.backUp(set(1)) })
			r.after(19*time.Second, func() {
				restore(victim, time.Second)
				helper.peers, haunter.peers = set(2, 5), set(1, 3)
				r.block(set(1, 3), set(2, 5), allKinds, r.storm)
				r.block(set(2, 5), set(1, 3), allKinds, r.storm)
			})
			r.expect(30*time.Second, "operator 1 is forgetful, and hears a quorum of the old policy", func() bool {
				return victim.forgetful && victim.life.heard == set(3, 4) && r.batch(2).served != 0
			})
		})
	}
}

// Operator 1 hears of the amendment from its peers' chain, and of nothing else but the
// newcomer's parcel. Its own log never has the amendment.
func TestARestartReadsWhatANewcomerSent(t *testing.T) {
	handOver(t, 4, 0, []policytest.Change{policytest.Evict(4), policytest.Admit(5)}, func(r *run) {
		r.after(4*time.Second, func() {
			r.block(r.everyone, set(1), allKinds&^kinds(message.Amended, message.Parcel), 12*time.Second)
		})
		r.after(13*time.Second, func() { r.offer(r.processes[4], []*site{r.newSite()}) })
		r.expect(15*time.Second, "operator 1 knows the amendment, and has decided nothing", func() bool {
			return r.processes[0].life.node.Summary().Policy.Revision() == 1 && r.processes[0].decided == 0
		})
		r.after(15*time.Second, func() { r.processes[0].stop(0) })
	})
}
