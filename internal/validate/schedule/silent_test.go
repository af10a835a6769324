package schedule

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// The pressing tasks are ACME challenges, whose clients wait.
func TestKnownBugChallengesWaitForASlotThatASilentSiteHas(t *testing.T) {
	withPool(t, func(t *testing.T, p *Pool) {
		bad, pressing := silent(), answering()
		bad.group = 1
		add(p, bad, 10_000, 0, 10_000, 0)
		time.Sleep(time.Second)
		add(p, pressing, 20, 0, 20, 0)
		time.Sleep(2 * roundTrip)
		synctest.Wait()
		var failure error
		pressing.count(func() {
			if pressing.done < 20 {
				failure = fmt.Errorf("%d of 20 are done after two round trips", pressing.done)
			}
		})
		knownbug.Shows(t, failure)
	})
}
