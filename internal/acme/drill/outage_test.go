//go:build drill

package drill

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/request"
)

// All stop before the close that would complete the order's entry. Five that passed it come back past the
// horizon of their indexes, and only four of those are its validators.
func TestAnOrderIsMendedAfterAnOutageOfThreeLifetimes(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: "consortium = { period = '10s', lifetime = 3, instant = false }"})
	ctx, name, p := t.Context(), "outage.test", lab.Policy
	a := must(must(acmeclient.Dial(ctx, http.DefaultClient, lab.Operator(1).ACME)).Register(ctx, newKey()))
	time.Sleep(time.Until(p.Close(p.OpenBatch(time.Now())).Add(time.Second))) // A whole batch is ahead.
	o := must(a.NewOrder(ctx, name))
	token := must(a.Challenge(ctx, o.Authorizations[0], request.DNS01)).Token
	check(t, lab.Sites.AddRecord(txtRecord(name, request.TXTValue(request.KeyAuthorization(token, must(request.Thumbprint(spki(a.Key))))))))
	check(t, a.Validate(ctx, o, request.DNS01))
	time.Sleep(time.Second) // for the last to pass it
	lab.Operator(7).Kill()
	check(t, a.Finalize(ctx, o, newKey()))
	for number := 1; number <= 6; number++ {
		lab.Operator(number).Kill()
	}
	time.Sleep(3 * time.Duration(p.Lifetime) * p.Period)
	for _, number := range []int{1, 2, 3, 4, 7} {
		check(t, lab.Operator(number).Start())
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for ctx.Err() == nil && o.Status == "processing" {
		time.Sleep(time.Second)
		_ = a.Poll(ctx, o) // The door may still be starting.
	}
	status := must(client.NewOperator(lab.Operator(1).URL, nil).Status(t.Context(), o.Request, 0))
	if o.Status != "valid" || len(status.Entries) != 2 || status.Entries[1].Batch < status.Entries[0].Batch+3*p.Lifetime {
		t.Errorf("the order is %s, with the entries %v: %s", o.Status, status.Entries, status.Detail)
	}
}
