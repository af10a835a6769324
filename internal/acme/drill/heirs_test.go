//go:build drill

package drill

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

// Door 1 is one of its order's five validators, signs nothing, and dies for good. Operator 6 cannot see the site. So the
// order stays short until operator 7, which passed it and never saw its request, is back.
func TestADeadDoorsOrderIsMendedAfterPowerCuts(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		consortium string
		pruned     bool
	}{
		"from its parcel":           {consortium: "period = '1h'"},
		"without instant":           {consortium: "period = '20s', lifetime = 48, instant = false"},
		"once its parcel is pruned": {consortium: "period = '1h'", pruned: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lab := labtest.Start(t, labtest.Options{Hooks: true, Scenario: fmt.Sprintf(
				"liar = [{ operator = 1, lies = ['never-sign'] }]\nconsortium = { timeout = '5s', %s }", c.consortium)})
			id := orphanAnOrder(t, lab)
			cutPowerOfMenders(t, lab)
			if c.pruned {
				orderUntilPruned(t, lab)
				cutPowerOfMenders(t, lab)
			}
			var status *api.Status
			ask := func() (err error) {
				status, err = client.NewOperator(lab.Operator(2).URL, nil).Status(t.Context(), id, 0)
				return err
			}
			if check(t, ask()); status.Certificate != nil || len(status.Entries) != 1 {
				t.Fatalf("before operator 7 is back, it has the entries %v: %s", status.Entries, status.Detail)
			}
			check(t, lab.Operator(7).Start())
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			if !pace.Poll(ctx, time.Second, func() bool { return ask() == nil && status.Certificate != nil }) {
				t.Fatalf("it is not mended: %+v", status)
			}
		})
	}
}

func registerAt(t *testing.T, lab *rig.Rig, door int) *acmeclient.Account {
	return must(must(acmeclient.Dial(t.Context(), http.DefaultClient, lab.Operator(door).ACME)).Register(t.Context(), newKey()))
}

// validateByDNS returns an order that is ready, and the record that proved it.
func validateByDNS(ctx context.Context, lab *rig.Rig, a *acmeclient.Account, name string) (o *acmeclient.Order, record string, err error) {
	if o, err = a.NewOrder(ctx, name); err != nil {
		return nil, "", err
	}
	c, err := a.Challenge(ctx, o.Authorizations[0], request.DNS01)
	if err != nil {
		return nil, "", err
	}
	record = txtRecord(name, request.TXTValue(request.KeyAuthorization(c.Token, must(request.Thumbprint(spki(a.Key))))))
	if err := lab.Sites.AddRecord(record); err != nil {
		return nil, "", err
	}
	return o, record, a.Validate(ctx, o, request.DNS01)
}

// orphanAnOrder leaves operators 1 and 7 down.
func orphanAnOrder(t *testing.T, lab *rig.Rig) request.ID {
	a := registerAt(t, lab, 1)
	check(t, lab.Sites.BreakResolver(6, true))
	o, record, err := validateByDNS(t.Context(), lab, a, "orphan.test")
	check(t, err)
	time.Sleep(3 * time.Second) // for the last to pass it
	check(t, lab.Sites.RemoveRecord(record))
	lab.Operator(7).Kill()
	if closes := lab.Policy.Close(lab.Policy.OpenBatch(time.Now())); time.Until(closes) < 17*time.Second {
		pace.Until(t.Context(), closes.Add(time.Second)) // A door that lives to see its entry's close can complete it.
	}
	check(t, a.Finalize(t.Context(), o, newKey()))
	lab.Operator(1).Kill()
	check(t, lab.Sites.BreakResolver(6, false))
	return o.Request
}

func cutPowerOfMenders(t *testing.T, lab *rig.Rig) {
	check(t, must(lab.Strike(scenario.Event{Action: scenario.PowerCut, Operators: []int{2, 3, 4, 5, 6}}))())
	for _, n := range lab.Operators[1:6] {
		check(t, n.AwaitReady(t.Context()))
	}
}

// orderUntilPruned keeps slices coming until each validator has pruned the first segment of its write-ahead log.
func orderUntilPruned(t *testing.T, lab *rig.Rig) {
	var segments []string
	for _, n := range lab.Operators[1:5] {
		segments = append(segments, must(filepath.Glob(filepath.Join(n.Data, "wal", "*.wal")))[0])
	}
	var owners sync.WaitGroup
	defer owners.Wait()
	ctx, enough := context.WithTimeout(t.Context(), 8*time.Minute)
	defer enough()
	a := registerAt(t, lab, 2)
	for i := 0; len(segments) > 0; i++ {
		if !pace.For(ctx, time.Second/2) {
			t.Fatalf("%v are not pruned", segments)
		}
		owners.Go(func() {
			if o, _, err := validateByDNS(ctx, lab, a, fmt.Sprint(i, ".other.test")); err == nil {
				_ = a.Finalize(ctx, o, newKey()) // Only its slice matters.
			}
		})
		if _, err := os.Stat(segments[0]); os.IsNotExist(err) {
			segments = segments[1:]
		}
	}
}
