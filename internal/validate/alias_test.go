package validate

import (
	"testing"

	"github.com/lantern-trust/lantern/request"
)

// A name that has a CNAME can have no other record, so a reason must say where the records are.
func TestAReasonNamesTheTargetOfAnAlias(t *testing.T) {
	t.Parallel()
	const at = "at c.test, a CNAME's target: "
	for name, c := range map[string]struct {
		method  request.Method
		alias   string
		record  string
		problem request.Problem
	}{
		"CAA":                  {request.HTTP01, "www.a.test.", `CAA 0 issue ";"`, request.CAA},
		"CAA above":            {request.DNS01, "a.test.", `CAA 0 issue ";"`, request.CAA},
		"no address":           {request.HTTP01, "www.a.test.", "TXT other", request.DNS},
		"a private address":    {request.HTTP01, "www.a.test.", "A 10.0.0.1", request.Connection},
		"no TXT record":        {request.DNS01, "_acme-challenge.www.a.test.", "MX 1 a.test.", request.DNS},
		"a wrong one":          {request.DNS01, "_acme-challenge.www.a.test.", "TXT old", request.IncorrectResponse},
		"no persistent record": {request.DNSPersist01, "_validation-persist.www.a.test.", "TXT other", request.Unauthorized},
		"a bad persistent one": {request.DNSPersist01, "_validation-persist.a.test.", "TXT lantern.test", request.Unauthorized},
	} {
		run(t, name, func(w *world) {
			w.zone(c.alias+" CNAME b.test.", "b.test. CNAME c.test.", "c.test. "+c.record)
			w.check(w.request(c.method, "www.a.test"), outcome{problem: c.problem, detail: at})
		})
	}
}
