//go:build drill

package operator_test

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// awaitOutcome asks an operator until a request is settled, and fails at any answer that would make an owner give up.
func awaitOutcome(t *testing.T, lab *rig.Rig, operator int, id request.ID) *api.Status {
	t.Helper()
	door := client.NewOperator(lab.Operator(operator).URL, http.DefaultClient)
	for range 900 {
		status, err := door.Status(t.Context(), id, 0)
		if errors.Is(err, api.ErrExpired) || errors.Is(err, api.ErrUnknown) {
			t.Fatalf("operator %d: %v", operator, err)
		}
		if err == nil && status.Settled() {
			return status
		}
		time.Sleep(100 * time.Millisecond)
	}
	t.Fatalf("operator %d gives no outcome", operator)
	return nil
}

// awaitCompact is awaitOutcome, once the batches of a request's entries are published.
func awaitCompact(t *testing.T, lab *rig.Rig, operator int, id request.ID) *api.Status {
	t.Helper()
	for _, e := range awaitOutcome(t, lab, operator, id).Entries {
		awaitAnswer(t, lab.Operator(operator).URL+api.WindowPath(e.Batch), http.StatusOK, "")
	}
	status := awaitOutcome(t, lab, operator, id)
	if status.Certificate == nil {
		t.Fatalf("operator %d gives %+v", operator, status)
	}
	return status
}

// sameIssuance reports whether a later answer has the same certificate, or that of
// another of the request's entries. A second entry is made while a validator is down,
// and the first becomes usable when that validator returns.
func sameIssuance(later, first *api.Status) bool {
	a, errA := mtc.ParseCertificate(first.Certificate)
	b, errB := mtc.ParseCertificate(later.Certificate)
	n := min(len(first.Entries), len(later.Entries))
	if errA != nil || errB != nil || !slices.Equal(first.Entries[:n], later.Entries[:n]) {
		return false
	}
	if a.Index == b.Index {
		return bytes.Equal(first.Certificate, later.Certificate)
	}
	return a.KeyHash == b.KeyHash && slices.Equal(a.Names, b.Names) &&
		slices.ContainsFunc(later.Entries, func(e api.Entry) bool { return e.Index == b.Index })
}

func TestOutcomeOutlivesAnOutageAndALostDisk(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '2s', lifetime = 3, cores = 2 }"})
	if why := refusal(t, lab, order(t, lab, issuertest.NewKey(), false, "bad.test")); !strings.Contains(why, "bad.test") {
		t.Errorf("the rejection says: %s", why)
	}
	good := submit(t, lab, "good.test")
	for _, operator := range []int{5, 6, 7} {
		lab.Operator(operator).Kill()
	}
	// Operator 7 misses the overdue batches too.
	back := make(chan error, 1)
	time.AfterFunc(10*lab.Policy.Period, func() { back <- errors.Join(lab.Operator(5).Start(), lab.Operator(6).Start()) })
	awaitOutcome(t, lab, 1, good)
	must(t, <-back) // No window is due without them.
	issued := awaitCompact(t, lab, 1, good)
	same := func(operator int) {
		t.Helper()
		if got := awaitCompact(t, lab, operator, good); !sameIssuance(got, issued) {
			t.Errorf("operator %d gives %+v", operator, got)
		}
	}
	must(t, lab.Operator(7).Start())
	same(7)

	undo, err := lab.Strike(scenario.Event{Action: scenario.EmptyDisk, Operators: []int{2}})
	must(t, err)
	must(t, undo())
	lab.Operator(1).Kill()
	must(t, lab.Operator(1).Start())
	for operator := range lab.Policy.Members().All() {
		same(operator)
	}
}

func TestARebuiltOperatorHasAnOldRevocationsStatus(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium = { period = '2s', lifetime = 6, cores = 2 }"})
	account, c := issuertest.NewKey(), client.New(lab.Policy, client.Options{})
	r := order(t, lab, account, true, "good.test")
	must(t, c.Submit(t.Context(), 1, r)[0].Err)
	revocation, err := c.NewRevocation(t.Context(), client.Revocation{Certificate: awaitOutcome(t, lab, 1, r.ID(lab.Policy)).Certificate, Signer: account})
	must(t, err)
	must(t, c.Submit(t.Context(), 1, revocation)[0].Err)
	id := revocation.ID(lab.Policy)
	want := awaitOutcome(t, lab, 1, id)
	for batch := range lab.Policy.Lifetime + 8 {
		awaitAnswer(t, lab.Operator(1).URL+api.WindowPath(id.Batch()+batch), http.StatusOK, "")
	}
	undo, err := lab.Strike(scenario.Event{Action: scenario.EmptyDisk, Operators: []int{2}})
	must(t, err)
	must(t, undo())
	if got := awaitOutcome(t, lab, 2, id); got.State != api.Revoked || *got.Batch != *want.Batch {
		t.Errorf("it is %+v", got)
	}
}
