package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

// Limits on what an operator may answer.
const (
	maxAnswerSize     = 16 << 20
	maxAnswerSizeEach = 128 << 10 // more for each request of a bulk call
	maxItemsEach      = 2048      // of JSON, for each request and once more
	maxTextSize       = 400
)

// An Operator makes single calls to one operator's API. It neither retries nor
// verifies: that is the work of [Client]. Text in the answers is made safe to
// print. The API's errors come as an *api.RetryError, api.ErrUnknown,
// api.ErrExpired or an *api.Problem.
type Operator struct {
	url  string
	http *http.Client
}

// NewOperator returns the operator at url. A nil httpClient means
// [http.DefaultClient].
func NewOperator(url string, httpClient *http.Client) *Operator {
	// An operator must not be able to steer calls at the caller's own network.
	direct := *cmp.Or(httpClient, http.DefaultClient)
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &Operator{url: strings.TrimRight(url, "/"), http: &direct}
}

// Submit sends 1 to api.MaxBulk requests. Unless the whole call fails, each
// gets a status or an error.
func (o *Operator) Submit(ctx context.Context, reqs ...*request.Request) ([]*api.Status, []error, error) {
	return o.submit(ctx, 0, reqs)
}

// submit lets the operator hold the call for up to wait.
func (o *Operator) submit(ctx context.Context, wait time.Duration, reqs []*request.Request) ([]*api.Status, []error, error) {
	in := api.Submission{Requests: make([][]byte, len(reqs))}
	for i, r := range reqs {
		in.Requests[i] = r.Append(make([]byte, 0, r.Size()))
	}
	return o.bulk(ctx, api.PathRequests+waitQuery(wait), in, len(reqs))
}

// Status asks about one request. The operator holds the call for up to wait,
// until the request is settled.
func (o *Operator) Status(ctx context.Context, id request.ID, wait time.Duration) (*api.Status, error) {
	var status api.Status
	if err := o.call(ctx, api.PathRequests+"/"+id.String()+waitQuery(wait), nil, &status, 1); err != nil {
		return nil, err
	}
	cleanStatus(&status)
	return &status, nil
}

// Statuses asks about 1 to api.MaxBulk requests. The operator holds the call
// for up to wait, until one of them is settled. Unless the whole call fails,
// each gets a status or an error.
func (o *Operator) Statuses(ctx context.Context, ids []request.ID, wait time.Duration) ([]*api.Status, []error, error) {
	return o.bulk(ctx, api.PathStatus+waitQuery(wait), api.StatusQuery{IDs: ids}, len(ids))
}

// bulk makes a call about count requests.
func (o *Operator) bulk(ctx context.Context, path string, in any, count int) ([]*api.Status, []error, error) {
	var out api.StatusResponse
	if err := o.call(ctx, path, in, &out, count); err != nil {
		return nil, nil, err
	}
	if len(out.Results) != count {
		return nil, nil, fmt.Errorf("asked about %d requests and got %d results", count, len(out.Results))
	}
	statuses, errs := make([]*api.Status, count), make([]error, count)
	for i, result := range out.Results {
		switch {
		case result.Problem != nil:
			errs[i] = errorOf(result.Problem)
		case result.Status != nil:
			cleanStatus(result.Status)
			statuses[i] = result.Status
		default:
			errs[i] = fmt.Errorf("result %d has neither a status nor a problem", i)
		}
	}
	return statuses, errs, nil
}

// Health returns the operator's account of its state, healthy or not.
func (o *Operator) Health(ctx context.Context) (*api.Health, error) {
	a, err := o.do(ctx, api.PathHealth, nil, 0)
	if err != nil {
		return nil, err
	}
	var health api.Health
	if json.Unmarshal(a.body, &health) != nil || health.Operator == 0 {
		return nil, a.failure()
	}
	clean(&health.Failing, &health.Release, &health.Halted)
	for i := range health.Peers {
		clean(&health.Peers[i].Halted)
	}
	for i := range health.Problems {
		clean(&health.Problems[i])
	}
	for i := range health.Faults {
		clean((*string)(&health.Faults[i].Kind))
		clean(&health.Faults[i].Why)
	}
	for i := range health.Allowances {
		clean(&health.Allowances[i])
	}
	return &health, nil
}

// Evidence returns the operator's proofs that another has lied.
func (o *Operator) Evidence(ctx context.Context) ([][]byte, error) {
	var out api.Evidence
	err := o.call(ctx, api.PathEvidence, nil, &out, 0)
	return out.Evidence, err
}

func waitQuery(wait time.Duration) string {
	if wait <= 0 {
		return ""
	}
	return fmt.Sprintf("?wait=%dms", wait.Milliseconds())
}

// call posts in, or gets if in is nil, and decodes an answer about count
// requests into out.
func (o *Operator) call(ctx context.Context, path string, in, out any, count int) error {
	a, err := o.do(ctx, path, in, count)
	if err != nil {
		return err
	}
	if a.code != http.StatusOK {
		return a.failure()
	}
	if bulk, ok := out.(*api.StatusResponse); ok {
		err = bulk.UnmarshalJSON(a.body) // json.Unmarshal would scan it twice first.
	} else {
		err = json.Unmarshal(a.body, out)
	}
	if err != nil {
		return fmt.Errorf("the answer is not this API's JSON: %.200q", err.Error())
	}
	return nil
}

// An answer is a response that has been read whole.
type answer struct {
	code       int
	retryAfter string
	body       []byte
}

func (o *Operator) do(ctx context.Context, path string, in any, count int) (*answer, error) {
	req, err := o.newRequest(ctx, path, in)
	if err != nil {
		return nil, err
	}
	resp, err := o.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	limit := int64(maxAnswerSize + count*maxAnswerSizeEach)
	body, err := io.ReadAll(io.LimitReader(resp.Body, limit+1))
	if err != nil {
		return nil, fmt.Errorf("reading the answer: %w", err)
	}
	if int64(len(body)) > limit {
		return nil, fmt.Errorf("the answer is over %d bytes", limit)
	}
	// An item costs far more in memory than "{}," does on the wire.
	if items := (1 + count) * maxItemsEach; bytes.Count(body, []byte(",")) > items {
		return nil, fmt.Errorf("the answer is over %d items", items)
	}
	return &answer{code: resp.StatusCode, retryAfter: resp.Header.Get("Retry-After"), body: body}, nil
}

// newRequest gets if in is nil. It posts bytes as they are, and all else as JSON.
func (o *Operator) newRequest(ctx context.Context, path string, in any) (_ *http.Request, err error) {
	if in == nil {
		return http.NewRequestWithContext(ctx, http.MethodGet, o.url+path, nil)
	}
	body, isBinary := in.([]byte)
	contentType := "application/octet-stream"
	if !isBinary {
		contentType = "application/json"
		if body, err = json.Marshal(in); err != nil {
			return nil, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, o.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", contentType)
	// Every call may be repeated. This lets net/http do so when it finds that
	// an idle connection has died, and is not sent.
	req.Header["Idempotency-Key"] = nil
	return req, nil
}

// failure returns the error that a failed call stands for.
func (a *answer) failure() error {
	var problem api.Problem
	if json.Unmarshal(a.body, &problem) == nil && problem.Type != "" {
		return errorOf(&problem)
	}
	// A proxy in front of the operator knows only the header.
	if seconds, err := strconv.ParseUint(a.retryAfter, 10, 31); err == nil {
		return &api.RetryError{Reason: http.StatusText(a.code), After: time.Duration(seconds) * time.Second}
	}
	return fmt.Errorf("HTTP status %d, and not an answer of this API", a.code)
}

func errorOf(p *api.Problem) error {
	clean(&p.Type, &p.Name, &p.Detail)
	return p.Err()
}

func cleanStatus(s *api.Status) {
	clean((*string)(&s.State), &s.Detail)
	for i := range s.Names {
		clean(&s.Names[i])
	}
	for i := range s.Verdicts {
		v := &s.Verdicts[i]
		clean(&v.Problem, &v.Name, &v.Detail)
		v.Others = request.Printable(v.Others, request.MaxSize)
	}
}

// clean cuts an operator's text short, and takes out what could drive a terminal.
func clean(texts ...*string) {
	for _, text := range texts {
		*text = request.Printable(*text, maxTextSize)
	}
}
