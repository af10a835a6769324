package acme

import (
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

// upgraded is an upgrade that holds all requests of the first batches, or none.
type upgraded bool

func (upgraded) HeldBefore() uint64     { return 3 }
func (u upgraded) Owes(request.ID) bool { return bool(u) }

func TestAnOrderLastsAsLongAsAnUpgradeHoldsIt(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.held = upgraded(true)
		w.restartFrom(1, w.dirs[1])
		a := w.owner()
		o := w.finalized(a, "a.test")
		for range 4 * w.policy.Lifetime {
			w.nextBatch()
		}
		w.ok(a.Poll(w.ctx, o))
		must(a.Collect(w.ctx, o))
	})
}

func TestAnOrderWhoseOutcomeAnEarlierReleaseDroppedHasEnded(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.held = upgraded(false)
		w.restartFrom(1, w.dirs[1])
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.unreadable.Store(&api.ErrExpired)
		w.refused(a.Poll(w.ctx, o), 404, typeUnauthorized, "too old")
	})
}
