package validate

import (
	"fmt"
	"hash/crc32"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/request"
)

// ownHosts is oneHost, but each name has an address of its own.
type ownHosts struct{ oneHost }

func (ownHosts) Room() Room { return Room{Sockets: 400, Ahead: 64} }

func ownAddress(name string) netip.Addr {
	n := crc32.ChecksumIEEE([]byte(name))
	return netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
}

// answer ends a step after a round trip.
func answer(caller Caller, r *Result) {
	go func() {
		caller.Begun()
		time.AfterFunc(100*time.Millisecond, func() { caller.Done(r) })
	}()
}

func (h ownHosts) Take(s *Step, caller Caller) {
	if s.Kind == LookUp {
		answer(caller, &Result{Addresses: []netip.Addr{ownAddress(s.Name)}})
	} else {
		h.oneHost.Take(s, caller)
	}
}

// leisurely is ownHosts, but its slow sites take a fixed time, however long a visit may last.
type leisurely struct {
	ownHosts
	needs time.Duration
}

func (h leisurely) Take(s *Step, caller Caller) {
	if step := *s; s.Kind == Visit && strings.HasSuffix(s.Name, ".slow.test") {
		if step.Timeout = min(s.Timeout, h.needs); s.Timeout < h.needs {
			step.Name = "as-if.silent.test"
		}
		s = &step
	}
	h.ownHosts.Take(s, caller)
}

func submitSilent(w *world, v *Validator, prefix string, count int) (all []verdicts) {
	for i := range count {
		all = append(all, w.submit(v, w.request(request.HTTP01, fmt.Sprintf("%s%d.silent.test", prefix, i)), urgent))
	}
	return all
}

func TestAPromptSiteDoesNotWaitForSilentOnes(t *testing.T) {
	withChecker(t, leisurely{needs: 25 * time.Second}, func(w *world, v *Validator) {
		account := w.newKey() // With one, the queue's order is that of arrival.
		inTurn := func(count int, format string) (all []verdicts) {
			for i := range count {
				r := w.request(request.HTTP01, fmt.Sprintf(format, i))
				r.Account = account
				all = append(all, w.submit(v, r, urgent))
			}
			return all
		}
		silent := inTurn(2000, "n%d.silent.test")
		time.Sleep(5 * time.Second)
		if s := v.Stats(); s.Scarce != "sockets" || s.Connections > 400 {
			w.Fatalf("the silent sites leave %+v", s)
		}
		began, slow := time.Now(), inTurn(1, "a%d.slow.test")[0]
		prompt := append(w.challenges(v, 20, "a.test"), w.submit(v, w.request(request.HTTP01, "b.test", "c.test"), urgent))
		if noes := countNoes(prompt); noes > 0 || time.Since(began) > 2*time.Second {
			w.Errorf("prompt sites took %v, and %d failed", time.Since(began), noes)
		}
		for _, job := range silent {
			if len(job) > 0 {
				w.Fatal("a site was blamed before it had had its time")
			}
		}
		// Its glances fail, and must not put it behind these. It is in the sixth wave, and takes most of a time-out.
		inTurn(2000, "later%d.silent.test")
		if verdict := <-slow; !verdict.Yes() || time.Since(began) > 6*v.Timeout() {
			w.Errorf("after %v the slow site gets %+v", time.Since(began), verdict)
		}
	})
}

// busyHost is ownHosts, and one more that refuses every visit to the names under busy.test.
type busyHost struct {
	ownHosts
	visits *atomic.Int64
}

func (h busyHost) Take(s *Step, caller Caller) {
	switch address := netip.MustParseAddr(siteAddress); {
	case !strings.HasSuffix(s.Name, ".busy.test"):
		h.ownHosts.Take(s, caller)
	case s.Kind == LookUp:
		answer(caller, &Result{Addresses: []netip.Addr{address}})
	default:
		h.visits.Add(1)
		answer(caller, &Result{
			Failure: &challenge.Failure{Problem: request.Connection, Cause: challenge.Throttled},
			Hops:    []challenge.Hop{{Address: netip.AddrPortFrom(address, 80), Status: http.StatusTooManyRequests}},
		})
	}
}

func TestAHostThatRefusesAGlanceGetsNoMore(t *testing.T) {
	host := busyHost{visits: new(atomic.Int64)}
	withChecker(t, host, func(w *world, v *Validator) {
		for i := range 400 {
			w.submit(v, w.request(request.HTTP01, fmt.Sprintf("n%d.silent.test", i)), urgent)
		}
		time.Sleep(15 * time.Second)
		for i := range 10 {
			w.submit(v, w.request(request.HTTP01, fmt.Sprintf("n%d.busy.test", i)), urgent)
			time.Sleep(300 * time.Millisecond)
		}
		if n := host.visits.Load(); n != 1 {
			w.Errorf("it had %d visits while no socket was free", n)
		}
	})
}

func TestASlowSiteDoesNotWaitForAWaveOfSilentOnes(t *testing.T) {
	withChecker(t, leisurely{needs: 5 * time.Second}, func(w *world, v *Validator) {
		submitSilent(w, v, "n", 2000)
		time.Sleep(v.Timeout() / 2) // so that no wave is about to end
		began := time.Now()
		if verdict := <-w.submit(v, w.request(request.HTTP01, "a.slow.test"), urgent); !verdict.Yes() || time.Since(began) > 10*time.Second {
			w.Errorf("after %v it gets %+v", time.Since(began), verdict)
		}
	})
}
