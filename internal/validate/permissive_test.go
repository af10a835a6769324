package validate

import (
	"errors"
	"slices"
	"testing"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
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

func TestKnownBugPermissiveResolverPassesAForgedAddress(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.zone("a.test. DS 1 13" + digest)
	w.permissive("www.a.test.", dns.TypeA)
	v, _ := w.start()
	var failure error
	if verdict := w.next(w.submit(v, w.honestSites("www.a.test"), urgent)); verdict.Yes() {
		failure = errors.New("a yes rests on an address in a signed zone that the resolver did not verify")
	}
	knownbug.Shows(t, failure)
}
