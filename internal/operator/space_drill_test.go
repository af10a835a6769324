//go:build drill

package operator_test

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/request"
)

// Every operator's disk is short, so nothing here rests on five that have room.
func TestShortDisksShedSaySoAndGoOnRevoking(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '2s', cores = 2 }", Hooks: true})
	c, door := client.New(lab.Policy, client.Options{}), client.NewOperator(lab.Operator(1).URL, http.DefaultClient)
	await := func(what string, done func() bool) {
		t.Helper()
		for end := time.Now().Add(time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("a minute has passed, and not this: %s", what)
			}
		}
	}
	leave := func(free uint64, problem string) {
		t.Helper()
		for _, n := range lab.Operators {
			n.SetFree(free)
		}
		for _, n := range lab.Operators {
			await(n.Name+" says: "+problem, func() bool {
				health, _ := n.Health(t.Context()) // It comes with a 503.
				return strings.Contains(strings.Join(health.Problems, "\n"), problem)
			})
		}
	}
	has := func(pattern string) bool {
		return slices.ContainsFunc(lab.Operators, func(n *cluster.Node) bool {
			files, err := filepath.Glob(filepath.Join(n.Data, "observations", pattern))
			must(t, err)
			return len(files) > 0
		})
	}

	leave(5e9, "takes less from large senders")
	certificate := awaitCompact(t, lab, 1, submit(t, lab, "good.test")).Certificate
	refusal(t, lab, order(t, lab, issuertest.NewKey(), false, "bad.test"))
	await("the failure has notes", func() bool { return has("*.notes.*") })

	leave(1e9, "signs and revokes, and takes no new certificates")
	await("the notes are shed", func() bool { return !has("*.notes.*") })
	if !has("*.zst") {
		t.Error("the evidence is shed too")
	}
	account := issuertest.NewKey()
	order, err := c.NewRequest(account.Public(), issuertest.SPKI(issuertest.NewKey()), request.DNS01, "late.test")
	must(t, err)
	must(t, request.Sign(lab.Policy, account, order))
	await("the door refuses certificates", func() bool {
		_, errs, _ := door.Submit(t.Context(), order)
		return strings.Contains(fmt.Sprint(errs), "share of the operators' disks")
	})

	// Of the ways to revoke, a challenge asks most of an operator.
	revocation, err := c.NewRevocation(t.Context(), client.Revocation{Certificate: certificate, Signer: account})
	must(t, err)
	revocation.Method = request.DNS01
	must(t, request.Sign(lab.Policy, account, revocation))
	challenges, err := client.Challenges(lab.Policy, revocation)
	must(t, err)
	must(t, lab.Sites.AddRecord(fmt.Sprintf("_acme-challenge.good.test TXT %q", request.TXTValue(challenges[0].KeyAuthorization))))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must(t, c.Submit(ctx, 1, revocation)[0].Err)
	must(t, c.Wait(ctx, revocation)[0].Err)
}
