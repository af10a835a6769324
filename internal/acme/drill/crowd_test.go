//go:build drill

package drill

import (
	"io"
	"net/http"
	"path"
	"regexp"
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/request"
)

// The crowd takes every place for a parked poll, so that the clients' answers come late.
func TestStockClientsWaitInACrowd(t *testing.T) {
	t.Parallel()
	const crowd = 600
	lab := labtest.Start(t, labtest.Options{TLS: true, Scenario: "[consortium]\nperiod = \"60s\"\nopen_files = 400\n"})
	door := lab.Operator(1)
	a := must(must(acmeclient.Dial(t.Context(), newOwner(t, lab, 1, "crowd.test").trustingClient(), door.ACME)).Register(t.Context(), newKey()))
	o := must(a.NewOrder(t.Context(), "crowd.test"))
	token := must(a.Challenge(t.Context(), o.Authorizations[0], request.DNS01)).Token
	check(t, lab.Sites.AddRecord(txtRecord("crowd.test", request.TXTValue(request.KeyAuthorization(token, path.Base(a.URL))))))
	check(t, a.Validate(t.Context(), o, request.DNS01))
	check(t, a.Finalize(t.Context(), o, newKey()))

	var running sync.WaitGroup
	defer running.Wait()
	for range crowd {
		running.Go(func() { pollEagerly(t, a, o.URL) })
		must(a.Post(t.Context(), o.Authorizations[0], nil, nil)) // which spaces them out
	}
	metrics, err := http.Get(door.Admin + "/metrics")
	check(t, err)
	defer metrics.Body.Close()
	if !regexp.MustCompile(`late_answers{listener="public"} \d{3}`).Match(must(io.ReadAll(metrics.Body))) {
		t.Error("hardly any answer is late")
	}
	for name, setUp := range map[string]setUp{"certbot": certbot, "lego": lego, "dehydrated": dehydrated, "caddy": caddy} {
		running.Go(func() {
			t.Run(name, func(t *testing.T) {
				o := newOwner(t, lab, 1, name+".test")
				names, run := setUp(o)
				o.verify(run(false), names...)
			})
		})
	}
}

func pollEagerly(t *testing.T, a *acmeclient.Account, url string) {
	for o := (&acmeclient.Order{URL: url}); o.Status != "valid"; {
		if err := a.Poll(t.Context(), o); err != nil {
			t.Errorf("one of the crowd: %v", err)
			return
		}
	}
}
