package frontdoor_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A fillingIssuer has room for so many names.
type fillingIssuer struct {
	*issuertest.Issuer
	room, refused int
}

func (i *fillingIssuer) Refusal(requests int) error {
	if i.room > 0 {
		return nil
	}
	i.refused += requests
	return &api.RetryError{Reason: "busy", After: 3 * time.Second}
}

func (i *fillingIssuer) Admit(source.Source, []byte, []string) error { return i.Refusal(1) }

func (i *fillingIssuer) Expect(names int) { i.room -= names }

func TestFullIssuerCostsNoScreening(t *testing.T) {
	issuer := &fillingIssuer{Issuer: issuertest.New(t, policy.Policy{})}
	door := issuer.Serve(issuer)
	problem := decode[api.Problem](t, call(door, api.PathRequests, strings.NewReader("not even, JSON")), 503)
	if problem.RetryAfter != 3 || issuer.refused != 2 {
		t.Errorf("got %+v, and %d were counted", problem, issuer.refused)
	}

	var names []string
	for i := range 200 {
		names = append(names, fmt.Sprintf("site%d.test", i))
	}
	reqs := issuer.Requests(names...)
	reqs[199].Proof[0] ^= 1
	issuer.room, issuer.refused = 70, 0 // it fills in the middle of the call
	out := decode[api.SubmitResponse](t, call(door, api.PathRequests, submission(reqs...)), 200)
	if len(issuer.Pending()) != 70 || issuer.refused != 130 || issuer.room != 70 {
		t.Errorf("%d reached the issuer, %d were counted as refused, and it has room for %d", len(issuer.Pending()), issuer.refused, issuer.room)
	}
	if problem := out.Results[199].Problem; problem.Type != api.TypeTryLater {
		t.Errorf("a request for which there was no room was screened: %+v", problem)
	}
}

// A pickyIssuer has no room for one account, nor for one name's host.
type pickyIssuer struct{ *issuertest.Issuer }

func (pickyIssuer) Admit(_ source.Source, _ []byte, names []string) error {
	if names[0] == "failing.test" {
		return &api.RetryError{Reason: "failing", After: 5 * time.Second}
	}
	return nil
}

func (pickyIssuer) Claim(_ context.Context, _ source.Source, reqs []*request.Request) (errs []error) {
	for _, r := range reqs {
		var err error
		if r.Names[0] == "crowded.test" {
			err = &api.RetryError{Reason: "crowded", After: 7 * time.Second}
		}
		errs = append(errs, err)
	}
	return errs
}

func TestEachRequestIsRefusedForItself(t *testing.T) {
	issuer := pickyIssuer{issuertest.New(t, policy.Policy{})}
	reqs := issuer.Requests("failing.test", "a.test", "crowded.test", "b.test")
	out := decode[api.SubmitResponse](t, call(issuer.Serve(issuer), api.PathRequests, submission(reqs...)), 200)
	for i, want := range []float64{5, 0, 7, 0} {
		problem := out.Results[i].Problem
		if (problem != nil) != (want > 0) || problem != nil && (problem.Type != api.TypeTryLater || problem.RetryAfter != want) {
			t.Errorf("%v: got %+v", reqs[i].Names, problem)
		}
	}
	if pending := issuer.Pending(); len(pending) != 2 {
		t.Errorf("%d reached the issuer", len(pending))
	}
}
