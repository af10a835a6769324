package operator

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// cutOffOperator returns one that has recovered, and has heard nothing since.
func cutOffOperator(t *testing.T) *Operator {
	nobody := policy.Operator{URL: "http://127.0.0.1:1"}
	template := policy.Policy{Start: time.Now().Truncate(time.Second), Instant: true}
	for _, path := range []string{"/1", "/2", "/3", "/4"} {
		template.Operators = append(template.Operators, policy.Operator{URL: nobody.URL + path})
	}
	p, _ := policytest.New(template, 4)
	o := idleOperator(t, p, "127.0.0.1:1", 0)
	runSlicer(t, o).Do(func(c *slicer.Machine) {
		for from := 2; from <= 4; from++ {
			c.Receive(from, &message.Message{Body: &message.Pulse{Next: 1, Echo: message.Stamp{Boot: c.Boot, Serial: 1}}})
		}
	})
	logtest.Eventually(t, "it has recovered", func() bool {
		_, err := o.ready()
		return err == nil
	})
	return o
}

// A new route fails this test until it is listed: with a call that a stale operator must refuse, or with why it need not.
func TestEveryRouteProvesItselfOrPassesTheGate(t *testing.T) {
	type probe struct{ target, body, want string }
	id := request.ID{}.String()
	gated := map[string]probe{
		`"POST "+api.PathStatus`:            {api.PathStatus, `{"ids":["` + id + `"]}`, api.TypeTryLater},
		`"GET "+api.PathRequests+"/{id}"`:   {api.PathRequests + "/" + id, "", api.TypeTryLater},
		`"GET "+api.PathOrigins+"/{index}"`: {api.PathOrigins + "/1000000000", "", api.TypeTryLater},
		`"GET "+api.PathPolicy`:             {api.PathPolicy, "", "cannot tell"},
		`api.PathNotice`:                    {api.PathNotice, "", api.TypeTryLater},
		`statuspage.Pattern`:                {"/?q=a.test", "", "This operator is behind"},
	}
	open := map[string]string{
		`pattern`:                    "it mounts the front door, whose routes are here",
		`acme.Prefix`:                "package acme has this test too",
		`"POST "+api.PathRequests`:   "an inclusion is signed, and package desk tests the gate for the rest",
		`"POST "+api.PathAmendments`: "it is gated: see TestACutOffOperatorConfirmsNoAmendment",
		`"GET "+api.PathEvidence`:    "it is signed",
		`"/"`:                        "the log is signed, and mirrors need it in an outage",
		`nameindex.Pattern`:          "it is a hint, which its reader checks against the log",
		`"GET "+api.PathHealth`:      "it is the operator's word on itself",
		`api.PathHealth`:             "it is the operator's word on itself",
		`"GET "+acme.PathHealth`:     "it is the operator's word on itself",
		`acme.PathHealth`:            "it is the operator's word on itself",
		`"GET "+day.Path`:            "it is the operator's word on itself",
	}
	for _, file := range []string{"public.go", "frontdoor/frontdoor.go"} {
		source, err := os.ReadFile(file)
		logtest.Must(t, err)
		routes := regexp.MustCompile(`\.Handle(?:Func)?\(([^,]+),`).FindAllSubmatch(source, -1)
		if len(routes) == 0 {
			t.Errorf("%s no longer has the routes", file)
		}
		for _, route := range routes {
			if name := string(route[1]); gated[name] == (probe{}) && open[name] == "" {
				t.Errorf("%s is not listed", name)
			}
		}
	}
	o := cutOffOperator(t)
	for name, p := range gated {
		ctx, giveUp := context.WithTimeout(t.Context(), 300*time.Millisecond)
		w, method := httptest.NewRecorder(), http.MethodGet
		if p.body != "" {
			method = http.MethodPost
		}
		o.public.ServeHTTP(w, httptest.NewRequestWithContext(ctx, method, p.target, strings.NewReader(p.body)))
		giveUp()
		if body, _ := io.ReadAll(w.Body); !strings.Contains(string(body), p.want) && w.Code != http.StatusServiceUnavailable {
			t.Errorf("%s answers from stale state: %d %.300s", name, w.Code, body)
		}
	}
}

// Others may have a quorum's signatures on it, and have acknowledged its requests.
func TestTheGateWaitsForTheSignaturesOfAStoredSlice(t *testing.T) {
	o := cutOffOperator(t)
	var following sync.WaitGroup
	following.Go(func() { _ = o.followSlicer(t.Context()) })
	t.Cleanup(following.Wait)
	p, h := o.policy, o.host.Load()
	body := &apply.Proposal{Rules: seal.CurrentRules, Number: 1, Time: p.Start.Add(p.Tick())}
	result, err := apply.Slice(apply.Found(p), body, nil, o.keys)
	logtest.Must(t, err)
	signed := &window.SignedSlice{Slice: result.State.Head()}
	var precommits agree.Votes
	for from := 2; from <= 4; from++ {
		keys := policytest.Keys(from, 0)
		vote := &agree.Vote{Operator: from, Slice: 1, Step: agree.Precommit, Value: agree.Value{Cut: body.Name(p), Window: signed.Hash()}}
		vote.Signature, err = message.NewKeyring(from, keys).Sign(p, vote.Message(p))
		signature, unsigned := window.SignSlice(p, signed.Slice, from, keys.Cosign, body.Time)
		logtest.Must(t, errors.Join(err, unsigned))
		precommits, signed = append(precommits, vote), signed.Merge(signature)
	}
	h.Do(func(c *slicer.Machine) {
		c.Receive(2, &message.Message{Body: body})
		c.Receive(2, &message.Message{Body: precommits, Raw: message.Join(message.SliceVotes, precommits.Marshal())})
		for from := 2; from <= 4; from++ {
			c.Receive(from, &message.Message{Body: &message.Pulse{Next: 2, Echo: message.Stamp{Boot: c.Boot, Serial: 1 << 40}}})
		}
	})
	logtest.Eventually(t, "it has the slice", func() bool { return acmeIssuer{o}.Current(t.Context()) == nil })
	ctx, giveUp := context.WithTimeout(t.Context(), time.Second)
	defer giveUp()
	if o.Current(ctx) == nil {
		t.Error("it passes with no signatures but its own")
	}
	h.Do(func(c *slicer.Machine) { c.Receive(2, &message.Message{Body: signed}) })
	logtest.Eventually(t, "it passes", func() bool { return o.Current(t.Context()) == nil })
}
