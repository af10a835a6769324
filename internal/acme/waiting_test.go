package acme

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
)

func TestOwnersComeBackAtASteadyPace(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const owners = 10_000
		s := w.operator(1).server
		untilClose, perMinute := time.Until(w.policy.Close(s.published())), make(map[time.Duration]int)
		// The server has seen none of their finalize calls, as after a restart.
		o := order.Order{KeyHash: mtc.Hash{1}, Due: s.published()}
		for n := range uint64(owners) {
			binary.BigEndian.PutUint64(o.ID[:], n)
			perMinute[(s.untilNews(&o)-untilClose)/time.Minute]++
		}
		for minute, count := range perMinute {
			if minute < 1 || minute > 8 || count > s.Rate/4*60*12/10 {
				t.Errorf("%d owners come in minute %d after the close", count, minute)
			}
		}
		if w.nextBatch(); s.untilNews(&o) > w.policy.Period+2*time.Minute+time.Second {
			t.Error("the first owner of the next batch waits behind those of the last")
		}
	})
}

func TestHeldPollsLeaveInTurnAfterPublication(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, s := w.owner(), w.operator(1).server
		o := w.finalized(a, "a.test")
		closes := w.policy.Close(s.published())
		time.Sleep(time.Until(closes) - time.Second)

		var calls sync.WaitGroup
		after := make([]time.Duration, 3*groupSize)
		for i := range after {
			calls.Go(func() {
				own := &acmeclient.Order{URL: o.URL}
				if err := a.Poll(w.ctx, own); err != nil || own.Status != statusValid {
					t.Errorf("the order is %s: %v", own.Status, err)
				}
				after[i] = time.Since(closes)
			})
		}
		synctest.Wait()
		w.nextBatch()
		calls.Wait()
		slices.Sort(after)
		first, gap := s.headStart(), groupSize*time.Second/time.Duration(s.Rate)
		if got := slices.Compact(after); !slices.Equal(got, []time.Duration{first, first + gap, first + 2*gap}) {
			t.Errorf("the polls were answered %v after publication", got)
		}
	})
}

func TestPollWithNoNewsIsPutOffAsItsClientAllows(t *testing.T) {
	const certbot, dehydrated, lego = "CertbotACMEClient/2.1.0 (certbot; Debian)", "dehydrated/0.7.0 curl/7.88.1", "lego-cli/4.9.1 xenolf-acme/4.9.1"
	inWorld(t, Config{}, func(w *world) {
		a, s := w.owner(), w.operator(1).server
		o, closes := w.finalized(a, "a.test"), w.policy.Close(s.published())
		w.room.Store(new(serve.Ample))
		expect := func(agent string, late, held time.Duration) *acmeclient.Response {
			t.Helper()
			start := time.Now()
			resp := must(a.Post(acmeclient.With(w.ctx, acmeclient.Manner{Agent: agent}), o.URL, nil, o))
			got := time.Duration(w.late.Load())
			if took := time.Since(start); got.Round(time.Second) != late || took-got != held || o.Status != statusProcessing {
				t.Errorf("%s hears %q after %v, of which %v late", agent, o.Status, took, got)
			}
			return resp
		}
		expect(certbot, longestLate, 0)
		expect(dehydrated, longestLate, 0)
		expect("another", 0, holdPoll)
		if expect(lego, 0, 0).Header.Get("Connection") != "close" {
			t.Error("lego keeps a file while it sleeps")
		}
		time.Sleep(time.Until(closes) - time.Minute)
		expect(lego, 0, 0)
		expect(certbot, time.Until(closes)+s.headStart(), 0)
		expect(certbot, 0, holdPoll) // The batch is overdue, and may come at any time.
		expect(lego, 0, holdPoll)

		w.publish()
		w.statuses[o.Request] = &api.Status{State: api.Included, Batch: &o.Receipt.Batch, MissingSigners: operators(7)}
		expect(certbot, 0, holdPoll)
		time.Sleep(lastSignatures)
		expect(certbot, longestLate, 0)
	})
}

func TestOwnerWhoIsToWaitForABatchKeepsNoConnection(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		ready := must(a.Post(w.ctx, o.URL, nil, nil))
		waiting := must(a.Post(w.ctx, o.Finalize, must(acmeclient.CSR(newKey(), "a.test")), nil))
		if ready.Header.Get("Connection") != "" || waiting.Header.Get("Connection") != "close" {
			t.Errorf("the headers were %v, and then %v", ready.Header, waiting.Header)
		}
	})
}

func TestCallsGiveWayToTheClose(t *testing.T) {
	inWorld(t, Config{HeldPolls: 1}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.operator(1).server.held.TryAcquire(1)
		for _, closing := range []time.Duration{time.Second, 0} {
			w.closing.Store(int64(closing))
			start := time.Now()
			if w.ok(a.Poll(w.ctx, o)); time.Since(start) != closing {
				t.Errorf("with %v of a close left, a poll took %v", closing, time.Since(start))
			}
		}
	})
}

// BenchmarkWaitingPoll is the handler's part of one poll of an order that waits for its batch.
func BenchmarkWaitingPoll(b *testing.B) {
	w := newWorld(b, Config{HeldPolls: 1}, func() {})
	defer func() {
		for n := range w.operators {
			w.stop(n)
		}
	}()
	a, s := w.owner(), w.operator(1).server
	o := w.finalized(a, "a.test", "www.a.test")
	s.held.TryAcquire(1)
	b.ReportAllocs()
	for b.Loop() {
		b.StopTimer()
		r, answer := httptest.NewRequest(http.MethodPost, o.URL, bytes.NewReader(must(a.Sign(w.ctx, o.URL, nil)))), httptest.NewRecorder()
		r.Header.Set("Content-Type", "application/jose+json")
		b.StartTimer()
		if s.ServeHTTP(answer, r); answer.Header().Get("Retry-After") == "" || answer.Code != http.StatusOK {
			b.Fatal(answer.Body)
		}
	}
}
