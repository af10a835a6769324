package frontdoor_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func call(door http.Handler, path string, body io.Reader) *httptest.ResponseRecorder {
	method, w := http.MethodPost, httptest.NewRecorder()
	if body == nil {
		method = http.MethodGet
	}
	door.ServeHTTP(w, httptest.NewRequest(method, path, body))
	return w
}

func encode(v any) []byte {
	b, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return b
}

func submission(reqs ...*request.Request) *bytes.Buffer {
	var in api.Submission
	for _, r := range reqs {
		in.Requests = append(in.Requests, r.Append(nil))
	}
	return bytes.NewBuffer(encode(in))
}

func decode[T any](t testing.TB, w *httptest.ResponseRecorder, code int) (v T) {
	t.Helper()
	if err := json.Unmarshal(w.Body.Bytes(), &v); err != nil || w.Code != code {
		t.Fatalf("status %d, want %d: %v: %.300s", w.Code, code, err, w.Body)
	}
	return v
}

func TestEachRequestIsAnsweredByItself(t *testing.T) {
	issuer := issuertest.New(t, policy.Policy{Start: time.Now().Truncate(time.Hour).Add(-10 * time.Hour)})
	account := issuertest.NewKey()
	signed := func(change func(*request.Request)) *request.Request {
		r := issuer.Requests("a.test")[0]
		r.Account = nil
		change(r)
		if err := request.Sign(issuer.Policy, account, r); err != nil {
			t.Fatal(err)
		}
		return r
	}
	changed := issuer.Requests("a.test")[0]
	changed.Names = []string{"b.test"}
	cases := []struct {
		request *request.Request
		problem string
	}{
		{signed(func(*request.Request) {}), ""},
		{changed, "unauthorized"},
		{&request.Request{}, "malformed"},
		{signed(func(r *request.Request) { r.Names = []string{"*.a.test"} }), "rejectedIdentifier"},
		{signed(func(r *request.Request) { r.Key = issuertest.SPKI(account) }), "badPublicKey"},
		{signed(func(r *request.Request) { r.Method = request.ACME }), "unauthorized"},
		{signed(func(r *request.Request) { r.Batch += 2 }), api.TypeTryLater},
		{signed(func(r *request.Request) { r.Batch -= issuer.Policy.Lifetime - 1 }), api.TypeExpired},
		{signed(func(r *request.Request) { r.Method = request.DNS01 }), ""},
	}
	var reqs []*request.Request
	for _, c := range cases {
		reqs = append(reqs, c.request)
	}
	out := decode[api.SubmitResponse](t, call(issuer.Serve(issuer), api.PathRequests, submission(reqs...)), 200)
	receipts, errs := out.Receipts()
	for i, c := range cases {
		if c.problem == "" {
			if errs[i] != nil || receipts[i].Verify(issuer.Policy, c.request.ID(issuer.Policy)) != nil {
				t.Errorf("request %d has no good receipt: %v", i, errs[i])
			}
		} else if got := out.Results[i].Problem; got == nil || got.Type != c.problem {
			t.Errorf("request %d: got %v, want %s", i, got, c.problem)
		}
	}
	if len(out.Parcels) != 1 || len(issuer.Pending()) != 2 {
		t.Errorf("%d requests reached the issuer, in %d parcels", len(issuer.Pending()), len(out.Parcels))
	}
}

func TestBadCalls(t *testing.T) {
	issuer := issuertest.New(t, policy.Policy{})
	door, unknown := issuer.Serve(issuer), api.PathRequests+"/"+request.ID{}.String()
	for _, c := range []struct {
		path   string
		body   io.Reader
		code   int
		detail string
	}{
		{api.PathRequests, strings.NewReader("requests"), 400, "not JSON"},
		{api.PathRequests, strings.NewReader(`{"request":["AA=="]}`), 400, "missing or empty"},
		{api.PathRequests, strings.NewReader(`{"requests":[""` + strings.Repeat(`,""`, api.MaxBulk) + `]}`), 413, "over 1000"},
		{api.PathRequests, bytes.NewReader(make([]byte, api.MaxBodySize+1)), 413, "body is over"},
		{api.PathStatus, strings.NewReader(`{"ids":["00"]}`), 400, "72 hex digits"},
		{api.PathRequests + "/zz", nil, 400, "72 hex digits"},
		{unknown + "?wait=soon", nil, 400, "duration"},
		{unknown + "?wait=60s", nil, 404, "does not know"},
	} {
		if problem := decode[api.Problem](t, call(door, c.path, c.body), c.code); !strings.Contains(problem.Detail, c.detail) {
			t.Errorf("%s: got %q, want %q", c.path, problem.Detail, c.detail)
		}
	}
}

// A stuck issuer answers no submission until it is released, and then fails.
type stuck struct {
	*issuertest.Issuer
	release chan struct{}
	err     error
}

func (s stuck) Submit(context.Context, []*request.Request) ([]*request.HeldReceipt, error) {
	<-s.release
	return nil, s.err
}

func TestNoRoomMeansTryLater(t *testing.T) {
	issuer := issuertest.New(t, policy.Policy{})
	for _, path := range []string{api.PathRequests, api.PathStatus} {
		w := call(issuer.Serve(issuer), path, iotest.ErrReader(serve.ErrBusy))
		if problem := decode[api.Problem](t, w, 503); problem.RetryAfter < 1 || w.Header().Get("Retry-After") == "" {
			t.Errorf("got %+v and %v", problem, w.Header())
		}
	}
}

func TestIssuersOwnErrorStaysPrivate(t *testing.T) {
	issuer := stuck{issuertest.New(t, policy.Policy{}), make(chan struct{}), errors.New("/private/path: disk full")}
	close(issuer.release)
	w := call(issuer.Serve(issuer), api.PathRequests, submission(issuer.Requests("a.test")...))
	if problem := decode[api.Problem](t, w, 500); strings.Contains(problem.Detail, "private") {
		t.Errorf("the issuer's own error got out: %v", problem)
	}
}

func TestStatusIsHeldUntilSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := issuertest.New(t, policy.Policy{})
		door, reqs := issuer.Serve(issuer), issuer.Requests("a.test")
		call(door, api.PathRequests, submission(reqs...))
		id, start := reqs[0].ID(issuer.Policy), time.Now()

		status := decode[api.Status](t, call(door, api.PathRequests+"/"+id.String()+"?wait=1h", nil), 200)
		if status.State != api.Pending || time.Since(start) != api.MaxWait {
			t.Errorf("%s after %v", status.State, time.Since(start))
		}

		start = time.Now()
		go func() {
			issuer.Judge(issuertest.Set(1, 2, 3, 4, 5), "", reqs...)
			issuer.Publish(issuertest.Set(2, 3, 4, 5, 6)) // included, and not usable yet
			time.Sleep(5 * time.Second)
			issuer.Sign(issuertest.Everyone)
		}()
		query := bytes.NewReader(encode(api.StatusQuery{IDs: []request.ID{{}, id}}))
		results := decode[api.StatusResponse](t, call(door, api.PathStatus+"?wait=20s", query), 200).Results
		if results[0].Problem.Type != api.TypeUnknown || results[1].Status.Certificate == nil || time.Since(start) != 5*time.Second {
			t.Errorf("%s after %v", encode(results), time.Since(start))
		}
	})
}

func TestHealthAndPolicy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer := issuertest.New(t, policy.Policy{})
		door := issuer.Serve(issuer)
		time.Sleep(time.Hour + api.Deadline)
		decode[api.Health](t, call(door, api.PathHealth, nil), 200)
		time.Sleep(time.Second)
		decode[api.Health](t, call(door, api.PathHealth, nil), 503)
		issuer.Publish(issuertest.Everyone)
		decode[api.Health](t, call(door, api.PathHealth, nil), 200)

		if p, err := policy.Parse(call(door, api.PathPolicy, nil).Body.Bytes()); err != nil || p.Hash() != issuer.Policy.Hash() {
			t.Errorf("the served policy differs: %v", err)
		}
	})
}

// Any body gets JSON, and nothing unsigned gets through.
func FuzzBody(f *testing.F) {
	issuer := issuertest.New(f, policy.Policy{})
	door, r := issuer.Serve(issuer), issuer.Requests("a.test")[0]
	f.Add(submission(r).Bytes())
	f.Add(encode(api.StatusQuery{IDs: []request.ID{{}}}))
	f.Add([]byte(`{"requests":[null],"ids":[null]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, path := range []string{api.PathRequests, api.PathStatus} {
			if w := call(door, path, bytes.NewReader(body)); w.Code == http.StatusInternalServerError || !json.Valid(w.Body.Bytes()) {
				t.Errorf("status %d: %s", w.Code, w.Body)
			}
		}
		for _, got := range issuer.Pending() {
			if !slices.Equal(got.Names, r.Names) {
				t.Errorf("the issuer was given %v", got.Names)
			}
		}
	})
}

// BenchmarkDoor gives the door's cost for one request, over a stand-in issuer
// and a real log store.
func BenchmarkDoor(b *testing.B) {
	issuer := issuertest.New(b, policy.Policy{})
	var alone []*request.Request
	var names []string
	var query api.StatusQuery
	for i := range api.MaxBulk {
		names = append(names, fmt.Sprintf("site%d.test", i))
		alone = append(alone, issuer.Requests(names[i])...)
		query.IDs = append(query.IDs, alone[i].ID(issuer.Policy))
	}
	issuer.Judge(issuertest.Everyone, "", alone...)
	issuer.Publish(issuertest.Everyone)
	door := issuer.Serve(issuer)
	measure := func(name, path string, body []byte, each int) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if w := call(door, path, bytes.NewReader(body)); w.Code != http.StatusOK {
					b.Fatal(w.Body)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*each), "ns/request")
		})
	}
	measure("submit/signed-alone", api.PathRequests, submission(alone...).Bytes(), api.MaxBulk)
	measure("submit/signed-together", api.PathRequests, submission(issuer.Requests(names...)...).Bytes(), api.MaxBulk)
	measure("certificate/one", api.PathStatus, encode(api.StatusQuery{IDs: query.IDs[:1]}), 1)
	measure("certificate/bulk", api.PathStatus, encode(query), api.MaxBulk)
}
