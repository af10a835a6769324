package validate

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestARevocationNeedsItsOwnChallengeAndNoCAA(t *testing.T) {
	revoking := &request.Revocation{List: revocation.New([]revocation.Range{revocation.One(256)}, nil)}
	run(t, "a key and a CA that are no longer allowed", func(w *world) {
		w.zone(`a.test. CAA 0 issue "other.example"`)
		r := w.request(request.HTTP01, "a.test")
		r.Revocation, r.Key = revoking, r.Account
		w.site("a.test", w.honest(r, "a.test"))
		w.check(r, outcome{})
		if seen, err := observe.ForName(w.dir, "a.test"); len(seen) != 1 || !seen[0].ControlOnly {
			w.Errorf("its evidence looks like that for a certificate: %+v, %v", seen, err)
		}
	})
	run(t, "the response for a certificate", func(w *world) {
		r := w.honestSites("a.test")
		r.Revocation = revoking
		w.check(r, outcome{problem: request.Unauthorized, detail: "404"})
	})
}
