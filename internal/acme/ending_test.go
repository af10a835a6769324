package acme

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

func TestAFinalizeThatMeetsTheExpiryIsToldSoAndCostsNothing(t *testing.T) {
	inWorld(t, oneCertificate, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.shop.test")
		w.nextBatch()
		time.Sleep(w.policy.Period - time.Second)
		w.refuse(5)
		go w.nextBatch()
		w.refused(a.Finalize(w.ctx, o, key), 403, typeOrderNotReady, "expired as it was being finalized")
		w.ok(a.Poll(w.ctx, o))
		w.refused(o.Err(), 500, typeServerInternal, "expired as it was being finalized")
		w.finalized(a, "b.shop.test")
	})
}

var oneCertificate = Config{Overrides: []Override{{Domain: "shop.test", PerHour: 1}}}

func TestAFinalizeThatTheDiskRefusesCostsTheDomainNothing(t *testing.T) {
	inWorld(t, oneCertificate, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.shop.test")
		w.full.Store(true)
		w.refused(errorOf(a.NewOrder(w.ctx, "other.test")), 503, typeServerInternal)
		w.refused(a.Finalize(w.ctx, o, key), 503, typeServerInternal)
		w.full.Store(false)
		time.Sleep(5 * time.Second)
		w.ok(a.Finalize(w.ctx, o, key))
	})
}

func TestAnOrderIsTakenOnlyIfItsFinalizeWouldFit(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, label := w.owner(), "."+strings.Repeat("x", 60)
		var names []string
		for i := range 75 {
			names = append(names, fmt.Sprintf("n%03d%s.test", i, strings.Repeat(label, 4)))
		}
		w.refused(errorOf(a.NewOrder(w.ctx, names...)), 400, typeMalformed, "order fewer")
		for errorOf(a.NewOrder(w.ctx, names...)) != nil {
			names = names[1:]
		}
		if w.finalized(a, names...); len(names) < 60 {
			t.Errorf("only %d names are taken", len(names))
		}
	})
}

func TestAResponseThatWasPutUpBeforeAKeyChangeCounts(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, next := w.owner(), newKey()
		before := must(a.NewOrder(w.ctx, "a.test"))
		w.site = func(_ int, c validate.Challenge) (request.Verdict, time.Duration) {
			if c.Thumbprint != path.Base(a.URL) {
				return request.Refusal(request.IncorrectResponse, 0, "another key's"), 0
			}
			return request.Verdict{}, 0
		}
		w.ok(w.changeKey(a, next))
		a.Key = next
		w.ok(a.Validate(w.ctx, before, request.DNS01))
		w.ok(a.Finalize(w.ctx, before, newKey()))
		w.refused(a.Validate(w.ctx, must(a.NewOrder(w.ctx, "a.test")), request.DNS01), 400, "incorrectResponse")
	})
}

func TestADoorCannotPadThePassesThatItsPeersStore(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		o, r := w.finalizedWithout(w.owner(), 6)
		proof := order.ParseProof(w.policy, r.Proof)
		honest, padded := slices.Clone(proof.Passes), *r
		proof.Passes = append(slices.Clone(honest), bytes.Repeat([]byte{9}, 17*1000)...)
		padded.Proof = proof.Marshal(w.policy)
		w.verdictOf(6, &padded)
		time.Sleep(time.Second)
		if kept := must(w.operator(6).Orders.Store.Order(idOf(o))).Passes; !bytes.Equal(kept, honest) {
			t.Errorf("it keeps %d bytes of passes", len(kept))
		}
	})
}

func TestAShortOrderDoesNotExpireWhileAnUpgradeHoldsIt(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.held = upgraded(true)
		w.restartFrom(1, w.dirs[1])
		a := w.owner()
		o := w.finalized(a, "a.test")
		for range 4 * w.policy.Lifetime {
			w.nextBatch()
		}
		w.locked(func() { w.statuses[o.Request] = &api.Status{State: api.Included, MissingSigners: operators(7)} })
		if w.ok(a.Poll(w.ctx, o)); o.Status != statusProcessing {
			t.Errorf("it is %s", o.Status)
		}
	})
}

func TestAHeldOrderWhosePassesLapsedBlamesNoSite(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const reason = "Too few operators gave a verdict in time."
		a := w.owner()
		o := w.finalized(a, "a.test")
		no := api.NewVerdict(7, timedOut, []string{"a.test"})
		w.locked(func() {
			w.statuses[o.Request] = &api.Status{State: api.Rejected, Detail: reason, Verdicts: []api.Verdict{no}}
		})
		w.ok(a.Poll(w.ctx, o))
		w.refused(o.Error, 500, typeServerInternal, reason)
	})
}

func TestAnOrderThatHasAnEntryMayBePackedAgainWithALaterStamp(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		o := w.finalized(w.owner(), "a.test")
		r := w.requests[o.Request]
		desk, it := w.operator(5).Desk, seal.Item{Request: r, ID: o.Request, Stamp: r.Batch + 1}
		ref := seal.Ref{Door: 1, Batch: it.Stamp}
		if desk.Grant(ref, it, verdict.Order{}).Yes() {
			t.Error("a first entry gets a second stamp")
		}
		it.Related = sealtest.Entries(256)
		if v := desk.Grant(ref, it, verdict.Order{}); !v.Yes() {
			t.Errorf("it says %+v", v)
		}
	})
}

func TestADoorThatLostItsDiskInAFinalizeGetsThePassesBack(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, key := w.owner(), newKey()
		w.sitesShow(operators(7), timedOut, 0)
		o := w.ready(a, "a.test")
		w.locked(func() { w.withholding = operators(2, 3) })
		w.unsealed(a.Finalize(w.ctx, o, key))
		w.restartFrom(1, t.TempDir())
		w.restartFrom(2, t.TempDir())
		w.locked(func() { w.withholding = 0 })
		w.ok(a.Finalize(w.ctx, o, key))
	})
}

func TestAFinalizeWhoseEntryIsShortSaysProcessingAndToPollSoon(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.ok(a.Finalize(w.ctx, o, key))
		w.locked(func() {
			w.statuses[o.Request] = &api.Status{State: api.Included, Entries: w.statuses[o.Request].Entries, MissingSigners: operators(5, 6, 7)}
		})
		if w.ok(a.Finalize(w.ctx, o, key)); o.Status != statusProcessing || o.RetryAfter == 0 || o.RetryAfter > pollAgain {
			t.Errorf("it is %s, with Retry-After %v", o.Status, o.RetryAfter)
		}
	})
}

func TestARevokedOrderDoesNotFailWhileItsSignaturesAreBeingFetched(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.nextBatch()
		signed := w.statusOf(o.Request)
		signed.Bar = request.AlreadyRevoked
		w.locked(func() { w.statuses[o.Request] = signed })
		for n := 1; n <= 2; n++ {
			w.ownStatuses.Store(n, &api.Status{State: api.Included, Entries: signed.Entries, MissingSigners: operators(5, 6, 7), Bar: signed.Bar})
		}
		for range 5 {
			if status := must(w.pollAt(1, a, o)); status != statusProcessing {
				t.Fatalf("it is %s", status)
			}
		}
		w.ownStatuses.Clear()
		for n := range w.policy.Members().All() {
			if status := must(w.pollAt(n, a, o)); status != statusValid {
				t.Errorf("it is %s at operator %d", status, n)
			}
		}
	})
}

func TestADoorWhoseDiskHangsRefusesAnOrderInTime(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, thawed := w.owner(), make(chan struct{})
		defer close(thawed)
		w.hung.Store(&thawed)
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal, "cannot write to its disk")
	})
}

// A step also tells others of its results, and under load that can take longer than its write.
func TestAnOverloadedDoorDoesNotBlameItsDisk(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, freed := w.owner(), make(chan struct{})
		defer close(freed)
		o := must(a.NewOrder(w.ctx, "a.test"))
		w.operator(1).Orders.Look(func(*order.Machine) { w.operator(1).Orders.Concluded = func(order.Conclusion) { <-freed } })
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		w.refused(errorOf(a.NewOrder(w.ctx, "b.test")), 503, typeServerInternal, "overloaded")
	})
}

func TestAHeldPollDoesNotSayReadyOnceTheLogCannotBeRead(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.without(2, func() { w.ok(a.Finalize(w.ctx, o, newKey())) })
		time.AfterFunc(5*time.Second+time.Millisecond, func() { w.unindexed.Store(new(error(&api.RetryError{}))) })
		w.refused(errorOf(w.pollAt(2, a, o)), 503, typeServerInternal, "cannot tell")
	})
}
