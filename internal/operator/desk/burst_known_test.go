package desk

import (
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

// This is one of the seven doors of scenarios/ci/idle-burst.toml, on a host so slow that no check ends before
// the owners in line give up. Those that have had their turns stay, and can be served for two more periods.
func TestKnownBugAStarvedDoorGivesTooFewTurnsInABurst(t *testing.T) {
	const due, patience = 700 / 7, 10 * time.Second
	inOffice(t, 0, func(o *office) {
		p, _ := policytest.New(policy.Policy{Start: time.Now(), Instant: true, Period: 6 * time.Second, Lifetime: 3}, 7)
		set(o, &o.policy, p)
		set(o, &o.silent, true)
		names := make([]string, 500)
		for i := range names {
			names[i] = fmt.Sprint(i)
		}
		o.allow(len(names))
		o.call(o.t.Context(), patience, o.entries(names...))()
		var failure error
		if turns := len(locked(o, &o.checked)); turns == 0 {
			t.Error("it gives no turn at all")
		} else if turns < due {
			failure = fmt.Errorf("it gives %d turns, where %d are due", turns, due)
		}
		knownbug.Shows(t, failure)
	})
}
