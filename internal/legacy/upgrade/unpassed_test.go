package upgrade_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// passing is a desk that has one pass for every order.
type passing struct {
	oneStamp
	pass verdict.Fact
}

func (d passing) Facts(*policy.Policy, seal.Item) verdict.Facts { return verdict.Facts{Pass: d.pass} }

func TestAnOrderIsGivenUpOnlyAfterAWholeBatchWithNoPass(t *testing.T) {
	for want, returns := range map[string]bool{"pending": true, "rejected": false} {
		inWorld(t, func(w *world) {
			h := w.holdBy(request.ACME, "a", 1, 2, 3)
			w.leave(1, 2, 3)
			w.start(w.operators...)
			for batch := range 5 {
				d := passing{pass: verdict.Yes(time.Now())}
				if batch == 3 || batch > 3 && !returns {
					d.pass = verdict.Fact{}
				}
				for _, o := range w.operators[:2] {
					o.Desk(d).Facts(w.Policy, seal.Item{Request: h.request, ID: h.ID, Held: true})
				}
				w.closeSlices(0)
			}
			if time.Sleep(5 * time.Minute); w.operators[0].says(h) != want {
				t.Errorf("it is %s, and should be %s", w.operators[0].says(h), want)
			}
		})
	}
}
