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

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

func TestOwnersComeBackAtASteadyPace(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const owners = 10_000
		s := w.operator(1).server
		untilClose, perMinute := time.Until(w.policy.Close(s.published())), make(map[time.Duration]int)
		// The server has seen none of their finalize calls, as after a restart.
		var id mtc.Hash
		untilNews := func() time.Duration { return s.untilTurn(s.room.turn(s.published(), id)) }
		for n := range uint64(owners) {
			binary.BigEndian.PutUint64(id[:], n)
			perMinute[(untilNews()-untilClose)/time.Minute]++
		}
		for minute, count := range perMinute {
			if minute < 1 || minute > 8 || count > s.Rate/4*60*12/10 {
				t.Errorf("%d owners come in minute %d after the close", count, minute)
			}
		}
		if w.nextBatch(); untilNews() > w.policy.Period+2*time.Minute+time.Second {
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

// No byte of an answer leaves before the whole of it, so a balancer can move any call whose worker is lost.
func TestPollThatWaitsForTheCloseIsParkedOrAnsweredAtOnce(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o, closes := w.finalized(a, "a.test"), w.policy.Close(w.operator(1).server.published())
		for room, held := range map[serve.Room]time.Duration{serve.Ample: holdPoll, serve.Fair: 0} {
			w.room.Store(&room)
			start := time.Now()
			if w.ok(a.Poll(w.ctx, o)); time.Since(start) != held || o.Status != statusProcessing || o.RetryAfter < time.Until(closes) {
				t.Errorf("with room %d it hears %q after %v, and is asked back in %v", room, o.Status, time.Since(start), o.RetryAfter)
			}
		}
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

// BenchmarkWaitingPoll is the handler's part of one poll of an order that waits for its batch.
func BenchmarkWaitingPoll(b *testing.B) {
	w := newWorld(b, policy.Policy{}, Config{LongPolls: 1}, func() {})
	defer func() {
		for n := range w.operators {
			w.stop(n)
		}
	}()
	a, s := w.owner(), w.operator(1).server
	o := w.finalized(a, "a.test", "www.a.test")
	s.pollSlots.TryAcquire(1)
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
