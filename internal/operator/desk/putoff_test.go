package desk

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// This is why scenarios/ci/hard-day-native.toml cannot have put_off = 0.
func TestKnownBugARequestIsPutOffForItsCallsOtherReceipts(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		set(o, &o.queued, "crowded")
		result := o.call(o.t.Context(), 4*time.Second, entries("crowded", "other"))
		o.allow(2, 0)
		time.Sleep(2 * time.Second)
		set(o, &o.queued, "")
		var failure error
		if got := result(); strings.Contains(got, "in line") {
			failure = fmt.Errorf("the call was answered with %s, though the queue was gone in half of its time", got)
		}
		knownbug.Shows(o.t, failure)
	})
}
