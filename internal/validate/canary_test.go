package validate

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
)

// The resolver loses its trust anchor just as it is asked about a name, between two of the canary's probes.
func TestAnAnswerWaitsForProofOfDNSSEC(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var restarted atomic.Bool
	w.change(func() {
		w.tamper = func(m *dns.Msg, _ bool) bool {
			if m.Question[0].Name == "a.test." {
				restarted.Store(true)
			}
			m.AuthenticatedData = m.Question[0].Name == "test." && !restarted.Load()
			return true
		}
	})
	v, _ := w.start()
	w.expect(w.submit(v, w.honestSites("b.test"), urgent), outcome{})
	w.must(v.prober.resolver.Validates(t.Context()))
	before := v.Stats().Attempts
	c := w.submit(v, w.honestSites("a.test"), urgent)
	w.await("the name has been tried again", func() bool { return len(c) > 0 || v.Stats().Attempts > before+1 })
	if len(c) > 0 {
		t.Errorf("the resolver was believed: %+v", <-c)
	}
}

func TestASilentResolverIsNoticedWhileNothingFails(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Timeout.Duration = time.Second
	var probes atomic.Int32
	w.tamperWith("test.", dns.TypeSOA, func(*dns.Msg, bool) bool { return probes.Add(1) > 0 })
	v, _ := w.start()
	w.await("the first probes are over", func() bool { return probes.Load() > 1 })
	w.change(func() { w.tamper = silence })
	began := time.Now()
	if w.await("the canary has noticed", v.Failing); time.Since(began) > idleGap*2/3 {
		t.Errorf("that took %v", time.Since(began))
	}
}

func TestNoVerdictWithoutDNSSEC(t *testing.T) {
	t.Parallel()
	for name, public := range map[string]bool{"the resolver stops validating": false, "a public CA's has never validated": true} {
		run(t, name, func(w *world) {
			var validating atomic.Bool
			var probes atomic.Int32
			validating.Store(!public)
			w.tamperWith("test.", dns.TypeSOA, func(m *dns.Msg, _ bool) bool {
				m.AuthenticatedData = validating.Load()
				probes.Add(1)
				return true
			})
			name := "a.test"
			if public {
				w.policy.TestSuffixes, w.config.CanaryZone, name = nil, "test", "example.com"
				w.config.BlockedKeys = []string{writeBlocklist(t, minBlocked)}
			}
			v, _ := w.start()
			if !public {
				w.await("the zone has been vouched for", func() bool { return probes.Load() > 0 })
				validating.Store(false)
				w.await("the canary has noticed", v.Failing)
			}
			c := w.submit(v, w.honestSites(name), urgent)
			w.await("the name has been tried", func() bool { return v.Stats().Attempts > 0 })
			if len(c) > 0 || len(w.dials()) > 0 {
				w.Fatal("the resolver was believed")
			}
			validating.Store(true)
			w.expect(c, outcome{})
		})
	}
}
