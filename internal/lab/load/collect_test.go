package load

import (
	"context"
	"io"
	"net/http"
	"strings"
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

func TestAGoodRequestThatIsStillOpenAtTheStopIsUnsettled(t *testing.T) {
	o := newOrderer(t, scenario.Prompt)
	o.Scenario.Load.StopAfter.Duration = time.Second
	o.abandon([]ticket{{serial: o.Serial}})
	if got := o.violations.List(); len(got) != 1 || got[0].Rule != judge.Unsettled {
		t.Error(got)
	}
}

func TestOnlyALapseIsExcusedAndOnlyIfTheScenarioSaysSo(t *testing.T) {
	no := []api.Verdict{{Operator: 1, Problem: "dns"}}
	for name, c := range map[string]struct {
		lapses, receipt bool
		verdicts        []api.Verdict
		violations      int
	}{
		"a lapse":                   {true, false, nil, 0},
		"a lapse where none may be": {false, false, nil, 1},
		"after a receipt":           {true, true, nil, 1},
		"with an honest no":         {true, false, no, 1},
	} {
		o := newOrderer(t, scenario.Prompt)
		o.Scenario.Bounds.Lapses = c.lapses
		status := &api.Status{State: api.Rejected, Batch: new(uint64), Detail: "too few", Verdicts: c.verdicts}
		o.hear(t.Context(), answer{ticket: &ticket{serial: o.Serial, receipt: c.receipt}, from: o.roster[0], published: 1, status: status})
		if got := o.violations.List(); len(got) != c.violations {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestAFloodsRequestThatIsBeingCheckedIsFollowed(t *testing.T) {
	o := newOrderer(t, scenario.Prompt)
	o.Flood, o.Keys = true, o.Population.SubjectKeys()
	o.flooding = &http.Client{Transport: cannedAnswer(`{"results":[{"problem":{"type":"` + api.TypeTryLater + `","in_line":true,"checking":true}}]}`)}
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // so that its follower calls nobody
	errands := []*errand{o.errand}
	o.submit(ctx, t.Context(), errands, o.requests(errands))
	o.followers.running.Wait()
	if tickets := o.queue.drain(); len(tickets) != 1 || o.counts.Ack.Spread().Count != 0 {
		t.Errorf("%d are followed, and the times to a receipt are %+v", len(tickets), o.counts.Ack.Spread())
	}
}

type cannedAnswer string

func (body cannedAnswer) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
}
