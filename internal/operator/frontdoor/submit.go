package frontdoor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/request"
)

// turn is how many requests a call may screen before it queues again, so that
// single requests wait milliseconds, not a whole bulk call, for each call ahead.
const turn = 64

// submit answers each request of a submission by itself.
func (d *door) submit(r *http.Request, body []byte) (any, error) {
	// Those who are refused come back, at every door. To decode and screen their
	// requests each time would take the CPU that the backlog needs.
	if err := d.issuer.Refusal(min(countElements(body), api.MaxBulk)); err != nil {
		return nil, err
	}
	var in api.Submission
	if err := decodeBulk(body, &in, &in.Requests, "requests"); err != nil {
		return nil, err
	}
	from, count := source.Of(r.RemoteAddr), int64(len(in.Requests))
	if !d.requests.Take(from, count) {
		return nil, tryLater("too many requests are in flight", time.Second)
	}
	defer d.requests.Return(from, count)

	out := &api.SubmitResponse{Results: make([]api.SubmitResult, count)}
	good, places, err := d.screenAll(r.Context(), from, in.Requests, out.Results)
	defer d.issuer.Expect(-countNames(good))
	if err != nil {
		return nil, err
	}
	good, places = d.claim(r.Context(), from, good, places, out.Results)
	if len(good) == 0 {
		return out, nil
	}
	receipts, err := d.forward(r.Context(), from, good)
	if err != nil && !errors.As(err, new(*api.Problem)) && len(good) == len(in.Requests) {
		return nil, err
	}
	for n, i := range places {
		switch {
		case err != nil:
			out.Results[i].Problem = api.NewProblem(err)
		case receipts[n] == nil:
			out.Results[i].Problem = api.NewProblem(tryLater("too few operators took the request", time.Second))
		default:
			out.SetReceipt(i, receipts[n])
		}
	}
	return out, nil
}

func countNames(reqs []*request.Request) (names int) {
	for _, r := range reqs {
		names += len(r.Names)
	}
	return names
}

// claim leaves out the requests whose hosts have no room, and fills in their results.
func (d *door) claim(ctx context.Context, from source.Source, reqs []*request.Request, places []int, results []api.SubmitResult) ([]*request.Request, []int) {
	kept := 0
	for n, err := range d.issuer.Claim(ctx, from, reqs) {
		if err != nil {
			results[places[n]].Problem = api.NewProblem(err)
			continue
		}
		reqs[kept], places[kept] = reqs[n], places[n]
		kept++
	}
	return reqs[:kept], places[:kept]
}

// forward submits requests, and charges their source for those that get receipts.
func (d *door) forward(ctx context.Context, from source.Source, reqs []*request.Request) ([]*request.Receipt, error) {
	now := d.now()
	open := d.policy.OpenBatch(now)
	budget, cost := d.allowance.of(d.issuer.Newest(), open), int64(0)
	for _, r := range reqs {
		cost += costOf(r)
	}
	if !budget.Take(from, cost) {
		reason := fmt.Sprintf("%v may submit %d requests here in one batch; try another operator", from, budget.Little)
		return nil, tryLater(reason, d.policy.Close(open).Sub(now))
	}
	receipts, err := d.issuer.Submit(ctx, reqs)
	if ctx.Err() != nil {
		return receipts, err // The caller has left its requests on their way.
	}
	for i, r := range reqs {
		if err != nil || receipts[i] == nil {
			budget.Return(from, costOf(r))
		}
	}
	return receipts, err
}

// screenAll returns the requests that may go to the issuer, and their places
// in encoded. It fills in the results of the others, and all IDs. Each that
// it returns has its room at the issuer, so that no screening is wasted. It stops when
// the caller has gone, as one that has failed over will have.
func (d *door) screenAll(ctx context.Context, from source.Source, encoded [][]byte, results []api.SubmitResult) (good []*request.Request, places []int, err error) {
	i := 0
	for chunk := range slices.Chunk(encoded, turn) {
		var verifier *request.Verifier
		select {
		case verifier = <-d.verifiers:
		case <-ctx.Done():
			return good, places, tryLater("the call was cancelled", 0)
		}
		for _, b := range chunk {
			var r *request.Request
			r, results[i] = d.screen(verifier, from, b)
			if r != nil {
				d.issuer.Expect(len(r.Names))
				good, places = append(good, r), append(places, i)
			}
			i++
		}
		d.verifiers <- verifier
	}
	return good, places, nil
}

// screen returns the request if it is good. The cheap checks come first.
func (d *door) screen(verifier *request.Verifier, from source.Source, encoded []byte) (*request.Request, api.SubmitResult) {
	r, err := request.Parse(encoded)
	if err != nil {
		return nil, api.SubmitResult{Problem: malformed("%v", err)}
	}
	result := api.SubmitResult{ID: r.ID(d.policy)}
	if result.Problem = d.checkDate(r); result.Problem != nil {
		return nil, result
	}
	// A revocation without a challenge is screened whole below, so none that passes is junk.
	if r.Method.IsChallenge() {
		if err := d.issuer.Admit(from, r.Account, r.Names); err != nil {
			result.Problem = api.NewProblem(err)
			return nil, result
		}
	}
	if r.Method == request.Approval {
		verifier = request.NewVerifier(d.issuer.Newest()) // The approvers may have changed since the start.
	}
	if err := verifier.Verify(r, result.ID); err != nil {
		result.Problem = &api.Problem{Type: request.Unauthorized.String(), Detail: err.Error()}
		return nil, result
	}
	if v := api.NewVerdict(0, d.rules.Screen(r), r.Names); !v.Yes && !v.Final {
		result.Problem = api.NewProblem(tryLater(v.Detail, time.Second))
		return nil, result
	} else if !v.Yes {
		result.Problem = &api.Problem{Type: v.Problem, Name: v.Name, Detail: v.Detail}
		return nil, result
	}
	return r, result
}

// checkDate checks a request's batch number against the open batch.
func (d *door) checkDate(r *request.Request) *api.Problem {
	now := d.now()
	open := d.policy.OpenBatch(now)
	switch {
	case r.Batch > open:
		// Usually the sender's clock is a little ahead, across a close.
		reason := fmt.Sprintf("the request is for batch %d, but batch %d is open; check your clock", r.Batch, open)
		return api.NewProblem(tryLater(reason, d.policy.Close(open).Sub(now)))
	case r.Expired(d.issuer.Newest(), open):
		detail := fmt.Sprintf("the request is for batch %d, but batch %d is open; make a new one", r.Batch, open)
		return &api.Problem{Type: api.TypeExpired, Detail: detail}
	}
	return nil
}
