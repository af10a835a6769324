//go:build drill

package drill

import (
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/request"
)

// The crowd takes every place for a parked poll, so that the clients' polls are answered at once.
func TestStockClientsWaitInACrowd(t *testing.T) {
	t.Parallel()
	const crowd = 600
	lab := startLab(t, labtest.Options{TLS: true, Scenario: "[consortium]\nperiod = \"30s\"\nlifetime = 6\ninstant = false\nopen_files = 400\n"})
	door := lab.Operator(1)
	a := must(must(acmeclient.Dial(t.Context(), newOwner(t, lab, 1, "crowd.test").trustingClient(), door.ACME)).Register(t.Context(), newKey()))
	o := must(a.NewOrder(t.Context(), "crowd.test"))
	token := must(a.Challenge(t.Context(), o.Authorizations[0], request.DNS01)).Token
	check(t, lab.Sites.AddRecord(txtRecord("crowd.test", request.TXTValue(request.KeyAuthorization(token, path.Base(a.URL))))))
	check(t, a.Validate(t.Context(), o, request.DNS01))
	if closes := lab.Policy.Close(lab.Policy.OpenBatch(time.Now())); time.Until(closes) < 20*time.Second {
		pace.Until(t.Context(), closes.Add(time.Second))
	}
	check(t, a.Finalize(t.Context(), o, newKey()))

	var running sync.WaitGroup
	var unheld atomic.Int32
	defer func() {
		if running.Wait(); unheld.Load() == 0 {
			t.Error("every poll of the crowd was held")
		}
	}()
	for range crowd {
		running.Go(func() { poll(t, a, o.URL, &unheld) })
		must(a.Post(t.Context(), o.Authorizations[0], nil, nil)) // which spaces them out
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

// poll follows Retry-After until the order is valid, and counts an answer that was not held.
func poll(t *testing.T, a *acmeclient.Account, url string, unheld *atomic.Int32) {
	o, began := &acmeclient.Order{URL: url}, time.Now()
	err := a.Poll(t.Context(), o)
	if err == nil && o.Status == "processing" && time.Since(began) < 15*time.Second {
		unheld.Add(1)
	}
	if err == nil {
		_, err = a.Collect(t.Context(), o)
	}
	if err != nil {
		t.Errorf("one of the crowd: %v", err)
	}
}
