package upgrade_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
)

// Its peers found their reasons after the upgrade, while it was away.
func TestAnOperatorThatReturnsAfterARejectionHasItsPeersReasons(t *testing.T) {
	inWorld(t, func(w *world) {
		h, away := w.hold("bad", 1, 2, 3, 4), w.operators[3]
		w.leave(1, 2, 3, 4)
		w.start(w.operators[:3]...)
		for range 5 {
			w.closeSlices(0)
		}
		w.start(away)
		time.Sleep(time.Minute)
		s, err := away.Status(h.ID)
		if err != nil || s.State != api.Rejected || len(s.Verdicts) < 3 {
			t.Fatalf("it says %+v, %v", s, err)
		}
		for _, v := range s.Verdicts[:3] {
			if v.Yes || v.Detail == "" {
				t.Errorf("it has %+v", v)
			}
		}
	})
}
