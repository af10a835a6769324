package sim

import (
	"runtime"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
)

func TestOutages(t *testing.T) {
	last, counts := uint64(12), map[string]int{}
	if testing.Short() {
		last = 4
	}
	Explore(t.Context(), RunOutages, 1, last, runtime.GOMAXPROCS(0), func(result Result) bool {
		if result.Violation != nil {
			t.Errorf("%v\nreplay: go run ./cmd/lantern-lab sim --outage --seeds %d --trace", result.Violation, result.Seed)
		}
		for name, count := range result.Counts {
			counts[name] += count
		}
		return true
	})
	for _, name := range []string{"entries", "quorums lost", "orderly restarts", "flaps"} {
		if counts[name] == 0 {
			t.Errorf("no run had %q", name)
		}
	}
}

// Reports are final, and so is a lock on them.
func TestAnOutageJustAfterTheReportsIssuesOnOldCAAChecks(t *testing.T) {
	r := outageRun(1, nil)
	r.storm, r.mayWait = tally.MaxAge+2*time.Hour, 0
	v := r.play(func() {
		r.orderAt(time.Second, func(*site) {})
		r.traps = append(r.traps, trap{prevoting, r.everyone, func(*process) {
			r.each(r.everyone, func(p *process, _ time.Duration) { p.stop(tally.MaxAge + time.Hour) }, 0)
		}})
	}).Violation
	if v == nil {
		knownbug.Shows(t, nil)
	} else if knownbug.Shows(t, v); v.Check != "P1 age" {
		t.Error(v)
	}
}
