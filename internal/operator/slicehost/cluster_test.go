package slicehost_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const operators = 7

// A cluster is seven hosts with real keys and real files. Only their links are in memory, so that
// they can run on a fake clock, and their desks pass every name.
type cluster struct {
	testing.TB
	policy *policy.Policy
	first  *apply.State // slice 0, if the log began in an earlier format
	dirs   [operators + 1]string
	disks  [operators + 1]disk.Disk
	nodes  [operators + 1]atomic.Pointer[node] // nil while one is stopped
	links  [operators + 1][operators + 1][2]chan func() []byte

	failingDesks [operators + 1]atomic.Pointer[chan struct{}] // closed when the disk works again

	slowCopy   atomic.Bool // no log serves batch 0
	atEachStep atomic.Pointer[func(operator int)]
	cutOff     atomic.Int64 // an operator whose links carry nothing
	mute       atomic.Int64 // an operator whose key fails at the next head that it signs; then zero
	waiting    sync.Map     // a chan slicer.Answer, by request.ID
}

type node struct {
	*slicehost.Host
	store  *logstore.Store
	ended  atomic.Bool
	alive  context.Context
	server http.Handler
	stop   func() error
}

func newCluster(t testing.TB, period time.Duration) *cluster {
	c := newStoppedCluster(t, policy.Policy{Start: time.Now().Truncate(time.Second), Period: period, Instant: true, MTCDraft: mtc.Draft9})
	for number := range c.policy.Members().All() {
		c.start(number)
	}
	return c
}

func newStoppedCluster(t testing.TB, template policy.Policy) *cluster {
	c := &cluster{TB: t}
	template.WindowLength = 24
	c.policy, _ = policytest.New(template, operators)
	for from := range c.policy.Members().All() {
		c.dirs[from] = t.TempDir()
		for to := range c.policy.Members().All() {
			for class := range c.links[from][to] {
				c.links[from][to][class] = make(chan func() []byte, 1<<12)
				go c.carry(from, to, c.links[from][to][class])
			}
		}
	}
	t.Cleanup(func() {
		for number := range c.up().All() {
			c.stop(number)
		}
	})
	return c
}

func (c *cluster) carry(from, to int, link chan func() []byte) {
	for {
		select {
		case load := <-link:
			if n, raw := c.nodes[to].Load(), load(); n != nil && raw != nil && c.nodes[from].Load() != nil && !c.isCutOff(from, to) {
				n.Receive(from, raw)
			}
		case <-c.Context().Done():
			return
		}
	}
}

func (c *cluster) isCutOff(ends ...int) bool { return slices.Contains(ends, int(c.cutOff.Load())) }

func (c *cluster) up() (up policy.Set) {
	for number := range c.policy.Members().All() {
		if c.nodes[number].Load() != nil {
			up = up.With(number)
		}
	}
	return up
}

// fickleKeys fail once when the cluster says so.
type fickleKeys struct {
	message.Keyring
	number int64
	mute   *atomic.Int64
}

func (k fickleKeys) SignSlice(p *policy.Policy, head *window.Slice, at time.Time) (window.Signature, error) {
	if k.mute.CompareAndSwap(k.number, 0) {
		return window.Signature{}, errors.New("the key is out of reach")
	}
	return k.Keyring.SignSlice(p, head, at)
}

func (c *cluster) start(number int) {
	c.Helper()
	logtest.Must(c, c.open(number))
}

// open is start for a host that may refuse its files.
func (c *cluster) open(number int) error {
	c.Helper()
	log := slog.New(slog.NewTextHandler(c.Output(), &slog.HandlerOptions{Level: slog.LevelError})).With("operator", number)
	dir := datadir.Layout(c.dirs[number])
	store, err := logstore.Open(dir.Log, c.policy, logstore.Config{Disk: c.disks[number]}, log)
	logtest.Must(c, errors.Join(err, c.disks[number].MakeDir(dir.WAL, 0o700)))
	follower, err := mirror.New(store, nil, mirror.Options{Self: number, Grace: 5 * c.policy.Tick(), Logger: log, HTTP: &http.Client{Transport: c}})
	logtest.Must(c, err)
	h, err := slicehost.Open(slicehost.Config{
		Dir: dir, Disk: c.disks[number], Store: store, Start: c.first, Self: number, Network: sender{c, number}, Now: time.Now, Logger: log,
		Keys: fickleKeys{message.NewKeyring(number, policytest.Keys(number, 0)), int64(number), &c.mute},
		Desk: func(slicer.Task, *semaphore.Weighted) slicedriver.Desk {
			if mended := c.failingDesks[number].Load(); mended != nil {
				return failingDesk{mended: *mended}
			}
			return desk{}
		},
		Keep: func([]byte) { c.Errorf("operator %d accuses an honest peer", number) },
		Stepped: func(_ *slicehost.View, answers []slicer.Answer) {
			if check := c.atEachStep.Load(); check != nil {
				(*check)(number)
			}
			for _, a := range answers {
				c.answer(a)
			}
		},
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running errgroup.Group
	n := &node{Host: h, store: store, alive: ctx, server: logserver.New(store, logserver.Limits{}, log), stop: func() error { cancel(); return running.Wait() }}
	running.Go(func() error { defer n.ended.Store(true); return h.Run(ctx) })
	running.Go(func() error { follower.Run(ctx); return nil })
	c.nodes[number].Store(n)
	return nil
}

func (n *node) Store() *logstore.Store { return n.store }

func (n *node) Submit(passers policy.Set, requests ...*request.Request) {
	n.Do(func(c *slicer.Machine) {
		for _, r := range requests {
			c.Submit(r, passers)
		}
	})
}

// status is what an operator would answer from its log.
func (n *node) status(id request.ID) (*api.Status, error) {
	r := slicehost.Read(n.store, n.View, n.Origins())
	status, err := r.Describe(id)
	if status == nil && err == nil {
		err = r.Absence(id)
	}
	return status, err
}

// halt stops a host, and returns what its Run did.
func (c *cluster) halt(number int) error {
	err := c.nodes[number].Swap(nil).stop()
	for other := range c.up().All() {
		c.node(other).Disconnected(number)
	}
	return err
}

func (c *cluster) stop(number int) {
	if err := c.halt(number); err != nil {
		c.Errorf("operator %d: %v", number, err)
	}
}

func (c *cluster) node(number int) *node { return c.nodes[number].Load() }

// RoundTrip takes a call for an operator's public log to its server.
func (c *cluster) RoundTrip(r *http.Request) (*http.Response, error) {
	if c.slowCopy.Load() && r.URL.Path == api.OutlinePath(0) {
		return nil, errors.New("the batch takes long to copy")
	}
	for number := range c.policy.Members().All() {
		if n := c.node(number); n != nil && c.policy.Operator(number).URL == "http://"+r.URL.Host {
			w := httptest.NewRecorder()
			if err := n.serve(w, r); err != nil {
				return nil, err
			}
			return w.Result(), nil
		}
	}
	return nil, errors.New("the operator is stopped")
}

func (n *node) serve(w http.ResponseWriter, r *http.Request) (err error) {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(n.alive, cancel)()
	defer func() {
		if cause := recover(); cause == http.ErrAbortHandler { //nolint:errorlint // as net/http compares it
			err = http.ErrAbortHandler
		} else if cause != nil {
			panic(cause)
		}
	}()
	n.server.ServeHTTP(w, r.Clone(ctx))
	return nil
}

type sender struct {
	*cluster
	from int
}

func (s sender) Send(to int, class peer.Class, raw []byte) {
	s.send(to, class, func() []byte { return raw })
}
func (s sender) SendLazy(to int, load func() []byte) { s.send(to, peer.Bulk, load) }

func (s sender) send(to int, class peer.Class, load func() []byte) {
	select {
	case s.links[s.from][to][class] <- load:
	default:
	}
}

type desk struct{}

func (desk) Stamp(_ *request.Request, batch uint64) uint64 { return batch }
func (desk) Sync() error                                   { return nil }

func (desk) Grant(seal.Ref, seal.Item, verdict.Order) request.Verdict { return request.Verdict{} }

func (desk) Facts(*policy.Policy, seal.Item) verdict.Facts {
	yes := verdict.Yes(time.Now())
	return verdict.Facts{Proof: yes, Rules: yes, Account: yes, Pass: yes}
}

// A failingDesk outwaits its disk, as that of ACME orders does.
type failingDesk struct {
	desk
	mended chan struct{}
}

func (d failingDesk) Sync() error { <-d.mended; return nil }

func (c *cluster) answer(a slicer.Answer) {
	if !a.Stage.Final() {
		return
	}
	if to, ok := c.waiting.LoadAndDelete(a.ID); ok {
		to.(chan slicer.Answer) <- a
	}
}

// ask submits requests at a door, and returns their final answers in order.
func (c *cluster) ask(door int, passers policy.Set, requests ...*request.Request) ([]slicer.Answer, error) {
	news, places := make(chan slicer.Answer, len(requests)), map[request.ID]int{}
	for i, r := range requests {
		id := r.ID(c.policy)
		places[id] = i
		c.waiting.Store(id, news)
	}
	c.node(door).Submit(passers, requests...)
	answers, patience := make([]slicer.Answer, len(requests)), time.After(2*time.Minute)
	for range requests {
		select {
		case a := <-news:
			answers[places[a.ID]] = a
		case <-patience:
			return nil, fmt.Errorf("door %d has not answered, and stands at %+v", door, c.node(door).View())
		}
	}
	return answers, nil
}

// certify returns the standalone certificates of some requests.
func (c *cluster) certify(door int, passers policy.Set, requests ...*request.Request) (certificates [][]byte, _ error) {
	answers, err := c.ask(door, passers, requests...)
	for i, a := range answers {
		if a.Stage != slicer.Complete {
			return nil, fmt.Errorf("the request for %s is %v: %v", requests[i].Names[0], a.Stage, a.Reasons)
		}
		status, err := c.node(door).status(a.ID)
		if err != nil || status.Certificate == nil {
			return nil, errors.Join(fmt.Errorf("a request is complete, and its status is %+v", status), err)
		}
		der, err := status.Inclusion.Standalone(c.node(door).View().Policy, requests[i])
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, der)
	}
	return certificates, err
}
