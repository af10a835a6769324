package client_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

type transport func(*http.Request) (*http.Response, error)

func (f transport) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// canned returns an operator that gives one answer to everything, and its count of calls.
func canned(code int, header http.Header, body func() io.Reader) (*client.Operator, *int) {
	calls := new(int)
	return client.NewOperator("http://operator.test", &http.Client{Transport: transport(func(*http.Request) (*http.Response, error) {
		*calls++
		return &http.Response{StatusCode: code, Header: header, Body: io.NopCloser(body())}, nil
	})}), calls
}

func text(s string) func() io.Reader { return func() io.Reader { return strings.NewReader(s) } }

type endless struct{}

func (endless) Read(b []byte) (int, error) { return len(b), nil }

func TestOperatorLimits(t *testing.T) {
	o, calls := canned(http.StatusTemporaryRedirect, http.Header{"Location": {"http://elsewhere.test/"}}, text(""))
	if _, err := o.Status(t.Context(), request.ID{}, 0); err == nil || *calls != 1 {
		t.Errorf("a redirect gave %v after %d calls", err, *calls)
	}
	o, _ = canned(http.StatusOK, nil, func() io.Reader { return endless{} })
	if _, err := o.Status(t.Context(), request.ID{}, 0); err == nil || !strings.Contains(err.Error(), "is over") {
		t.Errorf("an endless answer gave %v", err)
	}
	o, _ = canned(http.StatusOK, nil, text(`{"verdicts":[{}`+strings.Repeat(",{}", 1<<20)+`]}`))
	if _, err := o.Status(t.Context(), request.ID{}, 0); err == nil || !strings.Contains(err.Error(), "is over") {
		t.Errorf("an answer that is far larger in memory gave %v", err)
	}
	o, _ = canned(http.StatusTooManyRequests, http.Header{"Retry-After": {"7"}}, text("a proxy's page"))
	_, err := o.Evidence(t.Context())
	if retry, ok := errors.AsType[*api.RetryError](err); !ok || retry.After != 7*time.Second {
		t.Errorf("a proxy's Retry-After gave %v", err)
	}
	o, _ = canned(http.StatusServiceUnavailable, nil, text(`{"operator":3,"recovering":true}`))
	if health, err := o.Health(t.Context()); err != nil || !health.Recovering {
		t.Errorf("an unhealthy operator gave %+v, %v", health, err)
	}
}

// Whatever an operator answers, the client does not panic, takes no receipt,
// and passes on nothing that could drive a terminal.
func FuzzAnswer(f *testing.F) {
	issuer := issuertest.New(f, policy.Policy{})
	r := issuer.Requests("a.test")[0]
	id := r.ID(issuer.Policy)
	f.Add(true, `{"results":[{"status":{"inclusion":{"entry":{"index":1},"slice":"AQ=="}}}]}`)
	f.Add(true, `{"results":[{"status":{"inclusion":{"same_as":-1,"complete":true}}}]}`)
	f.Add(true, `{"results":[{"status":{"state":"\u001b","verdicts":[{"detail":"\u009b"}],"missing_signers":[1]}}]}`)
	f.Add(false, `{"type":"tryLater","detail":"\r","retry_after":1e300}`)
	f.Fuzz(func(t *testing.T, ok bool, body string) {
		code := http.StatusBadRequest
		if ok {
			code = http.StatusOK
		}
		o, _ := canned(code, nil, text(body))
		answers, submitErrs, submitErr := o.Submit(t.Context(), r)
		if submitErr == nil && answers[0] != nil && answers[0].Inclusion != nil && answers[0].Inclusion.Verify(issuer.Policy, r) == nil {
			t.Error("a made-up receipt verifies")
		}
		statuses, statusErrs, statusErr := o.Statuses(t.Context(), []request.ID{id}, 0)
		shown := fmt.Sprint(submitErrs, submitErr, statusErrs, statusErr)
		if statusErr == nil && statuses[0] != nil {
			s := statuses[0]
			shown += fmt.Sprint(s.State, s.Names, s.Detail, s.Verdicts)
		}
		if strings.ContainsFunc(shown, func(r rune) bool { return r < ' ' || 0x7f <= r && r <= 0x9f }) {
			t.Errorf("control character in %q", shown)
		}
	})
}
