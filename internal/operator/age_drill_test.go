//go:build drill

package operator_test

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/request"
)

// Two sites have certificates of an open batch when every operator stops for nine hours.
// Meanwhile one name gains a CAA record.
func TestCAAIsCheckedAgainAfterALongOutage(t *testing.T) {
	t.Parallel()
	const outage = 9 * time.Hour
	lab := labtest.Start(t, labtest.Options{Hooks: true, Scenario: "consortium = { period = '1h', cores = 1 }"})
	names := []string{"allowed.test", "forbidden.test"}
	ids := []request.ID{submit(t, lab, names[0]), submit(t, lab, names[1])}

	all := slices.Collect(lab.Policy.Members().All())
	restart, err := lab.Strike(scenario.Event{Action: scenario.PowerCut, Operators: all})
	must(t, err)
	_, err = lab.Strike(scenario.Event{Action: scenario.ClockOffset, Operators: all, Offset: tomlfile.Duration{Duration: outage}})
	must(t, errors.Join(err, lab.Sites.AddRecord(`forbidden.test. CAA 0 issue "other-ca.example"`), restart()))

	for i, want := range []api.State{api.Included, api.Rejected} {
		awaitCompact(t, lab, 1, ids[i])
		r := &request.Request{
			Batch: lab.Policy.OpenBatch(time.Now().Add(outage)), Method: request.DNS01, Key: issuertest.SPKI(issuertest.NewKey()), Names: names[i : i+1],
		}
		must(t, request.Sign(lab.Policy, issuertest.NewKey(), r))
		challenges, err := client.Challenges(lab.Policy, r)
		must(t, err)
		must(t, lab.Sites.AddRecord("_acme-challenge."+names[i]+". TXT "+request.TXTValue(challenges[0].KeyAuthorization)))
		awaitAnswer(t, lab.Operator(1).URL+api.PathHealth, http.StatusOK, "")
		s, err := send(t.Context(), client.NewOperator(lab.Operator(1).URL, nil), r)
		must(t, err)
		if byCAA := slices.ContainsFunc(s.Verdicts, func(v api.Verdict) bool { return v.Problem == request.CAA.String() }); s.State != want || byCAA != (want == api.Rejected) {
			t.Errorf("the renewal of %s: %+v", names[i], s)
		}
	}
}
