package validate

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A proxy is a host that says a bare 503 past its limit, and for the names under down.test.
type proxy struct {
	oneHost
	limit *rate.Limiter
}

func (p proxy) Take(s *Step, caller Caller) {
	r := new(Result)
	if s.Kind == LookUp {
		r.Addresses = []netip.Addr{netip.MustParseAddr(siteAddress)}
	} else if strings.HasSuffix(s.Name, ".down.test") || !p.limit.Allow() {
		r.Failure = &challenge.Failure{Problem: request.Unauthorized, Cause: challenge.Throttled}
		r.Hops = []challenge.Hop{{Status: http.StatusServiceUnavailable}}
	}
	go func() {
		caller.Begun()
		time.AfterFunc(10*time.Millisecond, func() { caller.Done(r) })
	}()
}

func behindProxy(t *testing.T, limit *rate.Limiter, test func(*world, *Validator)) {
	withChecker(t, proxy{limit: limit}, test)
}

// inBubble runs a test on fake time. There, timers that fire on two threads at once crash the race detector (go.dev/issue/78156).
func inBubble(t *testing.T, test func(*testing.T)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, test)
}

func withChecker(t *testing.T, c Checker, test func(*world, *Validator)) {
	inBubble(t, func(t *testing.T) {
		p, _ := policytest.New(policy.Policy{Start: time.Now()}, 7)
		w := &world{TB: t, policy: p}
		v, err := New(p, Config{}, nil, t.TempDir(), slog.New(slog.DiscardHandler))
		w.must(err)
		v.Hire(c)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = v.Run(ctx) })
		defer running.Wait()
		defer cancel()
		test(w, v)
	})
}

// challenges submits so many under a domain.
func (w *world) challenges(v *Validator, count int, domain string) (all []verdicts) {
	for i := range count {
		all = append(all, w.submitChallenge(v, w.request(request.HTTP01, fmt.Sprintf("n%d.%s", i, domain)), 70*time.Second))
	}
	return all
}

func countNoes(all []verdicts) (noes int) {
	for _, c := range all {
		if verdict := <-c; !verdict.Yes() {
			noes++
		}
	}
	return noes
}

func TestSitesThatAreDownDoNotSlowTheirHost(t *testing.T) {
	behindProxy(t, rate.NewLimiter(rate.Inf, 1), func(w *world, v *Validator) {
		w.challenges(v, 40, "down.test")
		time.Sleep(4 * time.Second)
		began := time.Now()
		if noes := countNoes(w.challenges(v, 100, "a.test")); noes > 0 || time.Since(began) > time.Second {
			t.Errorf("sound sites took %v, and %d failed", time.Since(began), noes)
		}
	})
}

func TestAHostThatSays503AtItsLimitIsPaced(t *testing.T) {
	behindProxy(t, rate.NewLimiter(10, 1), func(w *world, v *Validator) {
		if noes := countNoes(w.challenges(v, 300, "a.test")); noes > 0 {
			t.Errorf("%d sound sites failed", noes)
		}
	})
}

func TestASiteThatSays503HasAsLongAsAnother(t *testing.T) {
	const others = 15 * time.Second * (1 + backoff + backoff*backoff) // the waits between maxFailures attempts
	behindProxy(t, rate.NewLimiter(rate.Inf, 1), func(w *world, v *Validator) {
		began, c := time.Now(), w.submit(v, w.request(request.HTTP01, "a.down.test"), urgent)
		if passing, last := <-c, <-c; passing.Final || !last.Final || time.Since(began) < others {
			t.Errorf("got %+v after %v", last, time.Since(began))
		}
	})
}

// extraAddresses is a host with a limit. Each of its names also lists an address of its own, which is dead.
// But those under moved.test are served there, and not at the host.
type extraAddresses struct {
	ownHosts
	limit  *rate.Limiter
	visits *atomic.Int64
}

func (h extraAddresses) Take(s *Step, caller Caller) {
	r, moved := new(Result), strings.HasSuffix(s.Name, ".moved.test")
	switch {
	case s.Kind == LookUp:
		r.Addresses = []netip.Addr{ownAddress(s.Name), netip.MustParseAddr(siteAddress)}
	case moved && len(s.Addresses) > 1:
	case moved:
		r.Failure = &challenge.Failure{Problem: request.Unauthorized}
	case h.visits.Add(1) > 0 && !h.limit.Allow():
		r.Failure = &challenge.Failure{Problem: request.Unauthorized, Cause: challenge.Throttled}
		r.Hops = []challenge.Hop{{Address: netip.MustParseAddrPort(siteAddress + ":80"), Status: http.StatusTooManyRequests}}
	}
	answer(caller, r)
}

func TestAnExtraAddressDoesNotEscapeAHostsPace(t *testing.T) {
	host := extraAddresses{limit: rate.NewLimiter(20, 20), visits: new(atomic.Int64)}
	withChecker(t, host, func(w *world, v *Validator) {
		var jobs []verdicts
		for i := range 1000 {
			jobs = append(jobs, w.submit(v, w.request(request.HTTP01, fmt.Sprintf("n%d.test", i)), urgent))
			time.Sleep(10 * time.Millisecond)
		}
		if verdict := <-w.submit(v, w.request(request.HTTP01, "a.moved.test"), urgent); !verdict.Yes() {
			t.Errorf("a name that is served at its first address gets %+v", verdict)
		}
		for _, job := range jobs {
			if verdict := <-job; verdict.Final || !verdict.Yes() && !(<-job).Yes() {
				t.Fatal("a tenant is rejected")
			}
		}
		if t.Log(host.visits.Load()); host.visits.Load() > 1400 {
			t.Errorf("1,000 names took %d visits", host.visits.Load())
		}
	})
}
