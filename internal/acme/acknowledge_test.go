package acme

import (
	"encoding/base64"
	"encoding/pem"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// download returns the leaf at a URL, and the answer's links.
func (w *world) download(a *acmeclient.Account, url string) (*mtc.Certificate, []string) {
	resp := must(a.Post(w.ctx, url, nil, nil))
	block, _ := pem.Decode(resp.Body)
	return must(mtc.ParseCertificate(block.Bytes)), resp.Header.Values("Link")
}

func TestFinalizeIsAnsweredWithTheStandaloneForm(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, began := w.owner(), time.Now()
		w.sliceTime.Store(int64(time.Second))
		o := w.finalized(a, "a.test")
		if o.Status != statusValid || time.Since(began) > 2*time.Second {
			t.Fatalf("after %v the order is %s", time.Since(began), o.Status)
		}
		compact := o.Certificate + pathCompact
		expect := func(closed bool) {
			cert, links := w.download(a, o.Certificate)
			w.ok(window.VerifyStandalone(w.policy, cert))
			if slices.Contains(links, link(compact, "alternate")) != closed || !slices.Contains(links, link(compact, "acme-optional-alternate")) {
				t.Errorf("closed: %v, and the links are %v", closed, links)
			}
		}
		expect(false)
		if early := must(a.Post(w.ctx, compact, nil, nil)); early.Status != http.StatusAccepted || early.RetryAfter() < w.operator(1).server.untilClose() {
			t.Errorf("before the close the compact form gives %d, with Retry-After %v", early.Status, early.RetryAfter())
		}
		w.nextBatch()
		expect(true)
		if cert, _ := w.download(a, compact); len(cert.Signatures) > 0 {
			t.Error("the compact form has signatures")
		}
	})
}

func TestCompactProfileWaitsForTheCloseAtEveryOperator(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, o := w.owner(), new(acmeclient.Order)
		made := must(a.Post(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": []identifier{{"dns", "a.test"}}, "profile": compactProfile}, o))
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		began := time.Now()
		if w.ok(a.Finalize(w.ctx, o, newKey())); time.Since(began) > time.Second || !strings.Contains(string(made.Body), `"profile":"compact"`) {
			t.Errorf("finalize took %v, for %s", time.Since(began), made.Body)
		}
		there := &acmeclient.Order{URL: urlAt(2, made.Header.Get("Location"))}
		if w.ok(w.at(2, a).Poll(w.ctx, there)); o.Status != statusProcessing || there.Status != statusProcessing || there.RetryAfter < w.policy.Period/2 {
			t.Errorf("it is %s, and elsewhere %s with Retry-After %v", o.Status, there.Status, there.RetryAfter)
		}
		if w.nextBatch(); !isCompact(must(w.at(2, a).Collect(w.ctx, there))[0]) {
			t.Error("it has got the standalone form")
		}
	})
}

func TestASealPromisesNothing(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.sealTime.Store(int64(holdPoll * 3 / 2))
		w.sliceTime.Store(int64(holdPoll * 3 / 2))
		w.unsealed(a.Finalize(w.ctx, o, key))
		w.refused(a.Finalize(w.ctx, o, key), 503, typeServerInternal, "yet to sign it into the log")
		there, began := &acmeclient.Order{URL: urlAt(2, o.URL)}, time.Now()
		if w.ok(w.at(2, a).Poll(w.ctx, there)); there.Status != statusValid || time.Since(began) > holdPoll/2+time.Second {
			t.Errorf("a poll that was held across its slice says %s after %v", there.Status, time.Since(began))
		}
	})
}

// Operators 1 to 4 say yes, 5 sees the request and says no, 6 misses it, and 7 never hears of the order.
func TestPackedOrderWithNoEntryEndsWithTheBatchAfterItsStamp(t *testing.T) {
	for name, age := range map[string]int{"in its first batch": 0, "in its last": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			under(t, policy.Policy{Instant: true, Lifetime: uint64(4 - age)}, Config{}, func(w *world) {
				a := w.owner()
				w.stop(7)
				w.sitesShow(operators(5), timedOut, 0)
				o := w.ready(a, "a.test")
				for range age {
					w.nextBatch()
				}
				w.stop(6)
				w.unsealed(a.Finalize(w.ctx, o, newKey()))
				w.refuse(1 << 30)
				w.start(6)
				w.start(7)
				for _, want := range []string{statusProcessing, statusInvalid} {
					w.nextBatch()
					w.restartFrom(1, w.dirs[1])
					for door := range w.policy.Members().All() {
						there := &acmeclient.Order{URL: urlAt(door, o.URL)}
						if w.ok(w.at(door, a).Poll(w.ctx, there)); there.Status != want {
							w.t.Errorf("at operator %d it is %s, want %s", door, there.Status, want)
						}
					}
				}
			})
		})
	}
}

func TestDoorKeepsItsStampAcrossARestartAndAClose(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		o := w.readyWithFourPassersUp(a)
		w.unsealed(a.Finalize(w.ctx, o, newKey()))
		w.nextBatch()
		w.restartFrom(1, w.dirs[1])
		w.start(6)
		if w.ok(a.Poll(w.ctx, o)); o.Status != statusValid {
			t.Errorf("it is %s", o.Status)
		}
	})
}

func TestEndorserTakesOneDoorAndOneStamp(t *testing.T) {
	t.Run("from the log", func(t *testing.T) { takesOneDoorAndOneStamp(t, true) })
	t.Run("from its own store", func(t *testing.T) { takesOneDoorAndOneStamp(t, false) })
}

func takesOneDoorAndOneStamp(t *testing.T, shrinks bool) {
	inInstantWorld(t, func(w *world) {
		r := w.requests[w.finalized(w.owner(), "a.test").Request]
		if !shrinks {
			w.restartFrom(2, w.dirs[2])
		}
		w.nextBatch()
		w.restartFrom(2, w.dirs[2])
		time.Sleep(time.Minute)
		for _, c := range []struct {
			door  int
			stamp uint64
			want  string
		}{{3, r.Batch, "another operator"}, {1, r.Batch + 1, "another batch"}, {1, r.Batch, ""}} {
			v, _ := w.endorse(2, seal.Ref{Door: c.door, Batch: r.Batch + 1}, seal.Item{Request: r, Stamp: c.stamp})
			if v.Yes() != (c.want == "") || !strings.Contains(v.Detail, c.want) {
				t.Errorf("to %+v it says %+v", c, v)
			}
		}
	})
}

func TestNoYesLeavesBeforeItsEvidenceAndItsOrderAreOnDisk(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		_, r := w.finalizedWithout(w.owner(), 4, 5)
		w.evidenceTime.Store(int64(time.Minute))
		if began := time.Now(); !w.verdictOf(4, r).Yes() || time.Since(began) < time.Minute {
			t.Error("it did not wait for its evidence")
		}
		w.evidenceTime.Store(0)
		w.full.Store(true)
		time.AfterFunc(time.Minute, func() { w.full.Store(false) })
		if w.verdictOf(5, r).Yes() && w.full.Load() {
			t.Error("it said yes with a full disk")
		}
	})
}

// Such a request was held before an upgrade, and is packed however long that took.
func TestOrderThatTheLogHasAsPendingOutlivesItsLifetime(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.locked(func() { w.statuses[o.Request] = &api.Status{State: api.Pending} })
		for range w.policy.Lifetime + 1 {
			w.nextBatch()
		}
		if w.ok(a.Poll(w.ctx, o)); o.Status != statusProcessing {
			t.Errorf("it is %s", o.Status)
		}
	})
}

func TestCertificateOfTheOpenBatchCanBeRenewedAndRevoked(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		der := must(a.Collect(w.ctx, w.finalized(a, "a.test")))[0]
		must(a.Send(w.ctx, http.MethodGet, a.Directory.RenewalInfo+"/"+certificateID(der), nil))
		replace := func(name string) error {
			return errorOf(a.Post(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": []identifier{{"dns", name}}, "replaces": certificateID(der)}, nil))
		}
		w.refused(replace("b.test"), 400, typeMalformed, "none of this order's names")
		w.ok(replace("a.test"))
		must(a.Post(w.ctx, a.Directory.RevokeCert, map[string]any{"certificate": base64.RawURLEncoding.EncodeToString(der)}, nil))
	})
}

func TestAnEndorsementDoesNotWaitForADiskThatFailsUnderIt(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		_, r := w.finalizedWithout(w.owner(), 5)
		time.Sleep(time.Second)
		w.full.Store(true)
		time.AfterFunc(time.Minute, func() { w.full.Store(false) })
		desk := w.operator(5).Desk
		desk.Grant(seal.Ref{Door: 1, Batch: r.Batch}, seal.Item{Request: r, Stamp: r.Batch}, verdict.Order{})
		if err := desk.Sync(); !errors.Is(err, verdict.ErrUnwritten) {
			t.Errorf("its sync gives %v", err)
		}
	})
}

func TestAnEndorserKeepsTheRequestAcrossARestartAndDoesNotSubmitIt(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		o := w.finalized(w.owner(), "a.test")
		time.Sleep(time.Minute)
		orders, r := w.operator(2).Orders, w.requests[o.Request]
		if orders.Request(idOf(o)) != nil || !orders.Keep(1, seal.Item{Request: r, ID: o.Request, Stamp: r.Batch}) {
			t.Fatal("a yes has put the request with the orders, or they cannot keep it")
		}
		time.Sleep(time.Second)
		w.restartFrom(2, w.dirs[2])
		orders = w.operator(2).Orders
		want := seal.KeptOrder{ID: o.Request, Order: idOf(o), Door: 1, Stamp: r.Batch, Size: r.Size()}
		if !slices.Equal(orders.KeptOrders(), []seal.KeptOrder{want}) || !slices.Equal(orders.Request(want.Order).Proof, r.Proof) || w.operator(2).server.Status(o.Request) != nil {
			t.Fatalf("it keeps %+v", orders.KeptOrders())
		}
		orders.Release(want.Order)
		time.Sleep(time.Second)
		if w.restartFrom(2, w.dirs[2]); len(w.operator(2).Orders.KeptOrders())+len(w.operator(1).Orders.KeptOrders()) > 0 {
			t.Error("the request is still kept")
		}
	})
}
