package client_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestRequestThatWasInterruptedWhileItWasChecked(t *testing.T) {
	resume := func(t *testing.T, w *world, sent bool) (replaced int) {
		order := w.order(t, "a.test", new(board), &replaced)
		if sent {
			w.Judge(everyone, "", order.Request)
		}
		w.runBatches(t, 3)
		w.set(withholding(w.Serve(w.Issuer)), 1, 2, 3, 4, 5, 6, 7)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := w.client.Obtain(ctx, order); sent && err != nil {
			t.Error(err)
		}
		return replaced
	}
	simulate(t, "is collected", func(t *testing.T, w *world) {
		if replaced := resume(t, w, true); replaced != 0 {
			t.Errorf("%d new requests", replaced)
		}
	})
	simulate(t, "but one that no operator has is replaced", func(t *testing.T, w *world) {
		if replaced := resume(t, w, false); replaced != 1 {
			t.Errorf("%d new requests", replaced)
		}
	})
}

func TestSitesThatAreBeingCheckedHoldUpNoOthers(t *testing.T) {
	simulate(t, "in a run of more calls than may overlap", func(t *testing.T, w *world) {
		result := `{"status":{"state":"pending","retry_after":300}}`
		checking := answering(http.StatusOK, `{"results":[`+strings.Repeat(result+",", api.MaxBulk-1)+result+`]}`)
		w.set(checking, 1, 2, 3, 4, 5, 6, 7)
		reqs := w.Requests(names(api.MaxBulk)...)
		for range 16 {
			reqs = append(reqs, reqs[:api.MaxBulk]...)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var unsent atomic.Int64
		w.client.SubmitEach(ctx, 1, reqs, func(_ int, ack client.Ack) {
			if !ack.Checked {
				unsent.Add(1)
			}
		})
		if unsent.Load() > 0 {
			t.Errorf("%d requests were never sent", unsent.Load())
		}
	})
}

func TestAReceiptThatTheLogDoesNotBearOut(t *testing.T) {
	instantly(t, "has its request sent again", func(t *testing.T, w *world) {
		var replaced int
		order := w.order(t, "a.test", new(board), &replaced)
		order.Receipt = new(request.Receipt)
		if der, err := w.client.Obtain(t.Context(), order); der == nil || replaced != 0 {
			t.Errorf("got %v after %d new requests", err, replaced)
		}
	})
}

func TestOneDoorsPendingHoldsUpNoResumedRequest(t *testing.T) {
	for late, most := range map[time.Duration]time.Duration{time.Minute: 5 * time.Minute, 6 * time.Minute: 10 * time.Second} {
		simulateWith(t, late.String()+" after its expiry", policy.Policy{Instant: true, Period: time.Hour}, func(t *testing.T, w *world) {
			var replaced int
			w.AtOnce = passedBy(everyone)
			order := w.order(t, "a.test", new(board), &replaced)
			order.Operator = 1
			old, honest := base64.StdEncoding.EncodeToString(order.Request.Append(nil)), w.Serve(w.Issuer)
			w.set(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(cmp.Or[io.Reader](r.Body, http.NoBody))
				if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte(old)) {
					refusing(api.TypeExpired).ServeHTTP(out, r)
				} else {
					honest.ServeHTTP(out, r)
				}
			}), 2, 3, 4, 5, 6, 7)
			w.set(answering(http.StatusOK, `{"results":[{"status":{"state":"pending","retry_after":1}}]}`), 1)
			w.runBatches(t, 2)
			time.Sleep(time.Until(w.Policy.Close(w.Policy.Lifetime - 2).Add(late)))
			began := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 11*time.Minute)
			defer cancel()
			if _, err := w.client.Obtain(ctx, order); err != nil || replaced != 1 || time.Since(began) > most {
				t.Errorf("got %v after %v and %d new requests", err, time.Since(began), replaced)
			}
		})
	}
}

func TestTwoLiarsGiveARequestNoEntry(t *testing.T) {
	instantly(t, "and take none away", func(t *testing.T, w *world) {
		r := w.Requests("a.test")[0]
		own := w.client.Submit(t.Context(), 0, r)[0].Receipt.Index
		w.set(w.Serve(liar{w.Issuer, func(s *api.Status) error {
			s.Entries = []api.Entry{{Index: own + 1}, {Index: own + 1}}
			return nil
		}}), 1, 2)
		w.set(http.HandlerFunc(silence), 3, 4)
		if got := w.client.Entries(t.Context(), r.ID(w.Policy)); len(got) != 1 || got[0] != own {
			t.Errorf("got %v, want %d", got, own)
		}
	})
}

func TestAClockThatIsTwoPeriodsSlowIsFoundOut(t *testing.T) {
	instantly(t, "though each request is only put off until it expires", func(t *testing.T, w *world) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*w.Policy.Period)
		defer cancel()
		w.runBatches(t, 3)
		var closing sync.WaitGroup
		t.Cleanup(closing.Wait)
		closing.Go(func() {
			for ctx.Err() == nil {
				w.RunBatch(ctx, everyone)
			}
		})
		w.client = client.New(w.Policy, client.Options{HTTP: &http.Client{Transport: w.net}, Now: func() time.Time { return time.Now().Add(-2 * w.Policy.Period) }})
		w.gate(func(r *request.Request) error {
			if r.Expired(w.Policy, w.Policy.OpenBatch(time.Now())) {
				return &api.RetryError{Reason: "too late for this batch", After: time.Second}
			}
			return nil
		}, 1, 2, 3, 4, 5, 6, 7)
		if _, err := w.client.Obtain(ctx, w.order(t, "a.test", new(board), new(int))); err != nil {
			t.Error(err)
		}
	})
}
