package acme

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/request"
)

// The name then leads to another door, but the order's own URLs do not.
func TestKnownBugAnOpenOrderDiesWithItsDoor(t *testing.T) {
	byName(t, Config{}, func(w *world, dns *sharedDNS) {
		a := dns.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		w.stop(1)
		dns.door = 2
		w.finalized(a, "b.test")
		knownbug.Shows(w.t, a.Validate(w.ctx, o, request.DNS01))
	})
}

// outlastsCertbot has its finalize meet a fault that lasts for two minutes. No client is kept waiting for longer.
func outlastsCertbot(t *testing.T, fault func(w *world, lasts time.Duration)) {
	const lasts = 2 * time.Minute
	inPlainWorld(t, func(w *world) {
		w.asCertbot()
		a := w.owner()
		o := w.ready(a, "a.test")
		fault(w, lasts)
		knownbug.Shows(w.t, a.Finalize(w.ctx, o, newKey()))
		time.Sleep(time.Minute)
		w.finalized(a, "b.test")
	})
}

func TestKnownBugAnOrderIsLostAtADoorWhoseDiskStaysFull(t *testing.T) {
	outlastsCertbot(t, func(w *world, lasts time.Duration) {
		w.full.Store(true)
		time.AfterFunc(lasts, func() { w.full.Store(false) })
	})
}

func TestKnownBugAnOrderIsLostAtADoorThatTakesMinutesToCatchUp(t *testing.T) {
	outlastsCertbot(t, (*world).catchUpFor)
}
