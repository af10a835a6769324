package validate

import (
	"cmp"
	"fmt"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/request"
)

// A limitedHost refuses the visits that it does not allow, and all to the names under down.test.
type limitedHost struct {
	oneHost
	allow      func() bool
	status     int // if not 429
	retryAfter time.Duration
}

func (h limitedHost) Take(s *Step, caller Caller) {
	r, address := new(Result), netip.MustParseAddr(siteAddress)
	if s.Kind != Visit {
		r.Addresses = []netip.Addr{address}
	} else if strings.HasSuffix(s.Name, ".down.test") || !h.allow() {
		r.Failure = &challenge.Failure{Problem: request.Unauthorized, Cause: challenge.Throttled, RetryAfter: h.retryAfter}
		r.Hops = []challenge.Hop{{Address: netip.AddrPortFrom(address, 80), Status: cmp.Or(h.status, http.StatusTooManyRequests)}}
	}
	answer(caller, r)
}

// perMinute allows so many in each minute of the clock.
func perMinute(most int64) func() bool {
	var minute, used atomic.Int64
	return func() bool {
		if now := time.Now().Unix() / 60; minute.Swap(now) != now {
			used.Store(0)
		}
		return used.Add(1) <= most
	}
}

func TestARushAtAHostThatThrottlesFailsNoName(t *testing.T) {
	for name, c := range map[string]struct {
		host  limitedHost
		names int
	}{
		"16 a second":           {limitedHost{allow: rate.NewLimiter(16, 16).Allow, retryAfter: time.Second}, 3000},
		"with 503":              {limitedHost{allow: rate.NewLimiter(16, 16).Allow, retryAfter: 5 * time.Second, status: 503}, 3000},
		"one every two seconds": {limitedHost{allow: rate.NewLimiter(0.5, 1).Allow}, 100},
		"200 a minute":          {limitedHost{allow: perMinute(200), retryAfter: time.Minute}, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			withChecker(t, c.host, func(w *world, v *Validator) {
				began, all := time.Now(), w.challenges(v, c.names, "a.test")
				time.Sleep(10 * time.Second)
				if aside := v.Aside(); c.names == 3000 && (aside < 2000 || aside > 2900) {
					t.Errorf("%d names are said to wait for the host", aside)
				}
				if noes := countNoes(all); noes > 0 {
					t.Errorf("%d of %d names failed", noes, c.names)
				}
				t.Log(time.Since(began), v.Stats().Attempts)
			})
		})
	}
}

func TestASiteThatAlwaysRefusesIsToldSoInTime(t *testing.T) {
	for _, asked := range []time.Duration{0, time.Second, 5 * time.Second, time.Minute, time.Hour} {
		for _, neighbours := range []int{0, 200} {
			withChecker(t, limitedHost{allow: func() bool { return true }, retryAfter: asked}, func(w *world, v *Validator) {
				began, all := time.Now(), w.challenges(v, 20, "down.test")
				go func() {
					for range neighbours {
						if time.Sleep(time.Second); w.Context().Err() == nil {
							w.challenges(v, 1, "a.test")
						}
					}
				}()
				for _, c := range all {
					if verdict := <-c; verdict.Problem != request.Unauthorized || time.Since(began) > 200*time.Second {
						t.Errorf("asked for %v beside %d neighbours, it gets %+v after %v", asked, neighbours, verdict, time.Since(began))
					}
				}
				t.Log(asked, neighbours, time.Since(began))
				time.Sleep(time.Duration(neighbours) * time.Second)
			})
		}
	}
}

func TestATenantThatAlwaysRefusesDoesNotKeepItsNeighboursOut(t *testing.T) {
	withChecker(t, limitedHost{allow: func() bool { return true }}, func(w *world, v *Validator) {
		var refusing, good []verdicts
		tenant := w.request(request.HTTP01)
		for i := range 500 {
			tenant.Names = []string{fmt.Sprintf("n%d.down.test", i)}
			refusing = append(refusing, w.submitChallenge(v, tenant, 70*time.Second))
		}
		time.Sleep(5 * time.Second)
		began := time.Now()
		for range 50 { // as the desk lets them in
			for _, d := range v.Demands(w.Context(), []string{"a.test"}, request.HTTP01) {
				for !v.Claim(d, 10*time.Second) {
					time.Sleep(100 * time.Millisecond)
				}
			}
			good = append(good, w.challenges(v, 1, "a.test")...)
		}
		if noes := countNoes(good); noes > 0 || time.Since(began) > 20*time.Second {
			t.Errorf("its neighbours took %v, and %d failed", time.Since(began), noes)
		}
		countNoes(refusing)
	})
}

// behind is a limitedHost whose checker takes some time to get to a Locate.
type behind struct{ limitedHost }

func (h behind) Take(s *Step, caller Caller) {
	if s.Kind == Locate {
		time.AfterFunc(5*time.Second, func() { h.limitedHost.Take(s, caller) })
	} else {
		h.limitedHost.Take(s, caller)
	}
}

func TestABusyCheckerLetsNoNamePastItsHostsLine(t *testing.T) {
	withChecker(t, behind{limitedHost{allow: rate.NewLimiter(16, 16).Allow}}, func(w *world, v *Validator) {
		all := w.challenges(v, 500, "a.test")
		if time.Sleep(5 * time.Second); !w.mustWait(v, "b.test", request.HTTP01, time.Second) {
			t.Error("it joins the host's queue")
		}
		countNoes(all)
	})
}
