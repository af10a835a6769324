package acme

import (
	"cmp"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A world is seven real servers and runners under an hourly policy, on fake time, with
// stand-ins for the network, the sites and the issuer.
type world struct {
	t      testing.TB
	ctx    context.Context
	policy *policy.Policy
	config Config
	settle func() // waits until nothing more happens
	dirs   map[int]string
	skew   atomic.Int64 // of operator 1's clock

	room    atomic.Pointer[serve.Room] // if it is set, calls come from a worker that has so much
	late    atomic.Int64               // how late the last of those was to be answered
	closing atomic.Int64               // how long GiveWay takes
	// neverLate has late answers arrive at once, as they do when the kernel has no room for more.
	neverLate atomic.Bool

	slowLinks atomic.Pointer[slowLinks]
	lost      atomic.Pointer[string] // packets that have it do not arrive

	unreadable  atomic.Pointer[error] // if it is set, every status is that
	full        atomic.Bool           // every disk, for orders
	receiptTime atomic.Int64
	revoker     revoker
	desk        desk
	till        till

	mu          sync.Mutex
	operators   map[int]*operator // those that are up
	withholding policy.Set        // their verdicts are lost
	// site says what an operator finds, and after how long.
	site  func(operator int, c validate.Challenge) (request.Verdict, time.Duration)
	tried int // challenges, by all operators

	ca       *policytest.CA
	windows  []*window.Signed
	entries  map[uint64][]byte
	changed  chan struct{}
	refusals int // of the next calls to Submit
	requests map[request.ID]*request.Request
	statuses map[request.ID]*api.Status
	asked    int // calls to Status
}

type operator struct {
	*runner.Runner
	server *Server
	stop   func()
}

func inWorld(t *testing.T, config Config, test func(*world)) {
	t.Helper()
	t.Parallel()
	onFakeTime(t, config, test)
}

func onFakeTime(t *testing.T, config Config, test func(*world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, config, synctest.Wait)
		defer func() {
			for n := range w.operators {
				w.stop(n)
			}
			time.Sleep(time.Hour) // for the sites' timers
		}()
		test(w)
	})
}

func newWorld(t testing.TB, config Config, settle func()) *world {
	template := policy.Policy{Start: time.Now().Add(-2 * time.Hour).Truncate(time.Second)}
	for n := 1; n <= 7; n++ {
		template.Operators = append(template.Operators, policy.Operator{URL: doorURL(n)})
	}
	w := &world{
		t: t, settle: settle, ctx: t.Context(), config: config, ca: policytest.NewCA(template), changed: make(chan struct{}),
		dirs: make(map[int]string), operators: make(map[int]*operator), entries: make(map[uint64][]byte),
		requests: make(map[request.ID]*request.Request), statuses: make(map[request.ID]*api.Status),
	}
	w.policy, w.desk.stopped = w.ca.Policy, map[int]time.Time{}
	w.sitesShow(0, request.Verdict{}, 0)
	for n := 1; n <= 7; n++ {
		w.dirs[n] = t.TempDir()
		w.start(n)
	}
	w.publish()
	w.publish()
	time.Sleep(time.Second)
	return w
}

func doorURL(n int) string { return fmt.Sprintf("https://%d.ca.test", n) }

func (w *world) start(n int) {
	defer w.desk.set(func() { delete(w.desk.stopped, n) }) // its link is up only once it can receive
	now := time.Now
	if n == 1 {
		now = func() time.Time { return time.Now().Add(time.Duration(w.skew.Load())) }
	}
	logger, rules := slog.New(slog.NewTextHandler(w.t.Output(), nil)), validate.DefaultRules(w.policy)
	run := must(runner.Open(runner.Options{
		Policy: w.policy, Self: n, Dir: w.dirs[n], Disk: w.open, Secret: [32]byte{byte(n)},
		Validator: eyes{w, n}, Log: w, Line: &w.desk, Upgraded: w.policy.Members, Status: w.audit, Now: now, Logger: logger,
		Send: func(to int, packet []byte) {
			if lost := w.lost.Load(); lost != nil && strings.Contains(string(packet), *lost) {
				return
			}
			if peer := w.operator(to); peer != nil && w.operator(n) != nil && !w.slowLinks.Load().take(n, to, packet) {
				peer.Receive(n, packet)
			}
		},
	}))
	s := must(NewServer(Options{
		Policy: w.policy, Self: n, Rate: 100, Config: w.config, Dir: w.dirs[n], CAAIdentities: []string{"ca.test"},
		Accounts: run.Accounts, Orders: run.Orders, Issuer: w, Log: w, Rules: rules, Revoker: &w.revoker, Now: now, Logger: logger,
	}))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	w.mu.Lock()
	defer w.mu.Unlock()
	running.Go(func() { _ = run.Run(ctx) })
	running.Go(func() { s.Run(ctx) })
	w.operators[n] = &operator{run, s, func() {
		cancel()
		running.Wait()
	}}
}

func (w *world) open(path string, flag int, perm fs.FileMode) (disk.File, error) {
	f, err := disk.Disk(nil).Open(path, flag, perm)
	if err == nil && filepath.Base(filepath.Dir(path)) == "orders" {
		f = orderFile{f, w}
	}
	return f, err
}

type orderFile struct {
	disk.File
	w *world
}

func (f orderFile) WriteAt(b []byte, at int64) (int, error) {
	if f.w.full.Load() {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, at)
}

func (w *world) stop(n int) {
	w.desk.set(func() { w.desk.stopped[n] = time.Now() })
	w.mu.Lock()
	o := w.operators[n]
	delete(w.operators, n)
	w.mu.Unlock()
	o.stop()
}

// operator returns nil for one that is down.
func (w *world) operator(n int) *operator {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.operators[n]
}

// RoundTrip carries a client's call to the operator in its URL.
func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	o := w.operator(must(strconv.Atoi(strings.TrimSuffix(r.URL.Host, ".ca.test"))))
	if o == nil {
		return nil, errors.New("connection refused")
	}
	r, recorder := r.Clone(r.Context()), httptest.NewRecorder()
	r.RemoteAddr = "192.0.2.1:4000"
	if room := w.room.Load(); room != nil {
		relay, answers := serve.NewRelay("test", serve.NewMonitor(o.server.Logger, prometheus.NewRegistry())), make(courier, 1)
		relay.Resize(1 << 30)
		letter, _ := relay.Accept(w.ctx, r.RemoteAddr, 0, *room, answers)
		letter.Serve(o.server, r.WithContext(letter.Context(r.Context())), new(serve.Answer))
		a := <-answers
		if w.late.Store(int64(a.Delay)); !w.neverLate.Load() {
			time.Sleep(a.Delay)
		}
		return &http.Response{StatusCode: a.Status(), Header: a.Header(), Body: io.NopCloser(a)}, nil
	}
	o.server.ServeHTTP(recorder, r)
	return recorder.Result(), nil
}

type courier chan *serve.Answer

func (courier) Parked()                  {}
func (c courier) Answer(a *serve.Answer) { c <- a }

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
	*world
	operator int
}

func (e eyes) SubmitChallenge(c validate.Challenge) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.tried++
	verdict, delay := e.site(e.operator, c)
	if left := time.Until(c.Deadline); delay > left && delay <= 2*siteTimeout { // no site is slower than that
		verdict, delay = request.Verdict{Problem: request.ServerInternal, Detail: "could not tell"}, left
	}
	// Timers that fire at once crash the race detector on fake time (go.dev/issue/78156).
	time.AfterFunc(max(delay, time.Millisecond), func() { c.Done(verdict) })
}

const (
	nativeTime  = time.Second
	siteTimeout = 30 * time.Second
)

func (eyes) Timeout() time.Duration { return siteTimeout }

func (eyes) Submit(job validate.Job) {
	time.AfterFunc(nativeTime, func() { job.Done(request.Verdict{}) })
}

func (eyes) Vouch(job validate.Job, _ mtc.Hash, _ int64) { job.Done(request.Verdict{}) }

func (eyes) RecheckCAA(job validate.Job, _ mtc.Hash, _ []request.Method) { job.Done(request.Verdict{}) }

func (w *world) Signers(uint64) policy.Set       { return w.policy.Members() }
func (w *world) WindowSigners(uint64) policy.Set { return w.policy.Members() }

func (w *world) Prove(_, index uint64) ([]byte, mtc.Subtree, []mtc.Hash, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.entries[index], mtc.Subtree{}, nil, nil
}

func (w *world) ProveIn(index, size uint64) ([]byte, []mtc.Hash, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	path, err := w.ca.Nodes().Path(index, 0, size)
	return w.entries[index], path, err
}

// audit is Status for the runners.
func (w *world) audit(_ context.Context, ids ...request.ID) (statuses []*api.Status, _ []error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, id := range ids {
		statuses = append(statuses, new(*cmp.Or(w.statuses[id], new(api.Status))))
	}
	return statuses, nil
}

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

func (w *world) Closed() error { return with(&w.desk, func() error { return w.desk.closed }) }

func (w *world) GiveWay() { time.Sleep(time.Duration(w.closing.Load())) }

func (w *world) Status(_ context.Context, ids ...request.ID) ([]*api.Status, []error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.asked++
	if err := w.unreadable.Load(); err != nil {
		return []*api.Status{nil}, []error{*err}
	}
	if status := w.statuses[ids[0]]; status != nil {
		return []*api.Status{new(*status)}, []error{nil}
	}
	return []*api.Status{nil}, []error{api.ErrUnknown}
}

// Submit checks the proof and asks for verdicts, as the operators do.
func (w *world) Submit(_ context.Context, reqs []*request.Request) ([]*request.HeldReceipt, error) {
	time.Sleep(time.Duration(w.receiptTime.Load()))
	r := must(request.Parse(reqs[0].Append(nil)))
	if err := order.VerifyProof(w.policy, r); err != nil {
		return nil, err
	}
	w.mu.Lock()
	if w.refusals > 0 {
		defer w.mu.Unlock()
		w.refusals--
		return nil, &api.RetryError{Reason: "the batch is closing", After: time.Second}
	}
	id := r.ID(w.policy)
	status, up, batch := &api.Status{ID: id, State: api.Pending}, maps.Clone(w.operators), uint64(len(w.windows))
	w.requests[id], w.statuses[id] = r, status
	w.mu.Unlock()
	if r.Revocation != nil {
		w.judgeRevocation(status, up)
		clear(up) // Its verdicts are not the runner's.
	}
	for n, o := range up {
		o.Submit(validate.Job{ID: id, Request: r, Batch: batch, Done: func(v request.Verdict) {
			w.mu.Lock()
			defer w.mu.Unlock()
			if !w.withholding.Has(n) {
				status.Verdicts = append(status.Verdicts, api.NewVerdict(n, v, r.Names))
			}
		}})
	}
	receipt := &request.HeldReceipt{Batch: batch, Count: 1}
	for _, n := range slices.Sorted(maps.Keys(up)) {
		if len(receipt.Holds) < w.policy.Quorum {
			receipt.Holds = append(receipt.Holds, request.Hold{Operator: n, Batch: batch, Parcels: []mtc.Hash{{}}, Signature: make([]byte, ed25519.SignatureSize)})
		}
	}
	return []*request.HeldReceipt{receipt}, nil
}

// validators returns the operators that have said yes to a request.
func (w *world) validators(id request.ID) policy.Set {
	time.Sleep(time.Second)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.yeses(id)
}

// yeses needs mu.
func (w *world) yeses(id request.ID) (yes policy.Set) {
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
	w.publish()
}

func (w *world) publish() { w.publishSignedAt(w.policy.Close(uint64(len(w.windows)))) }

func (w *world) publishSignedAt(at time.Time) {
	defer w.notify()
	w.settle()
	w.mu.Lock()
	defer w.mu.Unlock()
	var (
		subjects []policytest.Subject
		included []*api.Status
	)
	for id, r := range w.requests {
		if yes := w.yeses(id); yes.Len() >= w.policy.Quorum && r.Revocation == nil {
			subjects = append(subjects, policytest.Subject{Key: r.Key, Names: r.Names, Validators: yes})
			included = append(included, w.statuses[id])
		}
		w.statuses[id].State = api.Rejected
	}
	for i, der := range w.ca.Issue(subjects...) {
		included[i].State, included[i].Certificate = api.Included, der
		cert := must(mtc.ParseCertificate(der))
		included[i].Entries = []api.Entry{{Batch: uint64(len(w.windows)), Index: cert.Index, Validators: subjects[i].Validators}}
		w.entries[cert.Index] = cert.AppendEntry(nil)
	}
	clear(w.requests)
	signed := w.ca.Sign(1, 2, 3, 4, 5, 6, 7)
	for _, s := range signed.Signatures {
		binary.BigEndian.PutUint64(s.Checkpoint, uint64(at.Unix())) // Nothing here verifies it.
	}
	w.windows = append(w.windows, signed)
}

func (w *world) notify() {
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.changed)
	w.changed = make(chan struct{})
}

func (w *world) client(door int) *acmeclient.Client {
	return must(acmeclient.Dial(w.ctx, &http.Client{Transport: w}, doorURL(door)+PathDirectory))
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

// readyWithFourPassersUp returns an order that all but operator 5 have passed, just after 6 and 7 stop.
func (w *world) readyWithFourPassersUp(a *acmeclient.Account) *acmeclient.Order {
	w.t.Helper()
	w.stop(5)
	o := w.ready(a, "a.test")
	w.start(5)
	w.ready(a, "b.test") // The door has just heard from all.
	w.stop(6)
	w.stop(7)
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

// copyOf returns enough of an order for another goroutine to finalize it.
func copyOf(o *acmeclient.Order) *acmeclient.Order {
	return &acmeclient.Order{Finalize: o.Finalize, Identifiers: slices.Clone(o.Identifiers)}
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
