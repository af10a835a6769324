package client_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
)

// lined holds each call for as long as it asks, and gives receipts from some time on.
func lined(honest http.Handler, until time.Time) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		wait, _ := time.ParseDuration(r.URL.Query().Get("wait"))
		if time.Sleep(min(wait, time.Until(until))); time.Now().Before(until) {
			answering(200, `{"results":[{"problem":{"type":"tryLater","in_line":true,"retry_after":3e7}}]}`)(w, r)
		} else {
			honest.ServeHTTP(w, r)
		}
	})
}

func TestSubmitWaitsInLine(t *testing.T) {
	all := func(w *world, after time.Duration) {
		w.set(lined(w.net.Handlers[1], time.Now().Add(after)), 1, 2, 3, 4, 5, 6, 7)
	}
	simulate(t, "it stays at one door", func(t *testing.T, w *world) {
		all(w, 80*time.Second)
		reqs, start := w.Requests("a.test"), time.Now()
		w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 3, reqs...))
		for _, x := range w.exchanges {
			if x.Operator != 3 || len(w.exchanges) != 3 || time.Since(start) != 80*time.Second {
				t.Fatalf("%d calls took %v, and one went to operator %d", len(w.exchanges), time.Since(start), x.Operator)
			}
		}
	})
	simulate(t, "two that never give a turn are passed", func(t *testing.T, w *world) {
		w.set(nil, 4, 5, 6, 7)
		w.set(lined(nil, time.Now().Add(w.Policy.Period)), 1, 2)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		reqs := w.Requests("a.test")
		w.wantReceipts(t, reqs, w.client.Submit(ctx, 1, reqs...))
	})
	simulate(t, "one that falls silent is left", func(t *testing.T, w *world) {
		first := lined(nil, time.Now().Add(time.Hour))
		start := time.Now()
		w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if time.Since(start) == 0 {
				first.ServeHTTP(rw, r)
			} else {
				silence(rw, r)
			}
		}), 1)
		reqs := w.Requests("a.test")
		if w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 1, reqs...)); time.Since(start) > 25*time.Second {
			t.Errorf("it took %v", time.Since(start))
		}
	})
	simulate(t, "no call is held past the deadline", func(t *testing.T, w *world) {
		all(w, time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if w.client.Submit(ctx, 1, w.Requests("a.test")...); len(w.exchanges) != 2 {
			t.Errorf("%d calls were answered", len(w.exchanges))
		}
	})
}

func TestSubmitLeavesALineThatDrips(t *testing.T) {
	simulate(t, "one receipt in each call", func(t *testing.T, w *world) {
		honest := w.net.Handlers[1]
		w.set(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
			recorded := httptest.NewRecorder()
			honest.ServeHTTP(recorded, in)
			var response api.SubmitResponse
			if err := json.Unmarshal(recorded.Body.Bytes(), &response); err != nil {
				t.Error(err)
			}
			for i := 1; i < len(response.Results); i++ {
				response.Results[i] = api.SubmitResult{Problem: &api.Problem{Type: api.TypeTryLater, InLine: true, RetryAfter: 300}}
			}
			_ = json.NewEncoder(out).Encode(response)
		}), 1)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		reqs := w.Requests(names(100)...)
		w.wantReceipts(t, reqs, w.client.Submit(ctx, 1, reqs...))
	})
}

func TestOneSlowSiteDelaysNoOtherFailOver(t *testing.T) {
	simulate(t, "the door hangs", func(t *testing.T, w *world) {
		w.set(withholding(w.Serve(w.Issuer)), 1)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		w.client.Submit(ctx, 1, w.Requests("slow.test")...)
		w.set(http.HandlerFunc(silence), 1)
		began := time.Now()
		if ack := w.client.Submit(t.Context(), 1, w.Requests("next.test")...)[0]; ack.Err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("got %v after %v", ack.Err, time.Since(began))
		}
	})
}

func TestADoorThatHangsAfterCheckingIsSoonLeft(t *testing.T) {
	simulate(t, "at the second call", func(t *testing.T, w *world) {
		first, began := withholding(w.Serve(w.Issuer)), time.Now()
		w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if time.Since(began) == 0 {
				first(rw, r)
			} else {
				silence(rw, r)
			}
		}), 1)
		if ack := w.client.Submit(t.Context(), 1, w.Requests("a.test")...)[0]; ack.Err != nil || time.Since(began) > 5*time.Second {
			t.Errorf("got %v after %v", ack.Err, time.Since(began))
		}
	})
}

func TestASlowSiteIsAwaitedAtOneDoor(t *testing.T) {
	simulate(t, "for half a minute", func(t *testing.T, w *world) {
		checking := withholding(w.Serve(w.Issuer))
		w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			wait, _ := time.ParseDuration(r.URL.Query().Get("wait"))
			time.Sleep(wait)
			checking(rw, r)
		}), 1)
		ctx, cancel := context.WithTimeout(t.Context(), 35*time.Second)
		defer cancel()
		if ack := w.client.Submit(ctx, 1, w.Requests("a.test")...)[0]; ack.Receipt != nil || len(w.exchanges) > 6 {
			t.Errorf("%d calls, and a receipt from operator %d", len(w.exchanges), ack.Operator)
		}
	})
}

// It answers its second call early, so that the last short call comes as late as it can.
func TestADoorThatTimesItsAnswersHoldsNoLongerThanALine(t *testing.T) {
	for early := time.Duration(0); early < 10*time.Second; early += 1500 * time.Millisecond {
		for checks := range 8 { // a bit for each of the first calls
			simulate(t, fmt.Sprint(early, checks), func(t *testing.T, w *world) {
				calls, began := 0, time.Now()
				w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
					wait, _ := time.ParseDuration(r.URL.Query().Get("wait"))
					if calls++; calls == 2 {
						wait = min(wait, early)
					}
					time.Sleep(wait)
					answering(200, fmt.Sprintf(`{"results":[{"problem":{"type":"tryLater","in_line":true,"checking":%t,"retry_after":3e7}}]}`, checks>>(calls-1)&1 == 1))(rw, r)
				}), 1)
				if ack := w.client.Submit(t.Context(), 1, w.Requests("a.test")...)[0]; ack.Err != nil || time.Since(began) > 85*time.Second {
					t.Errorf("got %v after %v", ack.Err, time.Since(began))
				}
			})
		}
	}
}

func TestADoorThatSaysCheckingHoldsNoLongerThanALine(t *testing.T) {
	for checks := range 5 { // It says so in its first calls, and then speaks of a line.
		simulate(t, fmt.Sprint(checks, " times"), func(t *testing.T, w *world) {
			calls, began := 0, time.Now()
			w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				wait, _ := time.ParseDuration(r.URL.Query().Get("wait"))
				time.Sleep(wait)
				calls++
				answering(200, fmt.Sprintf(`{"results":[{"problem":{"type":"tryLater","in_line":true,"checking":%t,"retry_after":3e7}}]}`, calls <= checks))(rw, r)
			}), 1)
			if ack := w.client.Submit(t.Context(), 1, w.Requests("a.test")...)[0]; ack.Err != nil || time.Since(began) > 85*time.Second {
				t.Errorf("got %v after %v", ack.Err, time.Since(began))
			}
		})
	}
}
