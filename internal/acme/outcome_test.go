package acme

import (
	"context"
	"crypto/x509"
	"encoding/base64"
	"maps"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/mtc"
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
		w.refused(a.Poll(w.ctx, o), 404, typeUnauthorized, "too old")
	})
}

func TestRestoredDoorAsksTheLogAboutAnUnsentOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.refuse(1 << 30)
		w.unsealed(a.Finalize(w.ctx, o, newKey()))
		old := w.backUp(1)
		w.refuse(0)
		time.Sleep(time.Minute)
		w.nextBatch()
		w.nextBatch()
		w.restartFrom(1, old)
		w.ok(a.Poll(w.ctx, o))
		must(a.Collect(w.ctx, o))
	})
}

func TestOrderIsProcessingFromTheStartOfFinalize(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, finalized := w.owner(), make(chan error)
		o := w.ready(a, "a.test")
		w.refuse(1 << 30)
		go func() { finalized <- a.Finalize(w.ctx, copyOf(o), newKey()) }()
		time.Sleep(time.Second)
		must(a.Post(w.ctx, o.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
		if stored := must(w.operator(1).Orders.Store.Order(idOf(o))); w.operator(1).server.statusBeforeOutcome(stored) != statusProcessing {
			t.Error("an order that will be issued is not processing")
		}
		w.refuse(0)
		w.ok(<-finalized)
		w.nextBatch()
		w.ok(a.Poll(w.ctx, o))
		must(a.Collect(w.ctx, o))
	})
}

func TestOperatorThatCannotReadAnOutcomeEndsNoOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		w.unreadable.Store(new(error(&api.RetryError{Reason: "catching up"})))
		w.refused(a.Poll(w.ctx, o), 503, typeServerInternal, "fetching its log") // It may have been called valid.
		time.AfterFunc(time.Second, func() { w.unreadable.Store(nil) })
		if w.ok(a.Poll(w.ctx, o)); o.Status != statusValid {
			t.Errorf("a second later the order is %s", o.Status)
		}
		w.unreadable.Store(new(api.ErrExpired))
		if w.ok(a.Poll(w.ctx, o)); o.Status != statusProcessing || o.RetryAfter > pollAgain {
			t.Errorf("past the horizon the order is %s, with Retry-After %v", o.Status, o.RetryAfter)
		}
	})
}

func TestOrdersMadeAtOnceReplaceACertificateOnce(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		leaf, encode := must(x509.ParseCertificate(must(a.Collect(w.ctx, o))[0])), base64.RawURLEncoding.EncodeToString
		payload := map[string]any{"identifiers": []identifier{{"dns", "a.test"}}, "replaces": encode(leaf.AuthorityKeyId) + "." + encode(leaf.SerialNumber.Bytes())}
		var (
			calls sync.WaitGroup
			made  sync.Map // by URL
		)
		for range 6 {
			calls.Go(func() {
				if answer, err := a.Post(w.ctx, a.Directory.NewOrder, payload, nil); err == nil {
					made.Store(answer.Header.Get("Location"), true)
				}
			})
		}
		calls.Wait()
		if orders := maps.Collect(made.Range); len(orders) != 1 {
			t.Errorf("%d orders replace it", len(orders))
		}
	})
}

func TestOrdersThatAreFoundUseUpNoSearches(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		orders := []*acmeclient.Order{w.finalized(a, "a.test"), w.finalized(a, "b.test")}
		w.nextBatch()
		w.restartFrom(1, t.TempDir())
		for range limit.Seeks.Most - 1 {
			w.ok(w.operator(1).server.limits.seek(&http.Request{RemoteAddr: "192.0.2.1:4000"}))
		}
		for _, o := range orders {
			w.ok(a.Poll(w.ctx, o))
		}
	})
}

func TestPollOfAnUnknownOrderIsAnsweredWhileTheDiskFails(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		unknown := &acmeclient.Order{URL: doorURL(1) + pathOrder + mtc.Hash{1}.String()}
		w.full.Store(true)
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal, "its disk")
		ctx, cancel := context.WithTimeout(w.ctx, holdPoll)
		defer cancel()
		w.refused(a.Poll(ctx, unknown), 503, typeServerInternal, "its disk")
		w.full.Store(false)
	})
}

func TestOrderInTheLogIsFoundOnOnePeersWord(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.unindexed.Store(&api.ErrUnknown) // as an entry of format 2 is
		o := w.finalized(a, "a.test")
		for n := 1; n <= 6; n++ {
			w.restartFrom(n, t.TempDir())
			time.Sleep(2 * time.Minute)
		}
		w.unreadable.Store(&api.ErrUnknown)
		w.refused(a.Poll(w.ctx, o), 404, typeUnauthorized, "no such order") // Operator 7 may be a liar.
		w.unreadable.Store(nil)
		w.nextBatch()
		w.ok(a.Poll(w.ctx, o))
		must(a.Collect(w.ctx, o))
	})
}

// An operator's log can be ahead of its parcels, as when only its peer links were cut.
func TestAnOrderThatIsSeenAfterItsBatchIsValid(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		o, r := w.finalizedWithout(w.owner(), 7)
		w.nextBatch()
		w.verdictOf(7, r)
		time.Sleep(time.Minute)
		late := w.operator(7)
		if known := late.server.outcome(w.ctx, must(late.Orders.Store.Order(idOf(o)))); known.issued == nil {
			t.Errorf("it knows %+v", known)
		}
	})
}
