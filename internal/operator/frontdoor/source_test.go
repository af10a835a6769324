package frontdoor_test

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
)

// from returns a door as another source sees it.
func from(address string, door http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.RemoteAddr = address
		door.ServeHTTP(w, r)
	})
}

func TestOneSourceCannotFillABatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := issuertest.New(t, policy.Policy{})
		door := frontdoor.New(issuer.Policy, validate.DefaultRules(issuer.Policy), issuer, time.Now, 2)
		submit := func(door http.Handler, code int, names ...string) api.Problem {
			t.Helper()
			return decode[api.Problem](t, call(door, api.PathRequests, submission(issuer.Requests(names...)...)), code)
		}
		submit(door, 200, "a.test", "b.test")
		if problem := submit(door, 503, "c.test"); problem.RetryAfter < issuer.Policy.Period.Seconds() {
			t.Errorf("got %+v", problem)
		}
		submit(from("198.51.100.1:1", door), 200, "c.test")
		time.Sleep(issuer.Policy.Period)
		submit(door, 200, "d.test", "e.test")
	})
}

func TestRefusalCostsNoAllowance(t *testing.T) {
	issuer := stuck{issuertest.New(t, policy.Policy{}), make(chan struct{}), errors.New("it reached the issuer")}
	close(issuer.release)
	door := frontdoor.New(issuer.Policy, validate.DefaultRules(issuer.Policy), issuer, time.Now, 1)
	for range 2 {
		decode[api.Problem](t, call(door, api.PathRequests, submission(issuer.Requests("a.test")...)), 500)
	}
}
