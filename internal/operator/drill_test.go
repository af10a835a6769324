//go:build drill

package operator_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/request"
)

// An owner at the flooded door is timed against one at another door, and against the clock, since a flood could slow all doors alike.
func TestFloodOfStatusCallsShutsNobodyOut(t *testing.T) {
	const callers, patience, owners = 800, 2 * time.Second, 10
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '10s', lifetime = 12, cores = 2 }"})
	door := client.NewOperator(lab.Operator(1).URL, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: callers}})
	account, requests, ids := issuertest.NewKey(), make([]*request.Request, api.MaxBulk), make([]request.ID, api.MaxBulk)
	for i := range requests { // for the flood to ask about
		requests[i] = order(t, lab, account, true, fmt.Sprintf("flood%d.test", i))
		ids[i] = requests[i].ID(lab.Policy)
	}
	for _, ack := range client.New(lab.Policy, client.Options{}).Submit(t.Context(), 1, requests...) {
		must(t, ack.Err)
	}
	var flood sync.WaitGroup
	t.Cleanup(flood.Wait)
	for range callers {
		flood.Go(func() {
			for t.Context().Err() == nil {
				_, _, _ = door.Statuses(t.Context(), ids, 0) // The flood cares for no answer.
			}
		})
	}
	for owner := range owners {
		var served [2]time.Time
		var both sync.WaitGroup
		began := time.Now()
		for i := range served {
			r := order(t, lab, account, true, fmt.Sprintf("owner%d-%d.test", owner, i))
			both.Go(func() {
				if status, err := send(t.Context(), client.NewOperator(lab.Operator(1+i).URL, nil), r); err != nil || status.State != api.Included {
					t.Errorf("door %d gives %+v, %v", 1+i, status, err)
				}
				served[i] = time.Now()
			})
		}
		both.Wait()
		if late := served[0].Sub(served[1]); late > patience {
			t.Errorf("owner %d waited %v longer at the flooded door", owner, late)
		}
		if took := served[0].Sub(began); took > patience {
			t.Errorf("owner %d waited %v", owner, took)
		}
	}
}
