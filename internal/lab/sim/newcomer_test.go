package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
)

// The newcomer is late, and one that stays is down. Three operators of window 1 are up.
func TestARestartInAHandoverDoesNotWaitForTheNewcomer(t *testing.T) {
	var failure error
	handOver(t, 4, 0, []policytest.Change{policytest.Evict(4), policytest.Admit(5)}, func(r *run) {
		r.after(7*time.Second, func() {
			r.block(set(3, 5), r.everyone, allKinds, r.storm)
			r.processes[0].stop(0)
		})
		r.after(14*time.Second, func() {
			if awaits := r.processes[0].life.node.Health().Awaits; r.batch(1).served == 0 {
				failure = errors.New("window 1 is not published")
				if awaits != set(3, 5) {
					r.violate("script", "operator 1 says that it awaits %v", awaits)
				}
			}
		})
	})
	knownbug.Shows(t, failure)
}
