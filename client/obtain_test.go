package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A board is a solver that only counts the responses that are up.
type board struct{ up atomic.Int64 }

func (*board) Method() request.Method { return request.HTTP01 }

func (b *board) Present(_ context.Context, c []client.Challenge) error {
	b.up.Add(int64(len(c)))
	return nil
}

func (b *board) Remove(_ context.Context, c []client.Challenge) error {
	b.up.Add(-int64(len(c)))
	return nil
}

// order returns an order that counts the times that its request is replaced.
func (w *world) order(t *testing.T, name string, solver client.Solver, replaced *int) client.Order {
	account := issuertest.NewKey()
	r, err := w.client.NewRequest(account.Public(), issuertest.SPKI(issuertest.NewKey()), solver.Method(), name)
	if err == nil {
		err = request.Sign(w.Policy, account, r)
	}
	if err != nil {
		t.Fatal(err)
	}
	return client.Order{Request: r, Solver: solver, Account: account, Replaced: func(*request.Request, error) error {
		*replaced++
		return nil
	}}
}

// A gate refuses the requests for which refuse returns an error.
type gate struct {
	*issuertest.Issuer
	refuse func(*request.Request) error
}

func (g gate) Submit(ctx context.Context, reqs []*request.Request) error {
	if err := g.refuse(reqs[0]); err != nil {
		return err
	}
	return g.Issuer.Submit(ctx, reqs)
}

func (w *world) gate(refuse func(*request.Request) error, operators ...int) {
	w.set(w.Serve(gate{w.Issuer, refuse}), operators...)
}

func refusing(problem string) http.Handler {
	return answering(http.StatusOK, `{"results":[{"problem":{"type":"`+problem+`"}}]}`)
}

func (w *world) runBatches(t *testing.T, count int) {
	for range count {
		w.RunBatch(t.Context(), issuertest.Everyone)
	}
}

func TestObtainCarriesOn(t *testing.T) {
	all := []int{1, 2, 3, 4, 5, 6, 7}
	want := func(t *testing.T, w *world, replacements int) {
		t.Helper()
		var replaced int
		b := new(board)
		der, err := w.client.Obtain(t.Context(), w.order(t, "a.test", b, &replaced))
		if der == nil || err != nil || replaced != replacements || b.up.Load() != 0 {
			t.Errorf("got %v after %d new requests, want %d; %d responses are up", err, replaced, replacements, b.up.Load())
		}
	}
	simulate(t, "busy for longer than requests last", func(t *testing.T, w *world) {
		w.gate(func(*request.Request) error {
			if w.sinceClose(7) < 0 {
				return &api.RetryError{Reason: "busy", After: 10 * time.Minute}
			}
			return nil
		}, all...)
		go w.runBatches(t, 9)
		want(t, w, 3)
	})
	simulate(t, "too old, and two liars refuse it for good", func(t *testing.T, w *world) {
		w.gate(func(r *request.Request) error {
			switch {
			case r.Batch > 0:
				return nil
			case w.sinceClose(0) < 0:
				return &api.RetryError{After: time.Minute}
			}
			return &api.Problem{Type: api.TypeExpired}
		}, all[2:]...)
		w.set(refusing("rejectedIdentifier"), 1, 2)
		go w.runBatches(t, 2)
		want(t, w, 1)
	})
	simulate(t, "a validator died before it signed", func(t *testing.T, w *world) {
		time.AfterFunc(time.Hour, func() {
			w.Judge(issuertest.Set(1, 2, 3, 4, 5), "", w.Pending()...)
			w.Publish(issuertest.Set(2, 3, 4, 5, 6))
			w.runBatches(t, 1)
		})
		want(t, w, 1)
	})
}

func TestObtainGivesUp(t *testing.T) {
	simulate(t, "the site is at fault", func(t *testing.T, w *world) {
		var replaced int
		go w.RunBatch(t.Context(), issuertest.Set(1, 2, 3, 4))
		_, err := w.client.Obtain(t.Context(), w.order(t, "a.test", new(board), &replaced))
		if !errors.As(err, new(*client.RejectedError)) || replaced != 0 {
			t.Errorf("got %v after %d new requests", err, replaced)
		}
	})
	simulate(t, "let down again and again", func(t *testing.T, w *world) {
		var replaced int
		w.set(w.Serve(liar{Issuer: w.Issuer, status: func(s *api.Status) error {
			if s.State == api.Rejected {
				s.Verdicts = s.Verdicts[:2]
			}
			return nil
		}}), 1, 2, 3, 4, 5, 6, 7)
		go func() {
			for range 3 {
				w.RunBatch(t.Context(), 0)
			}
		}()
		_, err := w.client.Obtain(t.Context(), w.order(t, "a.test", new(board), &replaced))
		if !errors.As(err, new(*client.RejectedError)) || replaced != 2 {
			t.Errorf("got %v after %d new requests", err, replaced)
		}
	})
	simulate(t, "our clock is hours behind", func(t *testing.T, w *world) {
		var replaced int
		w.set(refusing(api.TypeExpired), 1, 2, 3, 4, 5, 6, 7)
		_, err := w.client.Obtain(t.Context(), w.order(t, "a.test", new(board), &replaced))
		if !errors.Is(err, api.ErrExpired) || replaced != 0 {
			t.Errorf("got %v after %d new requests", err, replaced)
		}
	})
}

func TestNoOrderWaitsForAnother(t *testing.T) {
	simulate(t, "one takes two batches", func(t *testing.T, w *world) {
		b := new(board)
		var orders []client.Order
		for _, name := range names(20) {
			orders = append(orders, w.order(t, name, b, new(int)))
		}
		time.AfterFunc(time.Hour, func() {
			for _, o := range orders[1:] {
				w.Judge(issuertest.Everyone, "", o.Request)
			}
			w.Publish(issuertest.Everyone)
			if time.Sleep(30 * time.Minute); b.up.Load() != 1 {
				t.Errorf("%d responses are up, want only that of the order that waits", b.up.Load())
			}
			w.runBatches(t, 1)
		})
		var mu sync.Mutex
		byBatch := make(map[uint64]int)
		w.client.ObtainAll(t.Context(), orders, func(_ int, der []byte, _ error) {
			mu.Lock()
			defer mu.Unlock()
			if der != nil {
				byBatch[w.Policy.OpenBatch(time.Now())-1]++
			}
		})
		if byBatch[0] != 19 || byBatch[1] != 1 {
			t.Errorf("certificates came after these batches: %v", byBatch)
		}
	})
}

func TestLiarsCannotMakeLateIntoNever(t *testing.T) {
	simulate(t, "two refuse it, and only three others answer", func(t *testing.T, w *world) {
		w.set(refusing("rejectedIdentifier"), 1, 2)
		w.set(refusing(api.TypeExpired), 3, 4, 5)
		w.set(nil, 6, 7)
		if err := w.client.Submit(t.Context(), 1, w.Requests("a.test")...)[0].Err; !errors.Is(err, api.ErrExpired) {
			t.Errorf("got %v", err)
		}
	})
}

// withholding takes a request, and never gives its receipt.
func withholding(door http.Handler) http.HandlerFunc {
	checking := puttingOff(true)
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathRequests {
			defer checking(w, r)
			w = httptest.NewRecorder()
		}
		door.ServeHTTP(w, r)
	}
}

// fewNoes makes every rejection one for want of verdicts.
type fewNoes struct{ issuertest.Fake }

func (f fewNoes) Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error) {
	statuses, errs := f.Fake.Status(ctx, ids...)
	for _, s := range statuses {
		if s != nil && s.State == api.Rejected {
			s.Verdicts = s.Verdicts[:2]
		}
	}
	return statuses, errs
}

func TestRequestThatExpiresWhileItIsChecked(t *testing.T) {
	obtain := func(t *testing.T, w *world, yeses ...policy.Set) (replaced int, _ error) {
		w.set(withholding(w.Serve(fewNoes{w.Issuer})), 1, 2, 3, 4, 5, 6, 7)
		go func() {
			for _, yes := range yeses {
				for range w.Policy.Lifetime {
					w.RunBatch(t.Context(), yes)
				}
			}
		}()
		ctx, cancel := context.WithTimeout(t.Context(), 12*time.Hour)
		defer cancel()
		_, err := w.client.Obtain(ctx, w.order(t, "a.test", new(board), &replaced))
		return replaced, err
	}
	simulate(t, "is collected if it was issued", func(t *testing.T, w *world) {
		if replaced, err := obtain(t, w, issuertest.Everyone); err != nil || replaced != 0 {
			t.Errorf("got %v after %d new requests", err, replaced)
		}
	})
	simulate(t, "is made again if it lapsed", func(t *testing.T, w *world) {
		if replaced, err := obtain(t, w, 0, issuertest.Everyone); err != nil || replaced != 1 {
			t.Errorf("got %v after %d new requests", err, replaced)
		}
	})
	simulate(t, "but not without end", func(t *testing.T, w *world) {
		if replaced, err := obtain(t, w, 0, 0, 0); !errors.As(err, new(*client.RejectedError)) || replaced != 2 {
			t.Errorf("got %v after %d new requests", err, replaced)
		}
	})
}

func TestOrdersShareAWaitForDNS(t *testing.T) {
	instantly(t, "with a pointer to their hook", func(t *testing.T, w *world) {
		var orders []client.Order
		for _, r := range w.Requests(names(5)...) {
			r.Method = request.DNS01
			key := issuertest.NewKey()
			r.Account = issuertest.SPKI(key)
			if err := request.Sign(w.Policy, key, r); err != nil {
				t.Fatal(err)
			}
			orders = append(orders, client.Order{Request: r, Solver: &client.DNSHook{Program: "true", Propagation: time.Minute}})
		}
		began := time.Now()
		w.client.ObtainAll(t.Context(), orders, func(_ int, _ []byte, err error) {
			if took := time.Since(began); err != nil || took < time.Minute || took >= 2*time.Minute {
				t.Errorf("after %v: %v", took, err)
			}
		})
	})
}
