package validate

import (
	"fmt"
	"testing"
	"time"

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
	} {
		run(t, title, func(w *world) {
			r := w.request(request.DNSPersist01, c.name)
			w.zone(fmt.Sprintf(`_validation-persist.%s. 0 TXT "%s; accountdigest=" "%s%s"`,
				c.at, w.config.Identities(w.policy)[0], request.AccountDigest(c.at, w.thumbprint(r), w.policy.Operators[1].URL+AccountPath+w.thumbprint(r)), c.more))
			v, _ := w.start()
			own, stranger := w.submit(v, r, urgent), w.submit(v, w.request(request.DNSPersist01, c.name), urgent)
			w.expect(own, c.want)
			w.expect(stranger, no("lacks the TXT record"))
		})
	}
}
