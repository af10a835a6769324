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
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
)

// lined holds each call for as long as it asks, and gives receipts from some time on.
func lined(honest http.Handler, until time.Time) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		wait, _ := time.ParseDuration(r.URL.Query().Get("wait"))
		if pace.For(r.Context(), min(wait, time.Until(until))); time.Now().Before(until) {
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
	instantly(t, "it stays at one door for ten seconds", func(t *testing.T, w *world) {
		all(w, 9*time.Second)
		reqs, start := w.Requests("a.test"), time.Now()
		w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 3, reqs...))
		for _, x := range w.exchanges {
			if x.Operator != 3 || len(w.exchanges) != 2 || time.Since(start) != 9*time.Second {
				t.Fatalf("%d calls took %v, and one went to operator %d", len(w.exchanges), time.Since(start), x.Operator)
			}
		}
	})
	instantly(t, "and at three for ever", func(t *testing.T, w *world) {
		all(w, 10*time.Minute)
		reqs, doors := w.Requests("a.test"), policy.Set(0)
		w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 3, reqs...))
		for _, x := range w.exchanges {
			doors = doors.With(x.Operator)
		}
		if doors.Len() != 3 || len(w.exchanges) > 20 {
			t.Errorf("%d calls to operators %v", len(w.exchanges), doors)
		}
	})
	instantly(t, "two that never give a turn are passed", func(t *testing.T, w *world) {
		w.set(nil, 4, 5, 6, 7)
		w.set(lined(nil, time.Now().Add(w.Policy.Period)), 1, 2)
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		defer cancel()
		reqs := w.Requests("a.test")
		w.wantReceipts(t, reqs, w.client.Submit(ctx, 1, reqs...))
	})
	instantly(t, "one that falls silent is left", func(t *testing.T, w *world) {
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
		if w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 1, reqs...)); time.Since(start) > 10*time.Second {
			t.Errorf("it took %v", time.Since(start))
		}
	})
	instantly(t, "no call is made whose turn its owner would not hear of", func(t *testing.T, w *world) {
		door, start := lined(nil, time.Now().Add(time.Hour)), time.Now()
		w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if time.Since(start) > time.Second {
				t.Errorf("a call is made after %v", time.Since(start))
			}
			door.ServeHTTP(rw, r)
		}), 1)
		ctx, cancel := context.WithTimeout(t.Context(), 1800*time.Millisecond)
		defer cancel()
		w.client.Submit(ctx, 1, w.Requests("a.test")...)
	})
	instantly(t, "no call is held past the deadline", func(t *testing.T, w *world) {
		all(w, time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
		defer cancel()
		if w.client.Submit(ctx, 1, w.Requests("a.test")...); len(w.exchanges) != 2 {
			t.Errorf("%d calls were answered", len(w.exchanges))
		}
	})
}

func TestSubmitLeavesALineThatDrips(t *testing.T) {
	instantly(t, "one receipt in each call", func(t *testing.T, w *world) {
		honest := w.net.Handlers[1]
		w.set(http.HandlerFunc(func(out http.ResponseWriter, in *http.Request) {
			recorded := httptest.NewRecorder()
			honest.ServeHTTP(recorded, in)
			var response api.StatusResponse
			if err := json.Unmarshal(recorded.Body.Bytes(), &response); err != nil {
				t.Error(err)
			}
			pace.For(in.Context(), time.Second)
			for i := 1; i < len(response.Results); i++ {
				response.Results[i] = api.StatusResult{Problem: &api.Problem{Type: api.TypeTryLater, InLine: true, RetryAfter: 1}}
			}
			_ = json.NewEncoder(out).Encode(response)
		}), 1)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		reqs := w.Requests(names(100)...)
		w.wantReceipts(t, reqs, w.client.Submit(ctx, 1, reqs...))
	})
}

func TestOneSlowSiteDelaysNoOtherFailOver(t *testing.T) {
	instantly(t, "the door hangs", func(t *testing.T, w *world) {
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
	instantly(t, "at the second call", func(t *testing.T, w *world) {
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

func TestASlowSiteIsAwaitedAtFewDoors(t *testing.T) {
	for slow, want := range map[time.Duration]int{4 * time.Second: 1, 35 * time.Second: 3} {
		instantly(t, slow.String(), func(t *testing.T, w *world) {
			w.AtOnce = nil
			reqs, start, doors := w.Requests("a.test"), time.Now(), policy.Set(0)
			time.AfterFunc(slow, func() { w.Judge(everyone, "", reqs...) })
			w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 1, reqs...))
			for _, x := range w.exchanges {
				doors = doors.With(x.Operator)
			}
			if doors.Len() != want || len(w.exchanges) > 6*want || time.Since(start) != slow {
				t.Errorf("%d calls to operators %v took %v", len(w.exchanges), doors, time.Since(start))
			}
		})
	}
}

func puttingOff(checking bool) http.HandlerFunc {
	if checking {
		return answering(200, `{"results":[{"status":{"state":"pending","retry_after":3e7}}]}`)
	}
	return answering(200, `{"results":[{"problem":{"type":"tryLater","in_line":true,"retry_after":3e7}}]}`)
}

// It answers its second call early, so that the last short call comes as late as it can.
func TestADoorThatTimesItsAnswersHoldsNoLongerThanALine(t *testing.T) {
	for early := time.Duration(0); early < 10*time.Second; early += 1500 * time.Millisecond {
		for checks := range 8 { // a bit for each of the first calls
			instantly(t, fmt.Sprint(early, checks), func(t *testing.T, w *world) {
				calls, began := 0, time.Now()
				w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
					wait, _ := time.ParseDuration(r.URL.Query().Get("wait"))
					if calls++; calls == 2 {
						wait = min(wait, early)
					}
					pace.For(r.Context(), wait)
					puttingOff(checks>>(calls-1)&1 == 1)(rw, r)
				}), 1)
				if ack := w.client.Submit(t.Context(), 1, w.Requests("a.test")...)[0]; ack.Err != nil || time.Since(began) > 10*time.Second {
					t.Errorf("got %v after %v", ack.Err, time.Since(began))
				}
			})
		}
	}
}

func TestADoorThatSaysCheckingHoldsNoLongerThanALine(t *testing.T) {
	for checks := range 5 { // It says so in its first calls, and then speaks of a line.
		instantly(t, fmt.Sprint(checks, " times"), func(t *testing.T, w *world) {
			calls, began := 0, time.Now()
			w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				wait, _ := time.ParseDuration(r.URL.Query().Get("wait"))
				pace.For(r.Context(), wait)
				calls++
				puttingOff(calls <= checks)(rw, r)
			}), 1)
			if ack := w.client.Submit(t.Context(), 1, w.Requests("a.test")...)[0]; ack.Err != nil || time.Since(began) > 10*time.Second {
				t.Errorf("got %v after %v", ack.Err, time.Since(began))
			}
		})
	}
}

func TestAnOutageCostsFewCallsAndAShortWaitAfterIt(t *testing.T) {
	for lasts, most := range map[time.Duration]struct {
		calls int
		wait  time.Duration
	}{10 * time.Second: {35, 4 * time.Second}, 3 * time.Minute: {65, 20 * time.Second}, 50 * time.Minute: {200, 80 * time.Second}} {
		instantly(t, lasts.String(), func(t *testing.T, w *world) {
			honest, end := w.net.Handlers[1], time.Now().Add(lasts)
			w.set(nil, 5, 6, 7)
			w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				if time.Now().Before(end) {
					answering(503, `{"type":"tryLater","retry_after":1}`)(rw, r)
				} else {
					honest.ServeHTTP(rw, r)
				}
			}), 1, 2, 3, 4)
			reqs := w.Requests("a.test")
			w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 0, reqs...))
			if t.Log(len(w.exchanges), time.Since(end)); len(w.exchanges) > most.calls || time.Since(end) > most.wait {
				t.Errorf("it made %d calls, and waited %v more", len(w.exchanges), time.Since(end))
			}
		})
	}
}

func TestARequestIsNotTooOldWhileADoorIsFinishingIt(t *testing.T) {
	instantly(t, "the others say that it is", func(t *testing.T, w *world) {
		honest, end := w.net.Handlers[1], time.Now().Add(time.Minute)
		w.set(answering(200, `{"results":[{"problem":{"type":"expired"}}]}`), 2, 3, 4, 5, 6, 7)
		w.set(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
			if time.Now().Before(end) {
				answering(200, `{"results":[{"status":{"state":"pending"}}]}`)(rw, r)
			} else {
				honest.ServeHTTP(rw, r)
			}
		}), 1)
		reqs := w.Requests("a.test")
		w.wantReceipts(t, reqs, w.client.Submit(t.Context(), 1, reqs...))
	})
}

func TestADoorThatHangsJustAfterShowingALineIsSoonLeft(t *testing.T) {
	instantly(t, "at another request's first call", func(t *testing.T, w *world) {
		w.set(lined(nil, time.Now().Add(time.Hour)), 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		w.client.Submit(ctx, 1, w.Requests("first.test")...)
		w.set(http.HandlerFunc(silence), 1)
		began := time.Now()
		if ack := w.client.Submit(t.Context(), 1, w.Requests("next.test")...)[0]; ack.Err != nil || time.Since(began) > 5*time.Second {
			t.Errorf("got %v after %v", ack.Err, time.Since(began))
		}
	})
}
