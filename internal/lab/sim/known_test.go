package sim

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
)

// shows ends the test of a known bug, which must break the given check and no other.
func shows(t *testing.T, v *Violation, check string) {
	t.Helper()
	switch {
	case v == nil:
		knownbug.Shows(t, nil)
	case v.Check == check:
		knownbug.Shows(t, v)
	default:
		t.Error(v)
	}
}

// Reports are final, and so is a lock on them.
func TestAnOutageJustAfterTheReportsIssuesOnOldCAAChecks(t *testing.T) {
	r := outageRun(1, nil)
	r.storm, r.mayWait = tally.MaxAge+2*time.Hour, 0
	shows(t, r.play(func() {
		r.orderAt(time.Second, func(*site) {})
		r.traps = append(r.traps, trap{prevoting, r.everyone, func(*process) {
			r.each(r.everyone, func(p *process, _ time.Duration) { p.stop(tally.MaxAge + time.Hour) }, 0)
		}})
	}).Violation, "P1 age")
}

// Four yeses and the liars' noes are five verdicts, so nobody waits for the slow operator.
// Liars that say no at once always have room.
func TestLiarsThatClaimRoomAndSayNoBreakReceipts(t *testing.T) {
	r := loadRun(0, nil)
	r.strain, r.storm = "", r.policy.Period/2
	shows(t, r.play(func() {
		r.corrupt(6, tricks{}, scenario.RefuseAll)
		r.corrupt(7, tricks{}, scenario.RefuseAll)
		r.planLoad()
		r.machines[r.processes[4]].speed = fullSpeed / 20.0
	}).Violation, "P4 good request")
}

// An operator holds a revocation before it has the certificate's batch. A validator that is
// silent for one timeout stands in for its fetch from a peer that hangs.
func TestAVerdictThatWaitsForAHungPeerMissesShortPeriods(t *testing.T) {
	const timeout = 20 * time.Second
	r := scripted(1, 4, timeout)
	r.calm, r.stopped = true, set(4)
	shows(t, r.play(func() {
		r.processes[0].failingUntil = timeout
		r.orderAt(time.Second, func(*site) {})
	}).Violation, "P4 good request")
}

// Nobody lies or stops. Early in a busy batch three operators fall to a 2,000th of their pace, and the
// storm lasts for longer than a close can wait.
func TestKnownBugOperatorsThatSlowDownBreakReceipts(t *testing.T) {
	r := loadRun(0, nil)
	r.strain, r.storm = "", r.policy.Period/2
	shows(t, r.play(func() {
		r.planLoad()
		r.after(10*time.Second, func() {
			for _, p := range r.processes[:3] {
				r.machines[p].speed = fullSpeed / 2000.0
			}
		})
		r.storm = 20 * time.Minute
	}).Violation, "P4 good request")
}
