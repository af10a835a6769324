//go:build drill

package operator_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/request"
)

// Two requests have a quorum's yeses when every operator stops for nine hours.
// Meanwhile both challenges come down, and one name gains a CAA record.
func TestCAAIsCheckedAgainAfterALongOutage(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Hooks: true, Scenario: "consortium = { period = '1h' }"})
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	await := func(id request.ID, done func(*api.Status) bool) (status *api.Status) {
		t.Helper()
		var err error
		pace.Poll(ctx, 50*time.Millisecond, func() bool {
			status, err = client.NewOperator(lab.Operator(1).URL, nil).Status(ctx, id, 0)
			return err == nil && done(status)
		})
		check(errors.Join(err, ctx.Err()))
		return status
	}

	var ids []request.ID
	for _, name := range []string{"allowed.test", "forbidden.test"} {
		r := &request.Request{Method: request.DNS01, Key: issuertest.SPKI(issuertest.NewKey()), Names: []string{name}}
		check(request.Sign(lab.Policy, issuertest.NewKey(), r))
		challenges, err := client.Challenges(lab.Policy, r)
		check(err)
		record := "_acme-challenge." + name + ". TXT " + request.TXTValue(challenges[0].KeyAuthorization)
		check(lab.Sites.AddRecord(record))
		check(client.New(lab.Policy, client.Options{}).Submit(ctx, 1, r)[0].Err)
		await(r.ID(lab.Policy), func(s *api.Status) bool { return len(s.Verdicts) >= lab.Policy.Quorum })
		check(lab.Sites.RemoveRecord(record))
		ids = append(ids, r.ID(lab.Policy))
	}

	all := slices.Collect(lab.Policy.Members().All())
	restart, err := lab.Strike(scenario.Event{Action: scenario.PowerCut, Operators: all})
	check(err)
	_, err = lab.Strike(scenario.Event{Action: scenario.ClockOffset, Operators: all, Offset: tomlfile.Duration{Duration: 9 * time.Hour}})
	check(errors.Join(err, lab.Sites.AddRecord(`forbidden.test. CAA 0 issue "other-ca.example"`), restart()))

	if s := await(ids[0], (*api.Status).Settled); s.State != api.Included {
		t.Errorf("the name that CAA still allows: %+v", s)
	}
	s := await(ids[1], (*api.Status).Settled)
	if s.State != api.Rejected || !slices.ContainsFunc(s.Verdicts, func(v api.Verdict) bool { return v.Problem == request.CAA.String() }) {
		t.Errorf("the name that CAA now forbids: %+v", s)
	}
}
