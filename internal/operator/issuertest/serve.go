package issuertest

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"iter"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/validate/proof"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Fake is an *Issuer, or a wrapper that changes some of its answers.
type Fake interface {
	frontdoor.Issuer
	Submit(context.Context, []*request.Request) error
	Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error)
}

// byStatus answers through Status, so that a wrapper has one method to change.
type byStatus struct{ Fake }

// Current implements frontdoor.Issuer.
func (*Issuer) Current(context.Context) error { return nil }

func (b byStatus) Statuses(ctx context.Context, ids []request.ID) iter.Seq2[*api.Status, error] {
	return func(yield func(*api.Status, error) bool) {
		statuses, errs := b.Status(ctx, ids...)
		for n := range ids {
			if !yield(statuses[n], errs[n]) {
				return
			}
		}
	}
}

// noLine is a frontdoor.Line in which nobody waits.
type noLine struct{ Fake }

func (noLine) Recognize(_ context.Context, entries []frontdoor.Entry) ([]frontdoor.Greeting, error) {
	return make([]frontdoor.Greeting, len(entries)), nil
}

func (l noLine) Enter(ctx context.Context, entries []frontdoor.Entry, hold time.Duration) ([]frontdoor.Result, error) {
	reqs, ids := make([]*request.Request, len(entries)), make([]request.ID, len(entries))
	for n, e := range entries {
		reqs[n], ids[n] = e.Request, e.ID
	}
	results := make([]frontdoor.Result, len(entries))
	if err := l.Submit(ctx, reqs); errors.As(err, new(*api.Problem)) {
		return slices.Repeat([]frontdoor.Result{{Err: err}}, len(entries)), nil
	} else if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, hold)
	defer cancel()
	for {
		changed, news := l.Changed(), false
		statuses, errs := l.Status(ctx, ids...)
		for n, status := range statuses {
			results[n] = frontdoor.Result{Status: status, Err: errs[n]}
			news = news || status == nil || status.State != api.Pending
		}
		if news || ctx.Err() != nil {
			return results, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// Serve returns an operator's public handler: the real front door before
// issuer, which may be i or a lying wrapper of it, and i's log.
func (i *Issuer) Serve(issuer Fake) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", logserver.New(i.Store, logserver.Limits{}, slog.New(slog.DiscardHandler)))
	door := frontdoor.New(i.Policy, takesDecisions{i.Rules()}, noLine{issuer}, byStatus{issuer}, time.Now)
	for _, pattern := range frontdoor.Patterns() {
		mux.Handle(pattern, door)
	}
	mux.HandleFunc("GET "+api.PathNotice, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) })
	return mux
}

// takesDecisions are rules that also pass the operators' decisions, which have no names.
type takesDecisions struct{ frontdoor.Rules }

func (rules takesDecisions) Screen(r *request.Request) request.Verdict {
	if r.Method == request.Approval {
		return request.Verdict{}
	}
	return rules.Rules.Screen(r)
}

// A Network carries calls to the operators without sockets, so that a test can
// run on the clock of testing/synctest. An operator with no handler is dead.
type Network struct {
	Policy   *policy.Policy
	Handlers map[int]http.Handler // by operator; not to be changed during calls
}

// Network returns a network on which every operator is honest.
func (i *Issuer) Network() *Network {
	n, honest := &Network{Policy: i.Policy, Handlers: make(map[int]http.Handler)}, i.Serve(i)
	for operator := range Everyone.All() {
		n.Handlers[operator] = honest
	}
	return n
}

// RoundTrip implements http.RoundTripper.
func (n *Network) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	defer func() {
		if cause := recover(); cause == http.ErrAbortHandler { //nolint:errorlint // It is panicked bare.
			err = http.ErrAbortHandler
		} else if cause != nil {
			panic(cause)
		}
	}()
	at := slices.IndexFunc(n.Policy.Operators, func(o policy.Operator) bool { return o.URL == "http://"+r.URL.Host })
	handler := n.Handlers[at+1]
	if handler == nil {
		return nil, http.ErrServerClosed
	}
	w := httptest.NewRecorder()
	handler.ServeHTTP(w, r.Clone(r.Context()))
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return w.Result(), nil
}

// RunBatch waits for the next close, gives every new request a yes from some
// operators, and publishes with every signature.
func (i *Issuer) RunBatch(ctx context.Context, yes policy.Set) {
	select {
	case <-time.After(time.Until(i.Policy.Close(i.Store.Count()))):
		i.Judge(yes, "saw another value", i.Pending()...)
		i.Publish(Everyone)
	case <-ctx.Done():
	}
}

// Requests returns an http-01 request for each name, for the open batch, all
// signed together by a new account.
func (i *Issuer) Requests(names ...string) []*request.Request {
	account, key := NewKey(), SPKI(NewKey())
	reqs := make([]*request.Request, len(names))
	for n, name := range names {
		reqs[n] = &request.Request{
			Batch: i.Policy.OpenBatch(time.Now()), Method: request.HTTP01,
			Key: key, Names: []string{name}, Salt: []byte(rand.Text()),
		}
	}
	check(i.t, request.Sign(i.Policy, account, reqs...))
	return reqs
}

// NewKey returns a new Ed25519 key.
func NewKey() crypto.Signer {
	_, key, _ := ed25519.GenerateKey(nil) // never fails
	return key
}

// SPKI returns the public half of a key that crypto/x509 knows, in DER.
func SPKI(key crypto.Signer) []byte {
	der, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		panic(err)
	}
	return der
}

// Set returns the set of the given operators.
func Set(operators ...int) (s policy.Set) {
	for _, operator := range operators {
		s = s.With(operator)
	}
	return s
}

// Rules returns those of a front door with the built-in lists.
func (i *Issuer) Rules() frontdoor.Rules { return rules{validate.DefaultRules(i.Policy), i.Policy} }

type rules struct {
	*validate.Rules
	policy *policy.Policy
}

func (r rules) Prove(requests []*request.Request, ids []request.ID, _ *semaphore.Weighted) []error {
	return proof.Check(r.policy, requests, ids)
}
