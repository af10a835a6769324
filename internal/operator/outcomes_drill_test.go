//go:build drill

package operator_test

import (
	"bytes"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// awaitOutcome asks an operator once a second, and fails at any answer that would make an owner give up.
func awaitOutcome(t *testing.T, lab *rig.Rig, operator int, id request.ID) *api.Status {
	t.Helper()
	door := client.NewOperator(lab.Operator(operator).URL, http.DefaultClient)
	for range 90 {
		status, err := door.Status(t.Context(), id, 0)
		if errors.Is(err, api.ErrExpired) || errors.Is(err, api.ErrUnknown) {
			t.Fatalf("operator %d: %v", operator, err)
		}
		if err == nil && status.Settled() {
			return status
		}
		time.Sleep(time.Second)
	}
	t.Fatalf("operator %d gives no outcome", operator)
	return nil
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
	time.Sleep(time.Until(lab.Policy.Close(lab.Policy.OpenBatch(time.Now()))))
	good, bad := submit(t, lab, true, "good.test"), submit(t, lab, false, "bad.test")
	for _, operator := range []int{5, 6, 7} {
		lab.Operator(operator).Kill()
	}
	// Operator 7 misses the overdue batches too.
	time.AfterFunc(10*lab.Policy.Period, func() { _, _ = lab.Operator(5).Start(), lab.Operator(6).Start() })
	issued, rejected := awaitOutcome(t, lab, 1, good), awaitOutcome(t, lab, 1, bad)
	if issued.Certificate == nil || rejected.State != api.Rejected || !strings.Contains(rejected.Verdicts[0].String(), "bad.test") {
		t.Fatalf("got %+v and %+v", issued, rejected)
	}
	same := func(operator int) {
		t.Helper()
		if got := awaitOutcome(t, lab, operator, good); !sameIssuance(got, issued) {
			t.Errorf("operator %d gives %+v", operator, got)
		}
		if got := awaitOutcome(t, lab, operator, bad); !reflect.DeepEqual(got, rejected) {
			t.Errorf("operator %d gives %+v, and operator 1 %+v", operator, got, rejected)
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
