package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

func TestOnlyABadRequestMayBeRejectedOrLeftAfterItsReceipt(t *testing.T) {
	for state, want := range map[api.State]judge.Rule{api.Rejected: judge.GoodRejected, api.Pending: judge.Unsettled} {
		for _, expect := range []scenario.Outcome{scenario.Issued, scenario.Rejected} {
			synctest.Test(t, func(t *testing.T) {
				o := newOrderer(t, scenario.Prompt)
				o.Scenario.Load.StopAfter.Duration, o.Class.Expect = time.Second, expect
				status := &api.Status{State: state, Batch: new(uint64), Detail: "no", Verdicts: []api.Verdict{{Operator: 1, Problem: "dns"}}}
				o.hear(t.Context(), answer{ticket: &ticket{serial: o.Serial}, from: o.roster[0], published: 1, status: status})
				if got := o.violations.List(); (len(got) == 1 && got[0].Rule == want) != (expect == scenario.Issued) || len(got) > 1 {
					t.Errorf("%s, and expected to be %s: %v", state, expect, got)
				}
			})
		}
	}
}
