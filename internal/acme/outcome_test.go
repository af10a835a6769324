package acme

import (
	"testing"
	"time"
)

// catchUp publishes the batches that are overdue, with signatures that say when.
func (w *world) catchUp() {
	for uint64(len(w.windows)) < w.policy.OpenBatch(time.Now()) {
		w.publishSignedAt(time.Now())
	}
}

func TestCertificateCanBeFetchedForALifetimeAfterAnOutage(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		time.Sleep(9 * w.policy.Period)
		w.catchUp()
		w.restartFrom(1, w.dirs[1])
		for range w.policy.Lifetime + 1 {
			w.ok(a.Poll(w.ctx, o))
			must(a.Collect(w.ctx, o))
			w.nextBatch()
		}
		w.nextBatch()
		w.refused(a.Poll(w.ctx, o), 404, typeMalformed, "too old")
	})
}
