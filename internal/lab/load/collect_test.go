package load

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

func broken(o *orderer) (rules []judge.Rule) {
	for _, v := range o.violations.List() {
		rules = append(rules, v.Rule)
	}
	return rules
}

func TestOnlyABadRequestMayEndInvalidOrBeLeftAtTheStop(t *testing.T) {
	for want, end := range map[judge.Rule]func(*orderer){
		judge.GoodRejected: func(o *orderer) { o.endedInvalid(new(ticket), acmeclient.ErrInvalid) },
		judge.Unsettled:    func(o *orderer) { o.unsettled(&o.Site, "being checked at the end") },
	} {
		for expect, rules := range map[scenario.Outcome][]judge.Rule{scenario.Issued: {want}, scenario.Rejected: nil} {
			o := newOrderer(t, scenario.Prompt)
			o.Scenario.Load.StopAfter.Duration, o.Class.Expect, o.door = time.Second, expect, 1
			if end(o); !slices.Equal(broken(o), rules) {
				t.Errorf("%s, and expected to be %s: %v", want, expect, broken(o))
			}
		}
	}
}

func TestAnOrderThatEndedInvalidMustNotBeInTheLog(t *testing.T) {
	o := newOrderer(t, scenario.Prompt)
	o.Class.Expect, o.door = scenario.Either, 1
	ticket := ticket{serial: o.Serial, told: api.Pending}
	o.endedInvalid(&ticket, acmeclient.ErrInvalid)
	if o.hear(t.Context(), answer{ticket: &ticket, from: o.roster[0], published: 2, err: api.ErrUnknown}) != done || broken(o) != nil {
		t.Errorf("unknown to the log: %v", broken(o))
	}
	o.hear(t.Context(), answer{ticket: &ticket, from: o.roster[0], published: 2, status: &api.Status{State: api.Included}})
	if !slices.Equal(broken(o), []judge.Rule{judge.OutcomesDiffer}) {
		t.Errorf("in the log: %v", broken(o))
	}
}

func TestNothingMayBePendingOrRejectedAfterItsAcknowledgement(t *testing.T) {
	for _, state := range []api.State{api.Pending, api.Rejected} {
		o := newOrderer(t, scenario.Prompt)
		o.Class.Expect = scenario.Either
		o.hear(t.Context(), answer{ticket: &ticket{serial: o.Serial, told: api.Included}, from: o.roster[0], published: 1, status: &api.Status{State: state}})
		if !slices.Equal(broken(o), []judge.Rule{judge.Forgotten}) {
			t.Errorf("%s: %v", state, broken(o))
		}
	}
}

func TestAFloodsRejectionNeedsAReasonToo(t *testing.T) {
	o := newOrderer(t, scenario.Prompt)
	o.Flood, o.Keys = true, o.Population.SubjectKeys()
	errands := []*errand{o.errand}
	reqs := o.requests(errands)
	o.flooding = &http.Client{Transport: cannedAnswer(`{"results":[{"status":{"id":"` + reqs[0].ID(o.policy).String() + `","state":"rejected"}}]}`)}
	if o.submit(t.Context(), t.Context(), errands, reqs); !slices.Equal(broken(o), []judge.Rule{judge.NoReason}) || len(o.queue.drain()) != 1 {
		t.Errorf("found %v", broken(o))
	}
}

func TestALapseIsCountedThoughAnOverloadExcusesIt(t *testing.T) {
	for refused, want := range map[float64][]judge.Rule{0: {judge.Unsettled}, 0.5: nil} {
		o := newOrderer(t, scenario.Prompt)
		o.Flood, o.Keys, o.Scenario.Bounds.Refused = true, o.Population.SubjectKeys(), refused // A flood makes one call.
		o.flooding = &http.Client{Transport: cannedAnswer(`{"results":[{"problem":{"type":"` + api.TypeExpired + `"}}]}`)}
		o.Scenario.Liars, o.Scenario.Events = nil, nil
		o.taken.Store(new(taking))
		errands := []*errand{o.errand}
		if o.submit(t.Context(), t.Context(), errands, o.requests(errands)); !slices.Equal(broken(o), want) || o.counts.Lapsed != 1 {
			t.Errorf("with refused = %v, %d lapsed, and it found %v", refused, o.counts.Lapsed, broken(o))
		}
	}
}

func TestOnlyItsOwnDoorsOutageOrAQuorumsMeetsARequest(t *testing.T) {
	o := newOrderer(t, scenario.Prompt)
	e := &o.Scenario.Events[0]
	e.For.Duration = time.Second
	at := e.Due(o.policy, 0)
	met := func(door int, after time.Duration) bool {
		return o.metOutage(taking{door, at.Add(after)}, at.Add(after+time.Second))
	}
	if !met(7, 0) || met(1, 0) || met(7, -time.Second) || met(7, time.Second+afterFault) {
		t.Error("one operator's outage meets other requests than its own of that time")
	}
	if e.Operators = []int{5, 6, 7}; !met(1, 0) {
		t.Error("the loss of a quorum does not meet every door's")
	}
}

// Each has waited 20 s for its finalize, which only certbot counts.
func TestHowLongEachClientWaitsForAnOrder(t *testing.T) {
	for client, want := range map[scenario.Client]time.Duration{
		scenario.Lego: 30 * time.Second, scenario.Certbot: 70 * time.Second, scenario.Caddy: 5 * time.Minute, scenario.Dehydrated: time.Hour,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			o, began := newOrderer(t, client), time.Now()
			server, err := acmeclient.Dial(ctx, &http.Client{Transport: cannedAnswer(`{"status":"processing"}`)}, "")
			if err != nil {
				t.Fatal(err)
			}
			o.account, o.placed.order = &acmeclient.Account{Client: server, Key: o.Population.Account(&o.Site).Key}, &acmeclient.Order{Status: "processing"}
			o.finalized = began.Add(-20 * time.Second)
			if err := o.pollOrder(ctx, began); (time.Since(began) - want).Abs() > time.Second {
				t.Errorf("%s ended after %v: %v", client, time.Since(began), err)
			}
		})
	}
}

type cannedAnswer string

func (body cannedAnswer) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Replay-Nonce": {"n"}}, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
}
