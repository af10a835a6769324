package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/request"
)

func (w *world) wantReceipts(t *testing.T, reqs []*request.Request, acks []client.Ack) {
	t.Helper()
	verifier := request.NewReceiptVerifier(w.Policy)
	for i, ack := range acks {
		if ack.Err != nil {
			t.Fatalf("request %d: %v", i, ack.Err)
		}
		if err := verifier.Verify(ack.Receipt, reqs[i].ID(w.Policy)); err != nil {
			t.Fatalf("request %d: %v", i, err)
		}
	}
}

func badDoors(w *world) map[string]http.Handler {
	lie := func(change func(*request.HeldReceipt)) http.Handler {
		return w.Serve(liar{Issuer: w.Issuer, receipt: change})
	}
	return map[string]http.Handler{
		"dead":            nil,
		"silent":          http.HandlerFunc(silence),
		"garbage":         answering(200, "<html>"),
		"no results":      answering(200, `{"results":[]}`),
		"empty result":    answering(200, `{"results":[{}]}`),
		"no such parcel":  answering(200, `{"results":[{"place":{"parcel":3}}]}`),
		"false refusal":   answering(200, `{"results":[{"problem":{"type":"caa"}}]}`),
		"false expiry":    answering(200, `{"results":[{"problem":{"type":"expired"}}]}`),
		"busy for a year": answering(503, `{"type":"tryLater","retry_after":3e7}`),
		"four holds":      lie(func(r *request.HeldReceipt) { r.Holds = r.Holds[:4] }),
		"repeated hold":   lie(func(r *request.HeldReceipt) { r.Holds[4] = r.Holds[0] }),
		"forged hold":     lie(func(r *request.HeldReceipt) { r.Holds[2].Signature[0] ^= 1 }),
		"other parcel":    lie(func(r *request.HeldReceipt) { r.Digest[0] ^= 1 }),
	}
}

func TestSubmitPassesBadDoors(t *testing.T) {
	simulate(t, "two", func(t *testing.T, w *world) {
		for name, door := range badDoors(w) {
			w.set(door, 1, 2)
			for range 20 { // the second choice is random
				c := client.New(w.Policy, client.Options{HTTP: &http.Client{Transport: w.net}})
				reqs, start := w.Requests("a.test"), time.Now()
				acks := c.Submit(t.Context(), 1, reqs...)
				w.wantReceipts(t, reqs, acks)
				limit := time.Duration(0)
				if name == "silent" {
					limit = 3 * time.Second
				}
				if took := time.Since(start); acks[0].Operator <= 2 || took > limit {
					t.Fatalf("%s: receipt from operator %d after %v", name, acks[0].Operator, took)
				}
			}
		}
	})
}

func TestSubmit(t *testing.T) {
	simulate(t, "only the first call pays for a silent operator", func(t *testing.T, w *world) {
		w.set(http.HandlerFunc(silence), 1)
		w.client.Submit(t.Context(), 1, w.Requests("a.test")...)
		reqs, start := w.Requests("b.test"), time.Now()
		w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 1, reqs...))
		if took := time.Since(start); took != 0 {
			t.Errorf("the second call waited %v", took)
		}
	})
	simulate(t, "a slow operator's receipt still counts", func(t *testing.T, w *world) {
		honest := w.net.Handlers[1]
		w.set(nil, 2, 3, 4, 5, 6, 7)
		w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			time.Sleep(10 * time.Second)
			honest.ServeHTTP(rw, r)
		}), 1)
		reqs := w.Requests("a.test")
		w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 1, reqs...))
	})
	simulate(t, "many requests, one of them bad", func(t *testing.T, w *world) {
		reqs := w.Requests(append(names(2*api.MaxBulk), "a.internal")...)
		acks := w.client.Submit(t.Context(), 0, reqs...)
		w.wantReceipts(t, reqs, acks[:len(acks)-1])
		refused, ok := errors.AsType[*client.RefusedError](acks[len(acks)-1].Err)
		if !ok || len(refused.Problems) != 3 || !strings.Contains(refused.Error(), "rejectedIdentifier: a.internal") {
			t.Errorf("got %v, want refusals from three operators", acks[len(acks)-1].Err)
		}
	})
	simulate(t, "Retry-After is honoured", func(t *testing.T, w *world) {
		w.set(answering(503, `{"type":"tryLater","detail":"full","retry_after":30}`), 1, 2, 3, 4, 5, 6, 7)
		ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
		defer cancel()
		err := w.client.Submit(ctx, 0, w.Requests("a.test")...)[0].Err
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "full") || len(w.exchanges) != 3*7 {
			t.Errorf("got %v after %d calls, want the deadline and the reason after 21", err, len(w.exchanges))
		}
	})
	simulate(t, "a request that nobody takes expires", func(t *testing.T, w *world) {
		w.set(answering(503, `{"type":"tryLater","retry_after":300}`), 1, 2, 3, 4, 5, 6, 7)
		err := w.client.Submit(t.Context(), 0, w.Requests("a.test")...)[0].Err
		if !errors.Is(err, api.ErrExpired) || w.sinceClose(w.Policy.Lifetime-2) < 0 {
			t.Errorf("got %v at %v", err, time.Now())
		}
	})
}
