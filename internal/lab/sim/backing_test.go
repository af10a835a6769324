package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// playFailingChecks plays a run in which good requests are held and then rejected. None of
// those may be given its receipt, and each owner must be told to make a new request.
func playFailingChecks(t *testing.T, r *run, script func()) {
	t.Helper()
	r.checksFail = true
	result := r.play(script)
	lost, told := 0, result.Counts["owners told to make a new request"]
	for _, s := range r.sites {
		if s.good && s.receipted && !s.shown {
			lost++
		}
	}
	t.Logf("%d receipts were shown; %d good requests were held and got none, and %d owners were told to go on", result.Counts["receipts shown"], lost, told)
	if result.Violation != nil || lost == 0 || told < lost {
		t.Errorf("got %v", result.Violation)
	}
}

// Four yeses and the liars' noes are five verdicts, so nobody waits for the slow operator.
// Liars that say no at once always have room.
func TestLiarsThatClaimRoomAndSayNoBreakNoReceipt(t *testing.T) {
	t.Parallel()
	r := loadRun(0, nil)
	r.strain, r.storm = "", r.policy.Period/2
	playFailingChecks(t, r, func() {
		r.corrupt(6, tricks{}, scenario.RefuseAll)
		r.corrupt(7, tricks{}, scenario.RefuseAll)
		r.planLoad()
		r.machines[r.processes[4]].speed = fullSpeed / 20.0
	})
}

// An operator holds a revocation before it has the certificate's batch. A validator that is
// silent for one timeout stands in for its fetch from a peer that hangs.
func TestAVerdictThatWaitsForAHungPeerBreaksNoReceipt(t *testing.T) {
	const timeout = 20 * time.Second
	r := scripted(1, 4, timeout)
	r.calm, r.stopped = true, set(4)
	playFailingChecks(t, r, func() {
		r.processes[0].failingUntil = timeout
		r.orderAt(time.Second, func(*site) {})
	})
}

// Nobody lies or stops. Early in a busy batch three operators fall to a 2,000th of their pace, and the
// storm lasts for longer than a close can wait.
func TestOperatorsThatSlowDownBreakNoReceipt(t *testing.T) {
	t.Parallel()
	r := loadRun(0, nil)
	r.strain, r.storm = "", r.policy.Period/2
	playFailingChecks(t, r, func() {
		r.planLoad()
		r.after(10*time.Second, func() {
			for _, p := range r.processes[:3] {
				r.machines[p].speed = fullSpeed / 2000.0
			}
		})
		r.storm = 20 * time.Minute
	})
}

// A passing no may yet become a yes. But the owner must learn of it before the request is too old to send.
func TestSilentSiteGetsItsReceiptLateButInTime(t *testing.T) {
	r := scripted(1, 4, 12*time.Second)
	r.found(policy.Policy{Period: 5 * time.Second, Capacity: 3000, Lifetime: 3}, 4)
	r.calm = true
	result := r.play(func() {
		r.orderAt(time.Second, func(s *site) { s.good, s.silent = false, r.everyone })
		wantShown := func(at time.Duration, want bool) {
			r.after(at, func() {
				if s := r.sites[0]; !s.receipted || s.shown != want {
					t.Errorf("at %v: held %v, and the receipt shown %v", at, s.receipted, s.shown)
				}
			})
		}
		wantShown(8*time.Second, false)
		wantShown(9900*time.Millisecond, true)
	})
	if result.Violation != nil {
		t.Error(result.Violation)
	}
}

// The last yes comes at each moment around the last close, while agreement is held up. One that
// comes after the reports does not count, though every operator sees it.
func TestYesThatMissedTheReportsBacksNoReceipt(t *testing.T) {
	for late := 9 * time.Second; late < 20*time.Second; late += 500 * time.Millisecond {
		r := scripted(1, 4, 25*time.Second)
		r.calm, r.checksFail, r.stopped = true, true, set(4)
		if v := r.play(func() {
			r.processes[0].failingUntil = late
			r.orderAt(time.Second, func(*site) {})
		}).Violation; v != nil {
			t.Errorf("with a yes at %v: %v", late, v)
		}
	}
}

// The liar's yeses are in forks of a lane that is too late, and operator 1 cannot make up for them.
func TestALiarTakesNoYesBackAfterTheReceipt(t *testing.T) {
	r := scripted(1, 4, 25*time.Second)
	r.calm, r.checksFail = true, true
	v := r.play(func() {
		r.corrupt(4, tricks{sayLate: true})
		r.processes[0].failingUntil = 25 * time.Second
		for at := time.Second; at < 10*time.Second; at += time.Second {
			r.orderAt(at, func(*site) {})
		}
	}).Violation
	if rejected := slices.ContainsFunc(r.sites, func(s *site) bool { return s.wronged }); v != nil || !rejected {
		t.Errorf("got %v, and some request was rejected: %t", v, rejected)
	}
}

// Only operator 1 gets door 7's last parcel, and loses its disk after its hold. So the peers have a record that none can name.
func TestADeadEndWithALostParcelDelaysNoReceipt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		r := scripted(seed, 7, 40*time.Second)
		r.found(policy.Policy{Period: time.Minute, Capacity: 3000, Patience: 4 * time.Second}, 7) // A check takes up to half of that.
		v := r.play(func() {
			r.after(3*time.Second, func() {
				r.block(set(1, 7), set(2, 3, 4, 5, 6), kinds(message.Parcel), 3*time.Second)
				r.offer(r.processes[6], []*site{r.newSite()})
			})
			r.lose(set(7), 4*time.Second)
			r.after(4*time.Second, func() { r.processes[0].wipe(2 * time.Second) })
			r.orderAt(12*time.Second, func(*site) {})
			r.lose(set(6), 18*time.Second)
			r.orderAt(20*time.Second, func(s *site) {
				r.expect(15*time.Second, "a receipt before the close", func() bool { return s.shown })
			})
		}).Violation
		if v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

// Operator 1 loses its disk while the only peer with its last record is down. That peer returns, and two others stop.
func TestALostDiskAndABareQuorumDelayNoReceipt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		r := scripted(seed, 7, 40*time.Second)
		r.found(policy.Policy{Period: time.Minute, Capacity: 3000, Patience: 4 * time.Second}, 7) // A check takes up to half of that.
		v := r.play(func() {
			r.after(3*time.Second, func() {
				r.block(set(1, 2), set(3, 4, 5, 6, 7), allKinds, 2*time.Second)
				r.offer(r.processes[0], []*site{r.newSite()})
			})
			r.after(4*time.Second, func() {
				r.processes[1].cutPower(10 * time.Second)
				r.processes[0].wipe(2 * time.Second)
			})
			r.orderAt(9*time.Second, func(*site) {})
			r.lose(set(6, 7), 18*time.Second)
			r.orderAt(20*time.Second, func(s *site) {
				r.expect(15*time.Second, "a receipt before the close", func() bool { return s.shown })
			})
		}).Violation
		if v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}
