package frontdoor_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A stillLine gives no turn, and has no place for full.test.
type stillLine struct {
	places map[line.Ticket]bool
	hold   time.Duration
}

func (l *stillLine) Recognize(_ context.Context, entries []frontdoor.Entry) (greetings []frontdoor.Greeting, _ error) {
	for _, e := range entries {
		g := frontdoor.Greeting{Known: l.places[e.Ticket]}
		if e.Request.Names[0] == "full.test" {
			g.Err = &api.RetryError{Reason: "full"}
		}
		greetings = append(greetings, g)
	}
	return greetings, nil
}

func (l *stillLine) Enter(_ context.Context, entries []frontdoor.Entry, hold time.Duration) (results []frontdoor.Result, _ error) {
	for _, e := range entries {
		l.places[e.Ticket], l.hold = true, hold
		results = append(results, frontdoor.Result{Err: &api.RetryError{Reason: "waiting", InLine: true}})
	}
	return results, nil
}

type countingRules struct {
	frontdoor.Rules
	screened int
	takes    time.Duration
}

func (r *countingRules) Screen(req *request.Request) request.Verdict {
	r.screened++
	time.Sleep(r.takes)
	return r.Rules.Screen(req)
}

func TestScreeningComesOutOfTheHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer, still := issuertest.New(t, policy.Policy{}), &stillLine{places: map[line.Ticket]bool{}}
		door := frontdoor.New(issuer.Policy, &countingRules{Rules: issuer.Rules(), takes: time.Second}, still, issuer, time.Now)
		if call(door, api.PathRequests+"?wait=3s", submission(issuer.Requests("a.test")...)); still.hold != 2*time.Second {
			t.Errorf("it is held for %v more", still.hold)
		}
	})
}

func TestPlaceInLineIsCheckedOnce(t *testing.T) { synctest.Test(t, placeInLineIsCheckedOnce) }

func placeInLineIsCheckedOnce(t *testing.T) {
	issuer := issuertest.New(t, policy.Policy{})
	still, rules := &stillLine{places: map[line.Ticket]bool{}}, &countingRules{Rules: issuer.Rules()}
	door := frontdoor.New(issuer.Policy, rules, still, issuer, time.Now)
	reqs := issuer.Requests("full.test", "a.test")
	submit := func(query string) (answers []string) {
		for _, r := range decode[api.StatusResponse](t, call(door, api.PathRequests+query, submission(reqs...)), 200).Results {
			if answers = append(answers, r.Problem.Type); r.Problem.InLine {
				answers[len(answers)-1] += " in line"
			}
		}
		return answers
	}
	for query, hold := range map[string]time.Duration{"": 4 * time.Second, "?wait=20s": 20 * time.Second, "?wait=0s": time.Second / 2} {
		if got := submit(query); !slices.Equal(got, []string{"tryLater", "tryLater in line"}) || rules.screened != 1 || still.hold != hold {
			t.Errorf("%q: got %q after %d checks, with a hold of %v", query, got, rules.screened, still.hold)
		}
	}
	reqs[1].Proof[0] ^= 1 // Its ID is the same.
	if got := submit(""); got[1] != request.Unauthorized.String() {
		t.Errorf("a broken proof takes up the place of a good one: %q", got)
	}
}
