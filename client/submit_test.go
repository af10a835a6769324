package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

func (w *world) wantReceipts(t *testing.T, reqs []*request.Request, acks []client.Ack) {
	t.Helper()
	for i, ack := range acks {
		if ack.Err != nil {
			t.Fatalf("request %d: %v", i, ack.Err)
		}
		if i%100 != 0 { // The rest share its slice.
			continue
		}
		if err := ack.Inclusion.Verify(w.Policy, reqs[i]); err != nil || ack.Receipt.Index != ack.Inclusion.Entry.Index || ack.Certificate == nil {
			t.Fatalf("request %d: %v", i, err)
		}
	}
}

func badDoors(w *world) map[string]http.Handler {
	lie := func(change func(*api.Inclusion)) http.Handler {
		return w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) (err error) {
			in := *s.Inclusion
			in.Slice, err = window.ParseSignedSlice(w.Policy, in.Slice.Marshal())
			change(&in)
			s.Inclusion, s.Certificate = &in, nil
			return err
		}})
	}
	return map[string]http.Handler{
		"dead":               nil,
		"silent":             http.HandlerFunc(silence),
		"garbage":            answering(200, "<html>"),
		"no results":         answering(200, `{"results":[]}`),
		"empty result":       answering(200, `{"results":[{}]}`),
		"no such slice":      answering(200, `{"results":[{"status":{"state":"included","inclusion":{"same_as":3}}}]}`),
		"false rejection":    answering(200, `{"results":[{"status":{"state":"rejected"}}]}`),
		"false revocation":   answering(200, `{"results":[{"status":{"state":"revoked","batch":0}}]}`),
		"only its word":      answering(200, `{"results":[{"status":{"state":"included","batch":0}}]}`),
		"always pending":     answering(200, `{"results":[{"status":{"state":"pending","retry_after":1e300}}]}`),
		"always a line":      lined(nil, time.Now().Add(w.Policy.Period)),
		"false refusal":      answering(200, `{"results":[{"problem":{"type":"caa"}}]}`),
		"false expiry":       answering(200, `{"results":[{"problem":{"type":"expired"}}]}`),
		"busy for a year":    answering(503, `{"type":"tryLater","retry_after":3e7}`),
		"four signatures":    lie(func(in *api.Inclusion) { in.Slice.Signatures = in.Slice.Signatures[:4] }),
		"repeated signature": lie(func(in *api.Inclusion) { in.Slice.Signatures = slices.Repeat(in.Slice.Signatures[:1], 5) }),
		"forged signature":   lie(func(in *api.Inclusion) { in.Slice.Signatures[2].Subtree[0] ^= 1 }),
		"other head":         lie(func(in *api.Inclusion) { in.Slice.Number++ }),
		"other entry":        lie(func(in *api.Inclusion) { in.Entry.Index-- }),
		"other validators":   lie(func(in *api.Inclusion) { in.Entry.Validators = issuertest.Set(1, 2, 3, 4, 5) }),
	}
}

func TestSubmitPassesBadDoors(t *testing.T) {
	instantly(t, "two", func(t *testing.T, w *world) {
		for name, door := range badDoors(w) {
			w.set(door, 1, 2)
			for range 20 { // the second choice is random
				c := client.New(w.Policy, client.Options{HTTP: &http.Client{Transport: w.net}})
				reqs, start := w.Requests("a.test"), time.Now()
				acks := c.Submit(t.Context(), 1, reqs...)
				w.wantReceipts(t, reqs, acks)
				limit := map[string]time.Duration{"silent": 3, "only its word": 10, "always pending": 10, "always a line": 20}[name] * time.Second
				if took := time.Since(start); acks[0].Operator <= 2 || took > limit {
					t.Fatalf("%s: receipt from operator %d after %v", name, acks[0].Operator, took)
				}
			}
		}
	})
}

func TestSubmit(t *testing.T) {
	instantly(t, "only the first call pays for a silent operator", func(t *testing.T, w *world) {
		w.set(http.HandlerFunc(silence), 1)
		w.client.Submit(t.Context(), 1, w.Requests("a.test")...)
		reqs, start := w.Requests("b.test"), time.Now()
		w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 1, reqs...))
		if took := time.Since(start); took != 0 {
			t.Errorf("the second call waited %v", took)
		}
	})
	instantly(t, "a slow operator's receipt still counts", func(t *testing.T, w *world) {
		honest := w.net.Handlers[1]
		w.set(nil, 2, 3, 4, 5, 6, 7)
		w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			time.Sleep(10 * time.Second)
			honest.ServeHTTP(rw, r)
		}), 1)
		reqs := w.Requests("a.test")
		w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 1, reqs...))
	})
	instantly(t, "many requests, one of them bad", func(t *testing.T, w *world) {
		reqs := w.Requests(append(names(2*api.MaxBulk), "a.internal")...)
		acks := w.client.Submit(t.Context(), 0, reqs...)
		w.wantReceipts(t, reqs, acks[:len(acks)-1])
		refused, ok := errors.AsType[*client.RefusedError](acks[len(acks)-1].Err)
		if !ok || len(refused.Problems) != 3 || !strings.Contains(refused.Error(), "rejectedIdentifier: a.internal") {
			t.Errorf("got %v, want refusals from three operators", acks[len(acks)-1].Err)
		}
	})
	instantly(t, "Retry-After is honoured", func(t *testing.T, w *world) {
		w.set(answering(503, `{"type":"tryLater","detail":"full","retry_after":30}`), 1, 2, 3, 4, 5, 6, 7)
		ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
		defer cancel()
		err := w.client.Submit(ctx, 0, w.Requests("a.test")...)[0].Err
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "full") || len(w.exchanges) != 3*7 {
			t.Errorf("got %v after %d calls, want the deadline and the reason after 21", err, len(w.exchanges))
		}
	})
	instantly(t, "a request that nobody takes expires", func(t *testing.T, w *world) {
		w.set(answering(503, `{"type":"tryLater","retry_after":300}`), 1, 2, 3, 4, 5, 6, 7)
		err := w.client.Submit(t.Context(), 0, w.Requests("a.test")...)[0].Err
		if !errors.Is(err, api.ErrExpired) || w.sinceClose(w.Policy.Lifetime-2) < 0 {
			t.Errorf("got %v at %v", err, time.Now())
		}
	})
}

func TestARejectionTakesThreeDoors(t *testing.T) {
	rejection := func(t *testing.T, w *world) string {
		t.Helper()
		w.AtOnce = passedBy(issuertest.Set(1, 2, 3, 4))
		start := time.Now()
		err := w.client.Submit(t.Context(), 1, w.Requests("a.test")...)[0].Err
		if !errors.As(err, new(*client.RejectedError)) || time.Since(start) > 0 || strings.Count(err.Error(), "saw another value") != 3 {
			t.Fatalf("got %v after %v", err, time.Since(start))
		}
		return err.Error()
	}
	instantly(t, "and no more", func(t *testing.T, w *world) {
		if rejection(t, w); len(w.exchanges) != 3 {
			t.Errorf("%d calls", len(w.exchanges))
		}
	})
	instantly(t, "that have heard different operators", func(t *testing.T, w *world) {
		for door := range everyone.All() {
			w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
				s.Verdicts, s.Detail = s.Verdicts[door%4:], fmt.Sprint("door ", door)
				return nil
			}}), door)
		}
		if rejection(t, w); len(w.exchanges) != 3 {
			t.Errorf("%d calls", len(w.exchanges))
		}
	})
	for range 20 {
		instantly(t, "or more, if two hide the reasons", func(t *testing.T, w *world) {
			w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
				s.Detail = "pay us"
				for i := range s.Verdicts[2:] {
					s.Verdicts[2+i] = api.Verdict{Operator: 3 + i, Problem: "caa", Detail: "pay us"}
				}
				return nil
			}}), 1, 2)
			if said := rejection(t, w); strings.Contains(said, "pay us") {
				t.Error(said)
			}
		})
	}
	instantly(t, "and does not wait for a slow site of its call", func(t *testing.T, w *world) {
		w.AtOnce = nil
		reqs, start := w.Requests("bad.test", "slow.test"), time.Now()
		w.Judge(0, "", reqs[0])
		time.AfterFunc(3*time.Second, func() { w.Judge(everyone, "", reqs[1]) })
		w.client.SubmitEach(t.Context(), 1, reqs, func(i int, ack client.Ack) {
			if took := time.Since(start); took != time.Duration(i)*3*time.Second || (ack.Err == nil) != (i == 1) {
				t.Errorf("request %d: %v after %v", i, ack.Err, took)
			}
		})
		for _, x := range w.exchanges {
			if x.Operator != 1 && slices.Contains(x.IDs, reqs[1].ID(w.Policy)) {
				t.Errorf("the slow site went to operator %d too", x.Operator)
			}
		}
	})
}

func TestAnAcknowledgementNeedsNoInstantPolicy(t *testing.T) {
	simulate(t, "but the certificate waits for the close", func(t *testing.T, w *world) {
		w.AtOnce = passedBy(everyone)
		r, start := w.Requests("a.test")[0], time.Now()
		ack := w.client.Submit(t.Context(), 0, r)[0]
		if ack.Err != nil || ack.Inclusion.Verify(w.Policy, r) != nil || ack.Certificate != nil || time.Since(start) > 0 {
			t.Fatalf("got %+v after %v", ack, time.Since(start))
		}
		if _, err := ack.Inclusion.Standalone(w.Policy, r); !errors.Is(err, window.ErrNotInstant) {
			t.Errorf("making the certificate: %v", err)
		}
		go w.RunBatch(t.Context(), everyone)
		w.wantCertificate(t, r, w.client.Wait(t.Context(), r)[0])
		if len(w.exchanges) > 7 {
			t.Errorf("%d calls in the hour", len(w.exchanges))
		}
		if slices.ContainsFunc(w.exchanges[1:], func(x client.Exchange) bool { return x.Submission }) {
			t.Error("it was sent again while it waited for the close")
		}
	})
}

func TestACertificateIsNotMadeBeforeTheDoorSaysSo(t *testing.T) {
	instantly(t, "though its slice has the signatures", func(t *testing.T, w *world) {
		w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error { s.Certificate = nil; return nil }}), 1)
		if ack := w.client.Submit(t.Context(), 1, w.Requests("a.test")...)[0]; ack.Receipt == nil || ack.Certificate != nil {
			t.Errorf("got %v, and %d bytes of certificate", ack.Err, len(ack.Certificate))
		}
	})
}

func TestAnOlderEntryAcknowledgesNoRenewal(t *testing.T) {
	instantly(t, "for the same key and names", func(t *testing.T, w *world) {
		r := w.Requests("a.test")[0]
		in, renewal := w.client.Submit(t.Context(), 1, r)[0].Inclusion, *r
		if renewal.Batch++; in.Verify(w.Policy, &renewal) == nil {
			t.Error("it verifies")
		}
	})
}
