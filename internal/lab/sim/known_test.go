package sim

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/seeded"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
)

// shows ends the test of a known bug, which must break the given check and no other.
func shows(t *testing.T, v *seeded.Violation, check string) {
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
