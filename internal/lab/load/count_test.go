package load

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

func TestWhoCountsAsTurnedAway(t *testing.T) {
	inLine, noPlace := &api.RetryError{InLine: true}, &api.RetryError{}
	answered := func(errs ...error) func(*orderer) {
		return func(o *orderer) {
			for _, err := range errs {
				o.noteCall(client.Exchange{Submission: true, IDs: []request.ID{{}}, Statuses: []*api.Status{nil}, Errs: []error{err}})
			}
		}
	}
	for name, c := range map[string]struct {
		meets              func(*orderer)
		putOff, turnedAway int
	}{
		"a receipt":               {answered(nil), 0, 0},
		"a door that is down":     {answered(errors.New("refused"), nil), 0, 0},
		"a place in line":         {answered(inLine, inLine, nil), 1, 0},
		"no place, twice":         {answered(noPlace, noPlace, nil), 1, 1},
		"no place, and then one":  {answered(noPlace, inLine, nil), 1, 1},
		"a place that is dropped": {answered(inLine, noPlace, nil), 1, 1},
		"a whole call refused":    {func(o *orderer) { o.noteCall(client.Exchange{Submission: true, IDs: []request.ID{{}}, Err: noPlace}) }, 1, 1},
		"an ACME call refused": {func(o *orderer) {
			_ = o.persist(t.Context(), 1, time.Now(), func(int) error {
				return &acmeclient.Problem{Status: http.StatusServiceUnavailable, RetryAfter: time.Second}
			})
		}, 1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			o := newOrderer(t, scenario.Certbot)
			o.submitting.Store(request.ID{}, o.errand)
			c.meets(o)
			o.offered(o.errand)
			if got := o.counts.Class(o.Class.Name, true); got.PutOff != c.putOff || got.TurnedAway != c.turnedAway {
				t.Errorf("%s: %d put off and %d turned away, want %d and %d", name, got.PutOff, got.TurnedAway, c.putOff, c.turnedAway)
			}
		})
	}
}
