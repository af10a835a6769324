package frontdoor

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/request"
)

const (
	// chunk is how many requests a call may screen before it queues again, so that
	// single requests wait milliseconds, not a whole bulk call, for each call ahead.
	chunk = 64
	// usualHold is how long a call is held, unless it says.
	usualHold = 4 * time.Second
	// minHold is long enough for a turn if nobody is ahead.
	minHold = 500 * time.Millisecond
)

// A submission is a call on its way through the door. Each step answers some of its
// requests, and leaves the rest.
type submission struct {
	results []Result
	entries []Entry
	indices []int // of their results
	refused []refused
}

// A refused request may be so for its age or its own success, while its owner has yet to hear what became of it.
type refused struct {
	id    request.ID
	index int
}

// sift answers the entries that have problems.
func (s *submission) sift(problems []*api.Problem) {
	kept := 0
	for n, i := range s.indices {
		if problems[n] != nil {
			if s.results[i].Err = problems[n]; problems[n].Type != api.TypeTryLater {
				s.refused = append(s.refused, refused{s.entries[n].ID, i})
			}
			continue
		}
		s.entries[kept], s.indices[kept] = s.entries[n], i
		kept++
	}
	s.entries, s.indices = s.entries[:kept], s.indices[:kept]
}

func (d *door) serveSubmission(w http.ResponseWriter, r *http.Request) {
	body, err := readBody(w, r)
	var results []Result
	if err == nil {
		results, err = d.submit(r, body)
	}
	if err != nil {
		reply(w, nil, err)
		return
	}
	d.stream(w, api.Packer{Quorum: d.policy.Quorum}, func(yield func(*api.Status, error) bool) {
		for _, result := range results {
			if !yield(result.Status, result.Err) {
				return
			}
		}
	})
}

// submit answers each request of a submission by itself.
func (d *door) submit(r *http.Request, body []byte) ([]Result, error) {
	hold, err := holdOf(r)
	if err != nil {
		return nil, err
	}
	until := time.Now().Add(hold) // A caller's deadline does not wait for the screening.
	requests, err := readSubmission(body)
	if err != nil {
		return nil, err
	}
	s := d.parse(source.Of(r.RemoteAddr).String(), requests)
	if err := d.screenAll(r.Context(), s); err != nil {
		return nil, err
	}
	if d.recall(r.Context(), s); len(s.entries) == 0 {
		return s.results, nil
	}
	results, err := d.line.Enter(r.Context(), s.entries, max(time.Until(until), minHold/2))
	if err != nil {
		return nil, err
	}
	for n, i := range s.indices {
		s.results[i] = results[n]
	}
	return s.results, nil
}

func holdOf(r *http.Request) (time.Duration, error) {
	hold, err := waitOf(r)
	switch {
	case !serve.MayHold(r.Context()):
		hold = 0
	case !r.URL.Query().Has("wait"):
		hold = usualHold
	}
	return max(hold, minHold), err
}

// parse makes an entry of each request that is well formed and in date.
func (d *door) parse(from string, encoded [][]byte) *submission {
	s := &submission{results: make([]Result, len(encoded))}
	var account []byte
	owner := line.Owner{Source: from}
	for i, b := range encoded {
		r, err := request.Parse(b)
		if err != nil {
			s.results[i].Err = malformed("%v", err)
			continue
		}
		if problem := d.checkDate(r); problem != nil {
			if s.results[i].Err = problem; problem.Type == api.TypeExpired {
				s.refused = append(s.refused, refused{r.ID(d.policy), i})
			}
			continue
		}
		if !bytes.Equal(r.Account, account) {
			account = r.Account
			owner.Account, _ = request.Thumbprint(account) // A key that has none fails the screening.
		}
		s.entries, s.indices = append(s.entries, Entry{owner, sha256.Sum256(b), r.ID(d.policy), r}), append(s.indices, i)
	}
	return s
}

// screenAll leaves the entries that may enter the line. It checks only those that
// are new to it, and for which it has room. It stops when the caller has gone, as one
// that has failed over will have.
func (d *door) screenAll(ctx context.Context, s *submission) error {
	greetings, err := d.line.Recognize(ctx, s.entries)
	if err != nil {
		return err
	}
	problems := make([]*api.Problem, len(greetings))
	var strangers []int
	for n, g := range greetings {
		if g.Err != nil {
			problems[n] = api.NewProblem(g.Err)
		} else if !g.Known {
			strangers = append(strangers, n)
		}
	}
	if slices.ContainsFunc(strangers, func(n int) bool { return s.entries[n].Request.Revocation != nil }) {
		if err := d.issuer.Current(ctx); err != nil { // Its screening reads the log, and a refusal is final.
			return err
		}
	}
	for some := range slices.Chunk(strangers, chunk) {
		if d.cores.Acquire(ctx, 1) != nil {
			return tryLater("the call was cancelled", 0)
		}
		requests, ids := make([]*request.Request, len(some)), make([]request.ID, len(some))
		for i, n := range some {
			requests[i], ids[i] = s.entries[n].Request, s.entries[n].ID
		}
		for i, unproven := range d.rules.Prove(requests, ids, d.cores) {
			problems[some[i]] = d.screen(requests[i], unproven)
		}
		d.cores.Release(1)
	}
	s.sift(problems)
	return nil
}

// recall gives their statuses to the refused requests that are in the log, or on their way there.
func (d *door) recall(ctx context.Context, s *submission) {
	if len(s.refused) == 0 {
		return
	}
	ids := make([]request.ID, len(s.refused))
	for i, r := range s.refused {
		ids[i] = r.id
	}
	for status, err := range d.statuses(ctx, ids) {
		if errors.As(err, new(*api.RetryError)) { // The log may have it.
			s.results[s.refused[0].index].Err = api.NewProblem(err)
		} else if status != nil && status.State != api.Rejected {
			if status = status.Lean(); status.State == api.Pending {
				status.RetryAfter = 1
			}
			s.results[s.refused[0].index].Status = status
		}
		s.refused = s.refused[1:]
	}
}

// screen takes what is wrong with a request's proof, and applies the rules. A revocation
// with no challenge is judged whole, so none that passes is junk.
func (d *door) screen(r *request.Request, unproven error) *api.Problem {
	if r.Method == request.ACME {
		unproven = errors.New("an ACME order is accepted only through ACME")
	}
	if unproven != nil {
		return &api.Problem{Type: request.Unauthorized.String(), Detail: unproven.Error()}
	}
	switch v := api.NewVerdict(0, d.rules.Screen(r), r.Names); {
	case v.Yes:
		return nil
	case v.Final:
		return &api.Problem{Type: v.Problem, Name: v.Name, Detail: v.Detail}
	default:
		return api.NewProblem(tryLater(v.Detail, time.Second))
	}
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
	case open >= r.Batch+d.issuer.Newest().At(r.Batch).Lifetime:
		detail := fmt.Sprintf("the request is for batch %d, but batch %d is open; make a new one", r.Batch, open)
		return &api.Problem{Type: api.TypeExpired, Detail: detail}
	}
	return nil
}
