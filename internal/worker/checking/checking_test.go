package checking

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/hub"
	"github.com/lantern-trust/lantern/internal/worker/link"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// patience is how long a test waits for what must happen. No test is meant to get near it.
const patience = time.Minute

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A core has no resolver of its own. Its one site answers for all names under site.test.
type core struct {
	testing.TB
	*Workers
	policy    *policy.Policy
	validator *validate.Validator
	internet  *sites.Internet
	dir       string
	address   string
	account   ed25519.PrivateKey
	onVisit   atomic.Pointer[func()]
}

var quiet = slog.New(slog.DiscardHandler)

func newCore(t *testing.T) *core {
	t.Parallel()
	return startCore(t)
}

func startCore(t testing.TB) *core {
	p, _ := policytest.New(policy.Policy{Period: time.Minute}, 7)
	c := &core{TB: t, policy: p, dir: t.TempDir(), internet: must(sites.Listen(sites.Options{Operators: 1})), account: newKey()}
	t.Cleanup(c.internet.Close)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f := c.onVisit.Swap(nil); f != nil {
			(*f)()
		}
		if r.Host != "wrong.site.test" {
			_, _ = io.WriteString(w, request.KeyAuthorization(path.Base(r.URL.Path), must(request.Thumbprint(spki(c.account)))))
		}
	}))
	t.Cleanup(site.Close)
	must(0, c.internet.Point(sites.Host{Name: "site.test", HTTP: site.Listener.Addr().String()}))

	c.validator = must(validate.New(p, validate.Config{}, nil, c.dir, quiet))
	h := must(hub.New(hub.Config{Credentials: filepath.Join(c.dir, "workers")}, quiet))
	c.Workers = Accept(h, c.validator, p)
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	c.address = ln.Addr().String()
	c.background(func(ctx context.Context) { must(0, h.Serve(ctx, ln)) })
	c.background(func(ctx context.Context) { must(0, c.validator.Run(ctx)) })
	return c
}

func (c *core) background(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	stop = func() { cancel(); running.Wait() }
	c.Cleanup(stop)
	return stop
}

func (c *core) await(what string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatal("gave up waiting until " + what)
		}
	}
}

// admit returns a new worker's credential, once the core knows it.
func (c *core) admit(name string, roles ...credential.Role) *credential.Credential {
	out := filepath.Join(c.TempDir(), "credential")
	before, _ := c.hub.Workers()
	must(0, credential.Issue(filepath.Join(c.dir, "workers"), credential.Member{Name: name, Roles: roles}, out, credential.Unchanged))
	c.await("the credential is listed", func() bool { listed, _ := c.hub.Workers(); return len(listed) > len(before) })
	return must(credential.Load(out))
}

func (c *core) work(ctx context.Context, address string, as *credential.Credential) error {
	transport, config := link.NewTransport(address, as.TLS()), c.internet.Validation(1)
	defer transport.CloseIdleConnections()
	return Work(ctx, transport, config, quiet)
}

// hire starts a worker, and waits until the validator has it.
func (c *core) hire(name, address string) (stop func()) {
	as, before := c.admit(name, credential.Check), c.validator.Sockets()
	stop = c.background(func(ctx context.Context) { _ = c.work(ctx, address, as) })
	c.await("the worker is hired", func() bool { return c.validator.Sockets() > before })
	return stop
}

func newKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed([]byte(rand.Text() + "padded")) }

func spki(key ed25519.PrivateKey) []byte { return must(x509.MarshalPKIXPublicKey(key.Public())) }

func (c *core) request(names ...string) *request.Request {
	r := &request.Request{Batch: c.policy.OpenBatch(time.Now()), Method: request.HTTP01, Account: spki(c.account), Key: spki(newKey()), Names: names}
	must(0, request.Sign(c.policy, c.account, r))
	return r
}

// submit returns a function that waits for the request's first verdict.
func (c *core) submit(r *request.Request) func() request.Verdict {
	verdicts := make(chan request.Verdict, 2)
	c.validator.Submit(validate.Job{
		ID: r.ID(c.policy), Request: r, Need: func() validate.Need { return validate.Urgent }, Done: func(v request.Verdict) { verdicts <- v },
	})
	return func() request.Verdict {
		c.await("there is a verdict", func() bool { return len(verdicts) > 0 })
		return <-verdicts
	}
}

func TestWorkerChecksAndTheCoreKeepsTheEvidence(t *testing.T) {
	c := newCore(t)
	r := c.request("a.site.test", "b.site.test")
	good := c.submit(r)
	if c.validator.Sound() {
		t.Error("a core with no checker is sound")
	}
	c.hire("one", c.address)
	if v := good(); !v.Yes() {
		t.Errorf("got %+v", v)
	}
	if seen := must(observe.ForRequest(c.dir, r.ID(c.policy))); len(seen) != 2 || seen[1].Hops[0].Status != http.StatusOK {
		t.Errorf("the core kept %+v", seen)
	}
	if v := c.submit(c.request("a.site.test", "wrong.site.test"))(); v.Problem != request.IncorrectResponse || !v.Final || v.Name != 1 {
		t.Errorf("got %+v", v)
	}
}

// freezable returns an address that leads to the core, until freeze is called. It then drops all in silence.
func (c *core) freezable() (address string, freeze func()) {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	c.Cleanup(func() { ln.Close() })
	frozen := make(chan struct{})
	go func() {
		near := must(ln.Accept())
		far := must(net.Dial("tcp", c.address))
		go func() { _, _ = io.Copy(near, far) }()
		go func() { _, _ = io.Copy(far, near) }()
		<-frozen
		_, _ = near.SetDeadline(time.Now()), far.SetDeadline(time.Now())
		<-c.Context().Done()
		_, _ = near.Close(), far.Close()
	}()
	return ln.Addr().String(), func() { close(frozen) }
}

func TestLostWorkersStepGoesToAnotherAndCostsNoTry(t *testing.T) {
	for _, fate := range []string{"dies", "is cut off", "is dismissed"} {
		t.Run(fate, func(t *testing.T) {
			c := newCore(t)
			address, freeze := c.freezable()
			stop, visited := c.hire("first", address), make(chan struct{})
			c.onVisit.Store(new(func() { close(visited); <-t.Context().Done() }))
			verdict := c.submit(c.request("a.site.test"))
			<-visited
			c.hire("second", c.address)
			switch fate {
			case "dies":
				stop()
			case "is cut off":
				freeze()
			default:
				must(0, os.Remove(filepath.Join(c.dir, "workers", "first"+credential.Suffix)))
			}
			if v := verdict(); !v.Yes() || c.validator.Stats().Attempts != 1 {
				t.Errorf("got %+v, and %+v", v, c.validator.Stats())
			}
		})
	}
}

func TestOnlyAListedCheckerMayCheck(t *testing.T) {
	c := newCore(t)
	serving, dismissed := c.admit("serving", credential.Serve), c.admit("dismissed", credential.Check)
	must(0, os.Remove(filepath.Join(c.dir, "workers", "dismissed"+credential.Suffix)))
	c.await("it is not listed", func() bool { listed, _ := c.hub.Workers(); return len(listed) == 1 })
	for want, as := range map[string]*credential.Credential{"does not let it check": serving, "": dismissed} {
		ctx, cancel := context.WithTimeout(t.Context(), patience/4)
		if err := c.work(ctx, c.address, as); ctx.Err() != nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", as.Name, err)
		}
		cancel()
	}
}

func TestWorkerKnowsItsCore(t *testing.T) {
	c := newCore(t)
	// The impostor lists this worker, and has a key of its own.
	as, dir := c.admit("one", credential.Check), t.TempDir()
	must(0, credential.Issue(dir, credential.Member{Name: "other", Roles: as.Roles}, filepath.Join(dir, "out"), credential.Unchanged))
	must(0, os.Link(filepath.Join(c.dir, "workers", "one.crt"), filepath.Join(dir, "one.crt")))
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	c.background(func(ctx context.Context) { must(0, must(hub.New(hub.Config{Credentials: dir}, quiet)).Serve(ctx, ln)) })
	if err := c.work(t.Context(), ln.Addr().String(), as); !strings.Contains(err.Error(), "not the core") {
		t.Errorf("got %v", err)
	}
}

func TestFailureOfNoKindIsNoYes(t *testing.T) {
	c := newCore(t)
	transport := link.NewTransport(c.address, c.admit("broken", credential.Check).TLS())
	defer transport.CloseIdleConnections()
	verdict := c.submit(c.request("wrong.site.test"))
	ctx, cancel := context.WithTimeout(t.Context(), patience/4)
	defer cancel()
	l := link.Dial[task, report](transport, Path)
	l.Send(&report{Room: &validate.Room{Sockets: 100, Ahead: 100}})
	_ = l.Run(ctx, func(t *task) error {
		if t.Step != nil {
			l.Send(&report{ID: t.ID, Result: &validate.Result{Failure: new(challenge.Failure)}})
		}
		return nil
	})
	c.await("the broken worker is gone", func() bool { return c.validator.Sockets() == 0 })
	c.hire("sound", c.address)
	if v := verdict(); v.Problem != request.IncorrectResponse {
		t.Errorf("got %+v", v)
	}
}

func TestWorkerChecksProofs(t *testing.T) {
	c := newCore(t)
	requests := []*request.Request{c.request("a.site.test"), c.request("b.site.test")}
	requests[1].Key = spki(newKey())
	if errs := c.Prove(requests); errs != nil {
		t.Errorf("with no worker: %v", errs)
	}
	c.hire("one", c.address)
	var errs []error
	c.await("the worker answers in time", func() bool { errs = c.Prove(requests); return errs != nil })
	if errs[0] != nil || errs[1] == nil {
		t.Errorf("got %v", errs)
	}
}

func TestAWorkerIsFailingWhileItCannotReadItsList(t *testing.T) {
	c := newCore(t)
	transport, config := link.NewTransport(c.address, c.admit("one", credential.Check).TLS()), c.internet.Validation(1)
	config.PublicSuffixList = filepath.Join(t.TempDir(), "list")
	ended := make(chan error, 1)
	c.background(func(ctx context.Context) {
		defer transport.CloseIdleConnections()
		ended <- Work(ctx, transport, config, quiet)
	})
	c.await("it has come", func() bool { return len(ended) > 0 || c.hub.Has(credential.Check) })
	c.Prove([]*request.Request{c.request("a.site.test")})
	if state := c.hub.Roll()[0].State; state != api.WorkerFailing || len(ended) > 0 {
		t.Fatalf("it is %s, and %d links have ended", state, len(ended))
	}
	must(0, os.WriteFile(config.PublicSuffixList, []byte("com\n// ===BEGIN PRIVATE DOMAINS===\n// ===END PRIVATE DOMAINS===\n"), 0o600))
	c.await("it makes way for a new link", func() bool { return len(ended) > 0 })
}
