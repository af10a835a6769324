package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// issued returns a certificate, and a wish to revoke it.
func (w *world) issued(t *testing.T) (*mtc.Certificate, client.Revocation) {
	r := w.acknowledged(t)
	w.RunBatch(t.Context(), everyone)
	wish := client.Revocation{Certificate: w.certificateOf(t, r), Signer: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	cert, err := mtc.ParseCertificate(wish.Certificate)
	if err != nil {
		t.Fatal(err)
	}
	return cert, wish
}

func TestARevocationTakesNoOperatorsWord(t *testing.T) {
	simulate(t, "for its entries", func(t *testing.T, w *world) {
		cert, wish := w.issued(t)
		honest := w.net.Handlers[3]
		w.set(answering(http.StatusOK, `{"indexes": [1]}`), 1, 2)
		w.set(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
			time.Sleep(time.Second)
			honest.ServeHTTP(out, in)
		}), 3, 4, 5, 6, 7)
		r, err := w.client.NewRevocation(t.Context(), wish)
		if err != nil || !slices.Equal(slices.Collect(r.Revocation.List.Ranges()), []revocation.Range{revocation.One(cert.Index)}) {
			t.Errorf("got %+v, %v", r, err)
		}
	})
	simulate(t, "that it is done", func(t *testing.T, w *world) {
		cert, wish := w.issued(t)
		r, err := w.client.NewRevocation(t.Context(), wish)
		if err != nil {
			t.Fatal(err)
		}
		if err := w.Submit(t.Context(), []*request.Request{r}); err != nil {
			t.Fatal(err)
		}
		var batch uint64
		w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
			*s = api.Status{State: api.Revoked, Batch: &batch}
			return nil
		}}), 1, 2, 3, 4, 5, 6, 7)
		for _, listed := range []uint64{cert.Index + 1, cert.Index} {
			w.TakeBack(revocation.New([]revocation.Range{revocation.One(listed)}, nil))
			w.RunBatch(t.Context(), everyone)
			batch++
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			outcome := w.client.Wait(ctx, r)[0]
			if cancel(); (outcome.Err == nil) != (listed == cert.Index) {
				t.Errorf("with %d listed, the revocation of %d comes to %+v", listed, cert.Index, outcome)
			}
		}
	})
}

func TestWaitEndsIfTheCertificateIsRevoked(t *testing.T) {
	simulate(t, "before it is collected", func(t *testing.T, w *world) {
		r := w.acknowledged(t)
		w.RunBatch(t.Context(), everyone)
		w.TakeBack(revocation.New([]revocation.Range{revocation.One(w.Store.Latest().Head().Start)}, nil))
		w.RunBatch(t.Context(), everyone)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if outcome := w.client.Wait(ctx, r)[0]; !errors.Is(outcome.Err, verify.ErrRevoked) {
			t.Errorf("got %+v", outcome)
		}
	})
}

func TestACertificateIsNoProofOfARevocation(t *testing.T) {
	simulate(t, "renewed meanwhile", func(t *testing.T, w *world) {
		_, wish := w.issued(t)
		r, err := w.client.NewRevocation(t.Context(), wish)
		if err != nil {
			t.Fatal(err)
		}
		renewal := w.Requests("a.test")[0]
		renewal.Key = r.Key
		refused := w.Submit(t.Context(), []*request.Request{renewal})
		w.RunBatch(t.Context(), everyone)
		if err := w.Submit(t.Context(), []*request.Request{r}); err != nil || refused != nil {
			t.Fatal(err, refused)
		}
		renewed := w.certificateOf(t, renewal)
		w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
			*s = api.Status{State: api.Included, Certificate: renewed}
			return nil
		}}), 7)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		defer cancel()
		if outcome := w.client.Wait(ctx, r)[0]; !errors.Is(outcome.Err, context.DeadlineExceeded) {
			t.Errorf("with nothing revoked, the wait comes to %+v", outcome)
		}
	})
}

// Honest operators of two releases may word a rejection differently, and then the
// commonest account of it is the liars'.
func TestARejectionIsNoProofOfAnEarlierRevocation(t *testing.T) {
	for _, listed := range []bool{false, true} {
		simulate(t, fmt.Sprint("listed=", listed), func(t *testing.T, w *world) {
			cert, wish := w.issued(t)
			for operator := 1; operator <= 7; operator++ {
				w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
					*s = api.Status{ID: s.ID, State: api.Rejected, Detail: fmt.Sprint(operator % 6)}
					for number := 1; number <= 7; number++ {
						s.Verdicts = append(s.Verdicts, api.NewVerdict(number, request.Refusal(request.AlreadyRevoked, 0, ""), nil))
					}
					return nil
				}}), operator)
			}
			if listed {
				w.TakeBack(revocation.New([]revocation.Range{revocation.One(cert.Index)}, nil))
				w.RunBatch(t.Context(), everyone)
			}
			if _, err := w.client.Revoke(t.Context(), wish); err == nil || errors.Is(err, client.ErrAlreadyRevoked) != listed {
				t.Errorf("got %v", err)
			}
		})
	}
}

// A slowLink passes an answer on at 8 KiB a second.
type slowLink struct{ http.RoundTripper }

type slowBody struct {
	io.ReadCloser
	ctx context.Context
}

func (l slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := l.RoundTripper.RoundTrip(r)
	if err == nil {
		resp.Body = slowBody{resp.Body, r.Context()}
	}
	return resp, err
}

func (b slowBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), 8<<10)])
	if !pace.For(b.ctx, time.Duration(n)*time.Second/(8<<10)) {
		return 0, b.ctx.Err()
	}
	return n, err
}

func TestLargeListsDoNotKeepAnOwnerFromItsCertificate(t *testing.T) {
	simulate(t, "on a slow link", func(t *testing.T, w *world) {
		keys := make([]mtc.Hash, 10_000) // forty seconds' worth
		for i := range keys {
			keys[i] = sha256.Sum256(fmt.Append(nil, i))
		}
		w.TakeBack(revocation.New(nil, keys))
		w.RunBatch(t.Context(), everyone)
		r := w.acknowledged(t)
		w.RunBatch(t.Context(), everyone)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		slow := client.New(w.Policy, client.Options{HTTP: &http.Client{Transport: slowLink{w.net}}})
		if outcome := slow.Wait(ctx, r)[0]; outcome.Err != nil {
			t.Error(outcome.Err)
		}
	})
}

// A trickle is a network on which operators 1 and 2 send a list a byte at a time, for ever.
type trickle struct{ *world }

type drip struct{ ctx context.Context }

func (w trickle) RoundTrip(r *http.Request) (*http.Response, error) {
	switch lies := slices.ContainsFunc(w.Policy.Operators[:2], func(o policy.Operator) bool { return strings.HasPrefix(r.URL.String(), o.URL+"/") }); {
	case lies && r.URL.Path == api.PathUpdate:
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
	case lies && r.URL.Path == api.PathView: // without its lists
		bare, _ := window.ParseSigned(w.Policy, w.Store.Latest().Marshal())
		return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(window.View{bare}.Marshal()))}, nil
	case lies && strings.HasSuffix(r.URL.Path, "/revocations"):
		return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(drip{r.Context()})}, nil
	}
	return w.net.RoundTrip(r)
}

func (d drip) Read(p []byte) (int, error) {
	if !pace.For(d.ctx, time.Second) {
		return 0, d.ctx.Err()
	}
	return copy(p, "x"), nil
}

func TestALiarCannotKeepAnOwnerWaitingForAList(t *testing.T) {
	simulate(t, "by sending it slowly", func(t *testing.T, w *world) {
		w.TakeBack(revocation.New(nil, []mtc.Hash{{1}}))
		w.RunBatch(t.Context(), everyone)
		r := w.acknowledged(t)
		w.RunBatch(t.Context(), everyone)
		for range 50 { // Each starts at any operator.
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			outcome := client.New(w.Policy, client.Options{HTTP: &http.Client{Transport: trickle{w}}}).Wait(ctx, r)[0]
			if cancel(); outcome.Err != nil {
				t.Fatal(outcome.Err)
			}
		}
	})
}

func TestARevocationOutlastsAnOutage(t *testing.T) {
	for _, by := range []string{"an owner", "the operators"} {
		simulate(t, "of ten periods, by "+by, func(t *testing.T, w *world) {
			cert, wish := w.issued(t)
			w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
				if w.sinceClose(10) < 0 {
					return &api.RetryError{After: 10 * time.Minute}
				}
				s.State, s.Batch = api.Revoked, new(uint64(11))
				return nil
			}}), 1, 2, 3, 4, 5, 6, 7)
			ctx, cancel := context.WithCancel(t.Context())
			wish.Acknowledged = func(client.Ack) { cancel() }
			var err error
			if by == "an owner" {
				_, err = w.client.Revoke(ctx, wish)
			} else {
				_, err = w.client.Enact(ctx, w.decision(t, cert.Index), wish.Acknowledged)
			}
			if ctx.Err() == nil {
				t.Errorf("it gave up: %v", err)
			}
		})
	}
}

func (w *world) decision(t *testing.T, index uint64) *request.Decision {
	d := &request.Decision{List: revocation.New([]revocation.Range{revocation.One(index)}, nil)}
	for operator := range w.Policy.Members().All() {
		_, key := policytest.Keys(operator, 0).Signers()
		if err := d.Approve(w.Policy, operator, key); err != nil {
			t.Fatal(err)
		}
	}
	return d
}

func TestARevocationIsAcknowledgedByThree(t *testing.T) {
	granting := func(w *world, batch uint64) http.Handler {
		return w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
			s.State, s.Batch = api.Revoked, &batch
			return nil
		}})
	}
	simulate(t, "at once, and ends at the close", func(t *testing.T, w *world) {
		cert, wish := w.issued(t)
		w.set(granting(w, 1), 1, 2, 3, 4, 5)
		w.set(http.HandlerFunc(silence), 6, 7)
		b, start, acknowledged := new(board), time.Now(), time.Time{}
		wish.Solver, wish.Operator, wish.Acknowledged = b, 1, func(client.Ack) { acknowledged = time.Now() }
		time.AfterFunc(time.Minute, func() {
			if b.up.Load() != 0 {
				t.Error("the responses are still up")
			}
			w.TakeBack(revocation.New([]revocation.Range{revocation.One(cert.Index)}, nil))
			w.RunBatch(t.Context(), 0)
		})
		if batch, err := w.client.Revoke(t.Context(), wish); batch != 1 || err != nil || !acknowledged.Equal(start) || w.sinceClose(1) > time.Minute || len(w.exchanges) > 80 {
			t.Errorf("batch %d, %v; acknowledged after %v, and done %v after the close, in %d calls", batch, err, acknowledged.Sub(start), w.sinceClose(1), len(w.exchanges))
		}
	})
	simulate(t, "that name one batch", func(t *testing.T, w *world) {
		_, wish := w.issued(t)
		w.set(granting(w, 1), 1, 2)
		w.set(granting(w, 2), 3)
		wish.Operator, wish.Acknowledged = 1, func(client.Ack) { t.Error("two operators have acknowledged it") }
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := w.client.Revoke(ctx, wish); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}
