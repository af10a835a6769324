package archive

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/policy"
)

// The usual window is twice as long as the retention.
func TestALiveEntryLeadsToItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		w.policy, _ = policytest.New(policy.Policy{Lifetime: 3, Period: time.Hour}, 7)
		w.start(Options{Self: 1, Read: w.read})
		outcomes, entries := w.outcomes(0, 6000), uint64(0)
		for i := range outcomes {
			if outcomes[i].State, outcomes[i].Entry = tally.Rejected, 0; i < 700 || i > 2500 && i%7 == 0 || i > 4500 {
				outcomes[i].State, outcomes[i].Entry, entries = tally.Included, entries, entries+1
			}
		}
		w.publish(0, outcomes...)
		for range w.policy.WindowLength - 1 {
			w.publish(0)
		}
		newcomer, _ := w.start(Options{Self: 2, Read: emptyWAL})
		settle()
		reader := newcomer.NewReader()
		defer reader.Close()
		for _, o := range outcomes {
			if id, err := reader.RequestOf(0, o.Entry); o.State == tally.Included && (id != o.ID || err != nil) {
				t.Fatalf("entry %d: %v, %v", o.Entry, id, err)
			}
		}
		if _, err := reader.RequestOf(0, entries); !errors.Is(err, ErrGone) {
			t.Errorf("an entry past the last: %v", err)
		}
	})
}
