//go:build drill

package operator_test

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/request"
)

func TestADoorThatHasHadItsShareOfThreeDisksOnlyRevokes(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '3s', lifetime = 20, cores = 2, capacity = 1_000_000 }", Hooks: true})
	for _, n := range lab.Operators {
		n.SetFree(100e9) // or other tests' files would move the shares
	}
	c, account := client.New(lab.Policy, client.Options{}), issuertest.NewKey()
	submit := func(door int, r *request.Request) error {
		_, err := send(t.Context(), client.NewOperator(lab.Operator(door).URL, http.DefaultClient), r)
		return err
	}

	for _, number := range []int{5, 6, 7} {
		n := lab.Operator(number)
		must(t, n.Stop())
		path := filepath.Join(n.Data, "rations")
		saved, err := os.ReadFile(path)
		must(t, err)
		// Door 1 takes a little more than the steady rate until it owes 2 MiB a batch.
		l := ration.Open(saved)
		for batch := uint64(0); ; batch ^= 1 {
			if l.Turn(lab.Policy, batch, 20e9); l.Left(1) < -2<<20 {
				break
			}
			l.Owe(1, ration.Cost{Bytes: 100 << 20})
		}
		must(t, os.WriteFile(path, l.Marshal(), 0o600))
		must(t, n.Start())
		must(t, n.AwaitReady(t.Context()))
	}
	for _, n := range lab.Operators {
		awaitAnswer(t, n.Admin+"/metrics", http.StatusOK, "lantern_spare_operators 2")
	}
	time.Sleep(lab.Policy.Period)

	if err := submit(1, order(t, lab, account, true, "a.test")); err == nil || !strings.Contains(err.Error(), "share of the operators' disks") {
		t.Errorf("door 1 says %v", err)
	}
	r := order(t, lab, account, true, "b.test")
	must(t, submit(2, r))
	revocation, err := c.NewRevocation(t.Context(), client.Revocation{Certificate: awaitOutcome(t, lab, 1, r.ID(lab.Policy)).Certificate, Signer: account})
	must(t, err)
	must(t, submit(1, revocation))
	must(t, c.Wait(t.Context(), revocation)[0].Err)
	if log := lab.Operator(5).LogTail(200); !strings.Contains(log, "have used their shares") {
		t.Errorf("the operator does not say so: %s", log)
	}
}

func TestAKillForgetsNoDoorsBurst(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { operators = 4, period = '1h', cores = 1 }"})
	submit(t, lab, "a.test")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	pace.Poll(ctx, 100*time.Millisecond, func() bool {
		saved, _ := os.ReadFile(filepath.Join(lab.Operator(2).Data, "rations"))
		return ration.Open(saved).Spent(1) > 0
	})
	if ctx.Err() != nil {
		t.Error("a minute later, the charge is still only in memory")
	}
}
