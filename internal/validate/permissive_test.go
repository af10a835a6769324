package validate

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/request"
)

const (
	permit = ` CAA 0 issue "lantern.test"`
	digest = " 2 0000000000000000000000000000000000000000000000000000000000000000"
)

// permissive has the resolver verify every answer but those of some types for one name, which it passes on.
func (w *world) permissive(name string, qtypes ...uint16) {
	w.change(func() {
		w.tamper = func(m *dns.Msg, _ bool) bool {
			m.AuthenticatedData = m.Question[0].Name != name || !slices.Contains(qtypes, m.Question[0].Qtype)
			return true
		}
	})
}

func TestUnverifiedCAAOfASignedZone(t *testing.T) {
	t.Parallel()
	bogus := outcome{problem: request.DNS, detail: "a.test is signed", retried: true}
	for name, c := range map[string]struct {
		records []string
		want    outcome
	}{
		"a forged record":       {[]string{"DS 1 13" + digest, permit}, bogus},
		"a forged denial":       {[]string{"DS 1 13" + digest, "NSEC3PARAM 1 0 0 -"}, bogus},
		"an unsigned zone":      {[]string{permit}, outcome{}},
		"an unknown algorithm":  {[]string{"DS 1 253" + digest, permit}, outcome{}},
		"a denial with a price": {[]string{"DS 1 13" + digest, "NSEC3PARAM 1 0 500 -"}, outcome{}},
	} {
		run(t, name, func(w *world) {
			for _, record := range c.records {
				w.zone("a.test. " + record)
			}
			w.permissive("a.test.", dns.TypeCAA, dns.TypeSOA)
			w.check(w.honestSites("www.a.test"), c.want)
		})
	}
	run(t, "an alias at the top of the zone", func(w *world) {
		signer, _ := dns.NewRR("a.test. DS 1 13" + digest)
		w.zone("a.test. CNAME b.test.", "b.test."+permit)
		w.tamperWith("a.test.", dns.TypeDS, func(m *dns.Msg, _ bool) bool {
			m.AuthenticatedData, m.Answer = true, []dns.RR{signer}
			return true
		})
		fromParent := w.tamper
		both := func(m *dns.Msg, tcp bool) bool {
			m.AuthenticatedData = m.Question[0].Qtype == dns.TypeCNAME
			return fromParent(m, tcp)
		}
		w.change(func() { w.tamper = both })
		w.check(w.honestSites("www.a.test"), outcome{})
	})
	run(t, "below the top of the zone", func(w *world) {
		w.zone("www.a.test." + permit)
		w.permissive("www.a.test.", dns.TypeCAA)
		w.check(w.honestSites("www.a.test"), bogus)
	})
}

// The resolver comes back in permissive mode just as it is asked about a name, between two of the canary's probes.
func TestAPermissiveResolverGetsNoVerdict(t *testing.T) {
	t.Parallel()
	for _, method := range []request.Method{request.HTTP01, request.DNS01} {
		for kind, public := range map[string]bool{"a lab with the anchor": false, "a public CA": true} {
			run(t, kind+", "+method.String(), func(w *world) {
				name := "www.a.test"
				if public {
					w.policy.TestSuffixes, w.config.CanaryZone, name = nil, "test", "www.example.com"
					w.config.BlockedKeys = []string{writeBlocklist(t, minBlocked)}
				} else {
					w.zone(resolver.MarkerName + " TXT anchored")
				}
				var permissive, mended atomic.Bool
				w.change(func() {
					w.tamper = func(m *dns.Msg, _ bool) bool {
						asked := m.Question[0]
						forged := asked.Name == name+"." && asked.Qtype == dns.TypeA || asked.Name == "_acme-challenge."+name+"."
						if m.AuthenticatedData = !forged && asked.Name != resolver.BogusName; forged {
							permissive.Store(true)
						}
						if asked.Name == resolver.BogusName && permissive.Load() && !mended.Load() {
							m.Rcode, m.RecursionAvailable = dns.RcodeNameError, true
						}
						return true
					}
				})
				r := w.request(method, name)
				w.site(name, w.honest(r, name))
				w.zone("_acme-challenge." + name + ". TXT " + w.txtValue(r, name))
				v, _ := w.start()
				w.must(v.prober.resolver.Validates(t.Context()))
				w.must(ProbeDNSSEC(t.Context(), w.policy, w.config))
				c := w.submit(v, r, urgent)
				w.await("the name has been tried again", func() bool { return len(c) > 0 || v.Failing() && v.Stats().Attempts > 1 })
				if len(c) > 0 {
					w.Fatalf("the resolver was believed: %+v", <-c)
				}
				if err := ProbeDNSSEC(t.Context(), w.policy, w.config); !errors.Is(err, errPermissive) {
					w.Errorf("the probe says %v", err)
				}
				mended.Store(true)
				w.expect(c, outcome{})
			})
		}
	}
}

func TestABrokenBogusZoneShowsNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.zone(resolver.MarkerName + " TXT anchored")
	w.change(func() {
		w.tamper = func(m *dns.Msg, _ bool) bool {
			if m.AuthenticatedData = true; m.Question[0].Name == resolver.BogusName {
				m.Rcode = dns.RcodeServerFailure
			}
			return true
		}
	})
	if ProbeDNSSEC(t.Context(), w.policy, w.config) == nil {
		t.Error("a SERVFAIL that does not come of validation passes for a refusal")
	}
}
