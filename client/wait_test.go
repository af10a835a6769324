package client_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

const everyone = issuertest.Everyone

func (w *world) wantCertificate(t *testing.T, r *request.Request, outcome client.Outcome) {
	t.Helper()
	if outcome.Err != nil {
		t.Fatal(outcome.Err)
	}
	verifier := verify.New(w.Policy)
	if err := verifier.Update(w.Store.View()); err != nil {
		t.Fatal(err)
	}
	if err := verifier.Verify(outcome.Certificate, r.Names[0], time.Now()); err != nil {
		t.Fatal(err)
	}
}

func (w *world) certificateOf(t *testing.T, r *request.Request) []byte {
	statuses, errs := w.Status(t.Context(), r.ID(w.Policy))
	if errs[0] != nil {
		t.Fatal(errs[0])
	}
	return statuses[0].Certificate
}

func TestWaitOutlastsTwoLiars(t *testing.T) {
	lies := map[string]func(*api.Status) error{
		"rejected": func(s *api.Status) error { *s = api.Status{State: api.Rejected}; return nil },
		"pending":  func(s *api.Status) error { *s = api.Status{State: api.Pending}; return nil },
		"unusable": func(s *api.Status) error { *s = api.Status{State: api.Included, LastChancePassed: true}; return nil },
		"garbage":  func(s *api.Status) error { s.Certificate = []byte("no"); return nil },
		"unknown":  func(*api.Status) error { return api.ErrUnknown },
		"expired":  func(*api.Status) error { return api.ErrExpired },
		"busy":     func(*api.Status) error { return &api.RetryError{After: 24 * time.Hour} },
		"silent":   nil,
	}
	// Each is told several times, since a short draw of the spread hides a delay.
	for _, name := range slices.Repeat(slices.Sorted(maps.Keys(lies)), 8) {
		lie := lies[name]
		simulate(t, name, func(t *testing.T, w *world) {
			w.set(w.Serve(liar{Issuer: w.Issuer, status: lie}), 1, 2)
			if lie == nil {
				w.set(http.HandlerFunc(silence), 1, 2)
			}
			r := w.acknowledged(t)
			go w.RunBatch(t.Context(), everyone)
			w.wantCertificate(t, r, w.client.Wait(t.Context(), r)[0])
			const spread, cost = 30 * time.Second, 15 * time.Second
			if late := w.sinceClose(0); late > spread+cost {
				t.Errorf("the certificate came %v after its publication", late)
			}
			time.Sleep(spread)
			start := time.Now()
			w.wantCertificate(t, r, w.client.Wait(t.Context(), r)[0])
			if took := time.Since(start); took > cost {
				t.Errorf("fetching it again took %v", took)
			}
		})
	}
}

// Here every operator lies, so the client cannot get lucky.
func TestWaitTakesNoWrongCertificate(t *testing.T) {
	simulate(t, "all", func(t *testing.T, w *world) {
		batch0 := w.Requests("a.test", "b.test")
		w.Judge(everyone, "", batch0...)
		w.RunBatch(t.Context(), everyone)
		r, otherName, otherKey := *batch0[0], *batch0[1], w.Requests("a.test")[0]
		r.Batch, otherName.Batch = 1, 1
		w.Judge(everyone, "", &r, &otherName, otherKey)
		w.RunBatch(t.Context(), everyone)
		changed := slices.Clone(w.certificateOf(t, &r))
		changed[len(changed)-10] ^= 1 // in the proof

		for reason, der := range map[string][]byte{
			"older than the request": w.certificateOf(t, batch0[0]),
			"other names":            w.certificateOf(t, &otherName),
			"another key":            w.certificateOf(t, otherKey),
			"not valid":              changed,
		} {
			w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error { s.Certificate = der; return nil }}), 1, 2, 3, 4, 5, 6, 7)
			ctx, cancel := context.WithTimeout(t.Context(), 4500*time.Millisecond)
			outcome := w.client.Wait(ctx, &r)[0]
			cancel()
			if outcome.Certificate != nil || !strings.Contains(outcome.Err.Error(), reason) {
				t.Errorf("got %v, want no certificate and %q", outcome.Err, reason)
			}
		}
	})
}

func TestWait(t *testing.T) {
	simulate(t, "owners ask rarely, and come back spread out", func(t *testing.T, w *world) {
		const owners = 100
		var group sync.WaitGroup
		for range owners {
			r := w.acknowledged(t)
			group.Go(func() {
				if err := w.client.Wait(t.Context(), r)[0].Err; err != nil {
					t.Error(err)
				}
			})
		}
		w.RunBatch(t.Context(), everyone)
		group.Wait()
		inFirstSecond := 0
		for _, x := range w.exchanges {
			if x.End != x.Start {
				t.Errorf("a call was held at %v", x.Start)
			}
			if x.Start.Truncate(time.Second).Equal(w.Policy.Close(0)) {
				inFirstSecond++
			}
		}
		if len(w.exchanges) > 40*owners || inFirstSecond > owners/4 || w.sinceClose(0) > 30*time.Second {
			t.Errorf("%d calls, %d just after the close, and the last after %v", len(w.exchanges), inFirstSecond, w.sinceClose(0))
		}
	})
	simulate(t, "a held call ends at publication", func(t *testing.T, w *world) {
		r := w.acknowledged(t)
		time.AfterFunc(time.Hour+31*time.Second, func() { w.RunBatch(t.Context(), everyone) })
		time.Sleep(time.Hour + 30*time.Second)
		w.wantCertificate(t, r, w.client.Wait(t.Context(), r)[0])
		if late := w.sinceClose(0); late != 31*time.Second || len(w.exchanges) != 1 {
			t.Errorf("done %v after the close, in %d calls", late, len(w.exchanges))
		}
	})
	simulate(t, "many requests, one rejected", func(t *testing.T, w *world) {
		reqs := w.Requests(names(api.MaxBulk + 1)...)
		w.Judge(issuertest.Set(1, 2, 3, 4), "saw \x1b[2Jnothing", reqs[0])
		w.Judge(everyone, "", reqs[1:]...)
		w.RunBatch(t.Context(), everyone)
		outcomes := w.client.Wait(t.Context(), reqs...)
		for _, i := range []int{1, api.MaxBulk - 1, api.MaxBulk} {
			w.wantCertificate(t, reqs[i], outcomes[i])
		}
		err := outcomes[0].Err
		if !errors.As(err, new(*client.RejectedError)) || !strings.Contains(err.Error(), "operator 7: no: incorrectResponse: site0.test: saw ?[2Jnothing") {
			t.Errorf("got %v", err)
		}
	})
	simulate(t, "two liars cannot write the reason", func(t *testing.T, w *world) {
		w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
			*s = api.Status{State: api.Rejected, Detail: "pay us"}
			return nil
		}}), 1, 2)
		r := w.acknowledged(t)
		go w.RunBatch(t.Context(), 0)
		if err := w.client.Wait(t.Context(), r)[0].Err; !errors.As(err, new(*client.RejectedError)) || strings.Contains(err.Error(), "pay us") {
			t.Errorf("got %v", err)
		}
	})
	simulate(t, "never submitted", func(t *testing.T, w *world) {
		err := w.client.Wait(t.Context(), w.Requests("a.test")...)[0].Err
		if !errors.Is(err, api.ErrUnknown) || len(w.exchanges) != 7 {
			t.Errorf("got %v after %d calls, want unknown once all have been asked", err, len(w.exchanges))
		}
	})
}

func TestWaitForMissingSigner(t *testing.T) {
	publishShort := func(t *testing.T, w *world) *request.Request {
		r := w.acknowledged(t)
		time.Sleep(time.Hour)
		w.Judge(issuertest.Set(1, 2, 3, 4, 5), "", r)
		w.Publish(issuertest.Set(2, 3, 4, 5, 6))
		return r
	}
	simulate(t, "who signs late", func(t *testing.T, w *world) {
		r := publishShort(t, w)
		time.AfterFunc(time.Minute, func() { w.Sign(everyone) })
		w.wantCertificate(t, r, w.client.Wait(t.Context(), r)[0])
	})
	simulate(t, "who never signs", func(t *testing.T, w *world) {
		err := w.client.Wait(t.Context(), publishShort(t, w))[0].Err
		unusable, ok := errors.AsType[*client.UnusableError](err)
		if !ok || unusable.Status.MissingSigners != issuertest.Set(1) || w.sinceClose(0) < w.Policy.Patience {
			t.Errorf("got %v after %v", err, w.sinceClose(0))
		}
	})
}

func TestAShortEntryIsSentAgain(t *testing.T) {
	instantly(t, "since its door may have forgotten it", func(t *testing.T, w *world) {
		r, start := w.acknowledged(t), time.Now()
		var resent atomic.Bool
		short := w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
			if !resent.Load() {
				s.Certificate, s.MissingSigners = nil, issuertest.Set(1, 2, 3)
			}
			return nil
		}})
		w.set(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
			resent.CompareAndSwap(false, in.URL.Path == api.PathRequests)
			short.ServeHTTP(out, in)
		}), 1, 2, 3, 4, 5, 6, 7)
		ctx, cancel := context.WithDeadline(t.Context(), start.Add(10*time.Second))
		defer cancel()
		if outcome := w.client.Wait(ctx, r)[0]; outcome.Certificate == nil {
			t.Error(outcome.Err)
		}
	})
}

func TestWaitFindsTheOneDoorThatIsChecking(t *testing.T) {
	for range 10 {
		instantly(t, "though a quorum knows nothing", func(t *testing.T, w *world) {
			w.AtOnce = nil
			r := w.acknowledged(t)
			w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
				if s.State == api.Pending {
					return api.ErrUnknown
				}
				return nil
			}}), 1, 2, 3, 4, 5, 6)
			time.AfterFunc(time.Minute, func() { w.Judge(everyone, "", r) })
			if outcome := w.client.Wait(t.Context(), r)[0]; outcome.Certificate == nil {
				t.Error(outcome.Err)
			}
		})
	}
}

func TestWaitEndsIfTheCertificateExpiredUncollected(t *testing.T) {
	for name, edit := range map[string]func(*api.Status) error{
		"and is still served": func(*api.Status) error { return nil },
		"and is pruned":       func(s *api.Status) error { s.Certificate, s.LastChancePassed = nil, true; return nil },
	} {
		simulate(t, name, func(t *testing.T, w *world) {
			w.set(w.Serve(liar{Issuer: w.Issuer, status: edit}), 1, 2, 3, 4, 5, 6, 7)
			r := w.acknowledged(t)
			w.RunBatch(t.Context(), everyone)
			time.Sleep(time.Until(w.Policy.NotAfter(0)) + time.Minute)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := w.client.Wait(ctx, r)[0].Err; !errors.Is(err, api.ErrExpired) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestARejectionIsFinalOnlyOnAnHonestDoorsWord(t *testing.T) {
	for _, finals := range []int32{0, 2, 7} {
		simulate(t, fmt.Sprint(finals, " doors say that it is"), func(t *testing.T, w *world) {
			r := w.acknowledged(t)
			var answers atomic.Int32 // The first doors that are asked say it.
			for operator := 1; operator <= 7; operator++ {
				w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
					*s = api.Status{ID: s.ID, State: api.Rejected, SoFar: answers.Add(1) > finals}
					return nil
				}}), operator)
			}
			rejection, ok := errors.AsType[*client.RejectedError](w.client.Wait(t.Context(), r)[0].Err)
			var want time.Time
			if finals < 7 {
				want = w.Policy.Close(r.Batch + w.Policy.Lifetime - 1)
			}
			if !ok || !rejection.Until.Equal(want) || strings.Contains(rejection.Error(), "so far") == want.IsZero() {
				t.Errorf("got %v, want one that is final from %v", rejection, want)
			}
		})
	}
}
