package acme

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A world is seven real services under an hourly policy, on fake time, with
// stand-ins for the network, the sites and the issuer.
type world struct {
	t      *testing.T
	ctx    context.Context
	policy *policy.Policy
	config Config
	dirs   map[int]string
	skew   atomic.Int64 // of operator 1's clock

	mu       sync.Mutex
	services map[int]*Service // those that are up
	stops    map[int]func()
	// site says what an operator finds, and after how long.
	site  func(operator int, c validate.Challenge) (request.Verdict, time.Duration)
	tried int // challenges, by all operators

	ca       *policytest.CA
	windows  []*window.Signed
	changed  chan struct{}
	refusals int   // of the next calls to Submit
	closed   error // what Refusal returns
	requests map[request.ID]*request.Request
	statuses map[request.ID]*api.Status
	asked    int // calls to Status
}

func inWorld(t *testing.T, config Config, test func(*world)) {
	t.Helper()
	t.Parallel()
	onFakeTime(t, config, test)
}

func onFakeTime(t *testing.T, config Config, test func(*world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		template := policy.Policy{Start: time.Now()}
		for n := 1; n <= 7; n++ {
			template.Operators = append(template.Operators, policy.Operator{URL: doorURL(n)})
		}
		w := &world{
			t: t, ctx: t.Context(), config: config, ca: policytest.NewCA(template), changed: make(chan struct{}),
			dirs: make(map[int]string), services: make(map[int]*Service), stops: make(map[int]func()),
			requests: make(map[request.ID]*request.Request), statuses: make(map[request.ID]*api.Status),
		}
		w.policy = w.ca.Policy
		w.sitesShow(0, request.Verdict{}, 0)
		for n := 1; n <= 7; n++ {
			w.dirs[n] = t.TempDir()
			w.start(n)
		}
		w.nextBatch()
		w.nextBatch()
		defer func() {
			for n := range w.stops {
				w.stop(n)
			}
			time.Sleep(time.Hour) // for the sites' timers
		}()
		test(w)
	})
}

func doorURL(n int) string { return fmt.Sprintf("https://%d.ca.test", n) }

func (w *world) start(n int) {
	now := time.Now
	if n == 1 {
		now = func() time.Time { return time.Now().Add(time.Duration(w.skew.Load())) }
	}
	s := must(Open(Options{
		Policy: w.policy, Self: n, Rate: 100, Config: w.config, Dir: w.dirs[n], Secret: [32]byte{byte(n)}, CAAIdentities: []string{"ca.test"},
		Issuer: w, Log: w, Validator: eyes{validate.DefaultRules(w.policy), w, n}, Now: now, Logger: slog.New(slog.NewTextHandler(w.t.Output(), nil)),
		Peers: Peers{
			Client: func(to int) *http.Client { return &http.Client{Transport: wireTo{w, n, to}} },
			From:   func(r *http.Request) int { return must(strconv.Atoi(r.Header.Get("From"))) },
		},
	}))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- s.Run(ctx) }()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.services[n], w.stops[n] = s, func() {
		cancel()
		if err := <-done; err != nil {
			w.t.Errorf("operator %d: %v", n, err)
		}
	}
}

func (w *world) stop(n int) {
	w.mu.Lock()
	stop := w.stops[n]
	delete(w.services, n)
	delete(w.stops, n)
	w.mu.Unlock()
	stop()
}

func (w *world) service(n int) *Service {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.services[n]
}

// wireTo carries calls from one operator to another or, if from is zero, from
// a client to the operator in the URL.
type wireTo struct {
	*world
	from, to int
}

func (t wireTo) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if t.from == 0 {
		t.to = must(strconv.Atoi(strings.TrimSuffix(r.URL.Host, ".ca.test")))
	}
	s, recorder := t.service(t.to), httptest.NewRecorder()
	switch {
	case s == nil:
		return nil, errors.New("connection refused")
	case t.from == 0:
		r.RemoteAddr = "192.0.2.1:4000"
		s.ServeHTTP(recorder, r)
	default:
		r.Header.Set("From", strconv.Itoa(t.from))
		s.PeerHandler().ServeHTTP(recorder, r)
	}
	return recorder.Result(), nil
}

// sitesShow makes the given operators find a verdict after a delay, and the
// others pass at once.
func (w *world) sitesShow(to policy.Set, v request.Verdict, delay time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.site = func(operator int, _ validate.Challenge) (request.Verdict, time.Duration) {
		if to.Has(operator) {
			return v, delay
		}
		return request.Verdict{}, 0
	}
}

type eyes struct {
	*validate.Rules
	*world
	operator int
}

func (e eyes) SubmitChallenge(c validate.Challenge) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.tried++
	verdict, delay := e.site(e.operator, c)
	time.AfterFunc(delay, func() { c.Done(verdict) })
}

func (eyes) Vouch(job validate.Job, _ mtc.Hash, _ int64) { job.Done(request.Verdict{}) }

func (w *world) Latest() *window.Signed {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.windows) == 0 {
		return nil
	}
	return w.windows[len(w.windows)-1]
}

func (w *world) Window(n uint64) (*window.Signed, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if n >= uint64(len(w.windows)) {
		return nil, errors.New("no such window")
	}
	return w.windows[n], nil
}

func (w *world) Changed() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.changed
}

func (w *world) Refusal(int) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.closed
}

func (w *world) Status(_ context.Context, ids ...request.ID) ([]*api.Status, []error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.asked++
	if status := w.statuses[ids[0]]; status != nil {
		return []*api.Status{new(*status)}, []error{nil}
	}
	return []*api.Status{nil}, []error{api.ErrUnknown}
}

// Submit checks the proof and asks for verdicts, as the operators do.
func (w *world) Submit(_ context.Context, reqs []*request.Request) ([]*request.Receipt, error) {
	r := must(request.Parse(reqs[0].Append(nil)))
	if err := VerifyProof(w.policy, r); err != nil {
		return nil, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.refusals > 0 {
		w.refusals--
		return nil, &api.RetryError{Reason: "the batch is closing", After: time.Second}
	}
	id := r.ID(w.policy)
	status := &api.Status{ID: id, State: api.Pending}
	w.requests[id], w.statuses[id] = r, status
	for n, s := range w.services {
		s.Submit(validate.Job{ID: id, Request: r, Done: func(v request.Verdict) {
			w.mu.Lock()
			defer w.mu.Unlock()
			status.Verdicts = append(status.Verdicts, api.NewVerdict(n, v, r.Names))
		}})
	}
	return []*request.Receipt{{Batch: uint64(len(w.windows)), Count: 1}}, nil
}

// validators returns the operators that have said yes to a request.
func (w *world) validators(id request.ID) (yes policy.Set) {
	synctest.Wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, v := range w.statuses[id].Verdicts {
		if v.Yes {
			yes = yes.With(v.Operator)
		}
	}
	return yes
}

// nextBatch waits for the close, and publishes.
func (w *world) nextBatch() {
	time.Sleep(time.Until(w.policy.Close(w.policy.OpenBatch(time.Now()))))
	synctest.Wait()
	var (
		subjects []policytest.Subject
		included []*api.Status
	)
	for id, r := range w.requests {
		if yes := w.validators(id); yes.Len() >= w.policy.Quorum {
			subjects = append(subjects, policytest.Subject{Key: r.Key, Names: r.Names, Validators: yes})
			included = append(included, w.statuses[id])
		}
		w.statuses[id].State = api.Rejected
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, der := range w.ca.Issue(subjects...) {
		included[i].State, included[i].Certificate = api.Included, der
	}
	clear(w.requests)
	w.windows = append(w.windows, &window.Signed{Window: w.ca.Window})
	close(w.changed)
	w.changed = make(chan struct{})
}

func (w *world) client(door int) *acmeclient.Client {
	return must(acmeclient.Dial(w.ctx, &http.Client{Transport: wireTo{world: w}}, doorURL(door)+PathDirectory))
}

// owner returns a new account at operator 1.
func (w *world) owner() *acmeclient.Account { return must(w.client(1).Register(w.ctx, newKey())) }

// ready returns an order whose challenges have passed.
func (w *world) ready(a *acmeclient.Account, names ...string) *acmeclient.Order {
	w.t.Helper()
	o := must(a.NewOrder(w.ctx, names...))
	w.ok(a.Validate(w.ctx, o, request.DNS01))
	return o
}

func (w *world) finalized(a *acmeclient.Account, names ...string) *acmeclient.Order {
	w.t.Helper()
	o := w.ready(a, names...)
	w.ok(a.Finalize(w.ctx, o, newKey()))
	return o
}

func (w *world) ok(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// refused checks that err has a problem of the given status and type whose
// detail has all the given words.
func (w *world) refused(err error, status int, kind string, words ...string) acmeclient.Problem {
	w.t.Helper()
	p, ok := errors.AsType[*acmeclient.Problem](err)
	if !ok || p.Status != status || p.Type != errorNamespace+kind {
		w.t.Fatalf("got %v (%+v), want a %d %s", err, p, status, kind)
	}
	for _, word := range words {
		if !strings.Contains(p.Detail, word) {
			w.t.Errorf("%q does not say %q", p.Detail, word)
		}
	}
	return *p
}

func errorOf[T any](_ T, err error) error { return err }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newKey() crypto.Signer { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

func spki(key crypto.Signer) []byte { return must(x509.MarshalPKIXPublicKey(key.Public())) }

func operators(numbers ...int) (set policy.Set) {
	for _, n := range numbers {
		set = set.With(n)
	}
	return set
}
