//go:build drill

package operator_test

import (
	"context"
	"errors"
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

// The time for a receipt is some hundred times what one takes without a flood.
func TestFloodOfStatusCallsShutsNobodyOut(t *testing.T) {
	const callers, patience = 800, 2 * time.Second
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '10s', cores = 2 }"})
	door := client.NewOperator(lab.Operator(1).URL, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: callers}})
	account, key, serial := issuertest.NewKey(), issuertest.SPKI(issuertest.NewKey()), 0
	submit := func(count int, within time.Duration) (ids []request.ID) {
		reqs := make([]*request.Request, count)
		for i := range reqs {
			serial++
			reqs[i] = &request.Request{Batch: lab.Policy.OpenBatch(time.Now()), Method: request.DNS01, Key: key, Names: []string{fmt.Sprintf("flood%d.test", serial)}}
		}
		if err := request.Sign(lab.Policy, account, reqs...); err != nil {
			t.Fatal(err)
		}
		// Only the first must have its receipt, which follows its verdicts.
		challenges, err := client.Challenges(lab.Policy, reqs[0])
		must(t, err)
		must(t, lab.Sites.AddRecord(fmt.Sprintf("_acme-challenge.%s TXT %q", reqs[0].Names[0], request.TXTValue(challenges[0].KeyAuthorization))))
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		isChecking := func(err error) bool {
			problem, ok := errors.AsType[*api.RetryError](err)
			return ok && problem.Checking
		}
		_, errs, err := door.Submit(ctx, reqs...)
		for err == nil && isChecking(errs[0]) {
			_, errs, err = door.Submit(ctx, reqs...)
		}
		if err != nil || errs[0] != nil {
			t.Fatalf("request %d has no receipt: %v %v", serial, err, errs)
		}
		for _, r := range reqs {
			ids = append(ids, r.ID(lab.Policy))
		}
		return ids
	}

	ids := submit(api.MaxBulk, lab.Policy.Period) // for the flood to ask about
	var flood sync.WaitGroup
	t.Cleanup(flood.Wait)
	for range callers {
		flood.Go(func() {
			for t.Context().Err() == nil {
				_, _, _ = door.Statuses(t.Context(), ids, 0) // The flood cares for no answer.
			}
		})
	}
	for end := time.Now().Add(lab.Policy.Period); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		submit(1, patience)
	}
}
