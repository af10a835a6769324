package frontdoor_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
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
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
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
	issuer := issuertest.New(t, policy.Policy{Start: time.Now().Truncate(time.Hour).Add(-10 * time.Hour), Instant: true})
	for range 11 {
		issuer.Publish(issuertest.Everyone)
	}
	issuer.AtOnce = passAll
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
		{signed(func(r *request.Request) { r.Batch -= issuer.Policy.Lifetime }), api.TypeExpired},
		{signed(func(r *request.Request) { r.Method = request.DNS01 }), ""},
	}
	var reqs []*request.Request
	for _, c := range cases {
		reqs = append(reqs, c.request)
	}
	out := decode[api.StatusResponse](t, call(issuer.Serve(issuer), api.PathRequests, submission(reqs...)), 200)
	for i, c := range cases {
		if c.problem == "" {
			if s := out.Results[i].Status; s == nil || s.Inclusion.Verify(issuer.Policy, c.request) != nil {
				t.Errorf("request %d has no good receipt: %v", i, out.Results[i].Problem)
			}
		} else if got := out.Results[i].Problem; got == nil || got.Type != c.problem {
			t.Errorf("request %d: got %v, want %s", i, got, c.problem)
		}
	}
	if issuer.Publish(issuertest.Everyone); issuer.Store.Latest().Head().Size() != 2 {
		t.Errorf("%d requests reached the issuer", issuer.Store.Latest().Head().Size())
	}
}

func passAll(*request.Request) policy.Set { return issuertest.Everyone }

func TestABulkAnswerHasEachSliceOnce(t *testing.T) {
	issuer := issuertest.New(t, policy.Policy{Instant: true})
	reqs := issuer.Requests(slices.Repeat([]string{"a.test"}, 100)...)
	issuer.Judge(issuertest.Everyone, "", reqs[:50]...)
	issuer.Judge(issuertest.Set(3, 4, 5, 6, 7), "", reqs[50:]...)
	var query api.StatusQuery
	for _, r := range reqs {
		query.IDs = append(query.IDs, r.ID(issuer.Policy))
	}
	issued, _ := issuer.Status(t.Context(), query.IDs...)
	for path, body := range map[string]io.Reader{api.PathRequests: submission(reqs...), api.PathStatus: bytes.NewReader(encode(query))} {
		w := call(issuer.Serve(issuer), path, body)
		if text := w.Body.String(); strings.Count(text, `"slice"`) != 2 || strings.Contains(text, `"certificate"`) {
			t.Errorf("%s: the answer has %d bytes", path, len(text))
		}
		for i, result := range decode[api.StatusResponse](t, w, 200).Results {
			in := result.Status.Inclusion
			if der, err := in.Standalone(issuer.Policy, reqs[i]); !in.Complete || !bytes.Equal(der[:300], issued[i].Certificate[:300]) || verify.New(issuer.Policy).Verify(der, "a.test", time.Now()) != nil {
				t.Fatalf("%s: request %d does not get its certificate: %v", path, i, err)
			}
		}
	}
}

type nothingToRevoke struct{ frontdoor.Rules }

func (nothingToRevoke) Screen(*request.Request) request.Verdict {
	return request.Refusal(request.AlreadyRevoked, 0, "")
}

func TestARequestIsNotRefusedForItsOwnSuccess(t *testing.T) {
	issuer := issuertest.New(t, policy.Policy{Instant: true})
	reqs := issuer.Requests("other.test", "granted.test")
	issuer.Judge(issuertest.Everyone, "", reqs[1])
	door := frontdoor.New(issuer.Policy, nothingToRevoke{issuer.Rules()}, new(stillLine), issuer, time.Now)
	results := decode[api.StatusResponse](t, call(door, api.PathRequests, submission(reqs...)), 200).Results
	if results[0].Problem == nil || results[1].Status == nil {
		t.Errorf("got %+v", results)
	}
}

type keyChanged struct{ frontdoor.Rules }

func (keyChanged) Screen(*request.Request) request.Verdict {
	return request.Refusal(request.Unauthorized, 0, "")
}

func TestAnIncludedRequestIsNotRefusedForWhatHappenedSince(t *testing.T) {
	issuer := issuertest.NewSliced(t, policy.Policy{Instant: true})
	reqs := issuer.Requests("other.test", "included.test")
	issuer.Judge(issuertest.Everyone, "", reqs[1])
	door := frontdoor.New(issuer.Policy, keyChanged{issuer.Rules()}, new(stillLine), issuer, time.Now)
	results := decode[api.StatusResponse](t, call(door, api.PathRequests, submission(reqs...)), 200).Results
	if results[0].Problem == nil || results[1].Status == nil || results[1].Status.State != api.Included {
		t.Errorf("got %+v", results)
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

func (s stuck) Submit(context.Context, []*request.Request) error {
	<-s.release
	return s.err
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
	issuer := issuertest.New(f, policy.Policy{Instant: true})
	door, r := issuer.Serve(issuer), issuer.Requests("a.test")[0]
	f.Add(submission(r).Bytes())
	f.Add(encode(api.StatusQuery{IDs: []request.ID{{}}}))
	f.Add([]byte(`{"requests":[null],"ids":[null]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		issuer.AtOnce = func(got *request.Request) policy.Set {
			if !slices.Equal(got.Names, r.Names) {
				t.Errorf("the issuer was given %v", got.Names)
			}
			return 0
		}
		for _, path := range []string{api.PathRequests, api.PathStatus} {
			if w := call(door, path, bytes.NewReader(body)); w.Code == http.StatusInternalServerError || !json.Valid(w.Body.Bytes()) {
				t.Errorf("status %d: %s", w.Code, w.Body)
			}
		}
	})
}

// BenchmarkDoor gives the door's cost for one request, over a stand-in issuer.
func BenchmarkDoor(b *testing.B) {
	issuer := issuertest.New(b, policy.Policy{Instant: true})
	var alone []*request.Request
	var names []string
	var query api.StatusQuery
	for i := range api.MaxBulk {
		names = append(names, fmt.Sprintf("site%d.test", i))
		alone = append(alone, issuer.Requests(names[i])...)
		query.IDs = append(query.IDs, alone[i].ID(issuer.Policy))
	}
	issuer.Judge(issuertest.Everyone, "", alone...)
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

// A restless issuer changes every so often, whatever happens, and counts the looks at it.
type restless struct {
	*issuertest.Issuer
	every time.Duration
	looks *int
}

func (i restless) Changed() <-chan struct{} {
	*i.looks++
	changed := make(chan struct{})
	time.AfterFunc(i.every, func() { close(changed) })
	return changed
}

func TestAHeldCallLooksRarelyButSeesARejection(t *testing.T) {
	for _, every := range []time.Duration{100 * time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			issuer := restless{issuertest.New(t, policy.Policy{Instant: true}), every, new(int)}
			door, reqs := issuer.Serve(issuer), issuer.Requests("a.test")
			if err := issuer.Submit(t.Context(), reqs); err != nil {
				t.Fatal(err)
			}
			start := time.Now()
			time.AfterFunc(30*time.Second, func() { issuer.Judge(0, "", reqs...) })
			status := decode[api.Status](t, call(door, api.PathRequests+"/"+reqs[0].ID(issuer.Policy).String()+"?wait=60s", nil), 200)
			if status.State != api.Rejected || time.Since(start) > 35*time.Second || *issuer.looks > 25 {
				t.Errorf("with a change every %v: %s after %v and %d looks", every, status.State, time.Since(start), *issuer.looks)
			}
		})
	}
}

// Its owner's last call may have been cut off, or have waited for a busy door.
func TestARequestThatIsTooOldStillGetsItsCertificate(t *testing.T) {
	issuer := issuertest.New(t, policy.Policy{Instant: true})
	reqs := issuer.Requests("other.test", "included.test")
	issuer.Judge(issuertest.Everyone, "", reqs[1])
	later := func() time.Time { return issuer.Policy.Close(reqs[0].Batch + issuer.Policy.Lifetime) }
	door := frontdoor.New(issuer.Policy, issuer.Rules(), new(stillLine), issuer, later)
	results := decode[api.StatusResponse](t, call(door, api.PathRequests, submission(reqs...)), 200).Results
	if results[0].Problem == nil || results[0].Problem.Type != api.TypeExpired || results[1].Status == nil || !results[1].Status.Settled() {
		t.Errorf("got %+v", results)
	}
}

// catchingUp is an issuer that cannot tell what the log has.
type catchingUp struct{ *issuertest.Issuer }

func (catchingUp) Statuses(context.Context, []request.ID) iter.Seq2[*api.Status, error] {
	return func(yield func(*api.Status, error) bool) { yield(nil, &api.RetryError{Reason: "catching up"}) }
}

func TestADoorThatCannotTellCallsNoRequestExpired(t *testing.T) {
	issuer := issuertest.New(t, policy.Policy{Instant: true})
	reqs := issuer.Requests("included.test")
	later := func() time.Time { return issuer.Policy.Close(reqs[0].Batch + issuer.Policy.Lifetime) }
	door := frontdoor.New(issuer.Policy, issuer.Rules(), new(stillLine), catchingUp{issuer}, later)
	results := decode[api.StatusResponse](t, call(door, api.PathRequests, submission(reqs...)), 200).Results
	if problem := results[0].Problem; problem == nil || problem.Type != api.TypeTryLater {
		t.Errorf("got %v", problem)
	}
}
