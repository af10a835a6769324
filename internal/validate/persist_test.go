package validate

import (
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/request"
)

func TestDNSPersist01(t *testing.T) {
	t.Parallel()
	no := func(detail string) outcome { return outcome{problem: request.Unauthorized, detail: detail} }
	until := func(d time.Duration) string { return fmt.Sprint("; persistUntil=", time.Now().Add(d).Unix()) }
	for title, c := range map[string]struct {
		name, at, more string
		want           outcome
	}{
		"its own record":             {"a.test", "a.test", until(9 * time.Hour), outcome{}},
		"a wildcard":                 {"*.a.test", "a.test", "; policy=wildcard", outcome{}},
		"a subdomain":                {"x.y.a.test", "a.test", "; policy=wildcard", outcome{}},
		"a wildcard with no policy":  {"*.a.test", "a.test", "", no("policy=wildcard")},
		"a subdomain with no policy": {"x.a.test", "a.test", "", no("policy=wildcard")},
		"a child's record":           {"a.test", "x.a.test", "; policy=wildcard", no("lacks the TXT record")},
		"a registry's record":        {"a.test", "test", "; policy=wildcard", no("lacks the TXT record")},
		"one that a pass outlives":   {"a.test", "a.test", until(7 * time.Hour), no("under 8 hours")},
		"one that a slice outlives":  {"a.test", "a.test", until(470 * time.Minute), no("under 8 hours")},
		"tabs for spaces":            {"*.a.test", "a.test", `;\009policy=wildcard\009`, outcome{}},
	} {
		run(t, title, func(w *world) {
			r := w.request(request.DNSPersist01, c.name)
			w.persist(r, c.at, c.more)
			v, _ := w.start()
			own, stranger := w.submit(v, r, urgent), w.submit(v, w.request(request.DNSPersist01, c.name), urgent)
			w.expect(own, c.want)
			w.expect(stranger, no("lacks the TXT record"))
		})
	}
}

func (w *world) persist(r *request.Request, at, more string) {
	w.zone(fmt.Sprintf(`_validation-persist.%s. 0 TXT "%s; accountdigest=" "%s%s"`,
		at, w.config.Identities(w.policy)[0], request.AccountDigest(at, w.thumbprint(r), w.policy.Operators[1].URL+AccountPath+w.thumbprint(r)), more))
}

func TestARefusalSpeaksOfTheAccountsOwnRecord(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	r := w.request(request.DNSPersist01, "x.a.test")
	w.zone(fmt.Sprintf(`_validation-persist.x.a.test. 0 TXT "%s; accounturi=x"`, w.config.Identities(w.policy)[0]))
	w.persist(r, "a.test", "; policy=wildcard; persistUntil=1")
	w.check(r, outcome{problem: request.Unauthorized, detail: "persistUntil"})
}

// A worker's own list of suffixes may be older than its operator's.
func TestACheckerClimbsOnlyAsFarAsItIsTold(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	r := w.request(request.DNSPersist01, "shop.pages.test")
	w.persist(r, "pages.test", "; policy=wildcard")
	v, _ := w.start()
	for domain, passes := range map[string]bool{"pages.test": true, "shop.pages.test": false, "": false} {
		results := make(chan *Result, 1)
		v.prober.Take(&Step{
			Timeout: time.Minute, Name: r.Names[0], Method: r.Method, Thumbprint: w.thumbprint(r), Account: w.thumbprint(r), Domain: domain,
		}, whenDone(func(r *Result) { results <- r }))
		if failure := (<-results).Failure; (failure == nil) != passes {
			t.Errorf("up to %q: %+v", domain, failure)
		}
	}
}

func TestASilentLevelHidesNoOthersRecord(t *testing.T) {
	t.Parallel()
	for silent, at := range map[string]string{"www.a.test": "a.test", "a.test": "www.a.test"} {
		run(t, silent, func(w *world) {
			r := w.request(request.DNSPersist01, "www.a.test")
			w.persist(r, at, "; policy=wildcard")
			w.tamperWith(persistLabel+silent+".", dns.TypeTXT, silence)
			w.check(r, outcome{})
		})
	}
}

func TestATabHidesNoEndDate(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	r := w.request(request.DNSPersist01, "a.test")
	w.persist(r, "a.test", `; policy=wildcard\009persistUntil=1`)
	w.check(r, outcome{problem: request.Unauthorized, detail: "not written as"})
}
