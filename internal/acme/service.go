package acme

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme/account"
	"github.com/lantern-trust/lantern/internal/acme/courier"
	"github.com/lantern-trust/lantern/internal/acme/nonce"
	"github.com/lantern-trust/lantern/internal/acme/order"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// An Issuer takes finalized orders, as it takes any request. Its methods are
// those of frontdoor.Issuer.
type Issuer interface {
	Submit(ctx context.Context, reqs []*request.Request) ([]*request.Receipt, error)
	Status(ctx context.Context, ids ...request.ID) ([]*api.Status, []error)
	Changed() <-chan struct{}
	Refusal(requests int) error
}

// A Validator tries challenges. Its methods are those of [validate.Validator].
type Validator interface {
	SubmitChallenge(validate.Challenge)
	Vouch(job validate.Job, order mtc.Hash, checked int64)
	CheckName(name string) error
	Domain(name string) string
	CheckKey(spki []byte) error
	Screen(*request.Request) request.Verdict
	CheckRequest(*request.Request) request.Verdict
}

// A Log has the published windows. Its methods are those of logstore.Store.
type Log interface {
	Latest() *window.Signed
	Window(n uint64) (*window.Signed, error)
}

// Peers reaches the other operators, and says which of them made a call.
type Peers struct {
	Client func(to int) *http.Client
	From   func(*http.Request) int
}

// Options are the parts of an operator that a Service works with. All are
// required, and must be safe for concurrent use.
type Options struct {
	Policy *policy.Policy
	Self   int
	Config Config
	// Rate is the names a second that an operator is taken to be able to validate.
	Rate int
	// CAAIdentities are shown in the directory.
	CAAIdentities []string
	// Dir is an existing directory for the service's files.
	Dir  string
	Disk disk.Disk // may be nil
	// Secret is known to this operator alone, and does not change when Dir is lost.
	Secret [32]byte

	Issuer    Issuer
	Validator Validator
	Log       Log
	Peers     Peers
	Now       func() time.Time
	Logger    *slog.Logger
}

// A Service is one operator's part in ACME: its front door and its witness.
type Service struct {
	Options
	// life ends with Run, and bounds the work that outlasts a client's call.
	life context.Context
	stop context.CancelFunc

	accounts  *account.Store
	orders    *order.Store
	anchors   *anchors
	couriers  map[int]*courier.Courier
	receiving [policy.MaxOperator + 1]sync.Mutex // by peer
	witness   *witness
	sealer    sealer
	metrics   *metrics

	base       string // the URL of the front door, without Prefix
	mux        *http.ServeMux
	nonces     *nonce.Source
	limits     *limits
	inquiries  *inquiries
	seeks      *seeks
	lists      *orderLists
	room       waitingRoom
	issuerCert []byte // in PEM
	// held counts the polls that are held open, and cores the calls that are
	// checking a signature or looking an outcome up.
	held, cores *semaphore.Weighted
	// retrying counts the finalize calls that the issuer has refused so far.
	retrying atomic.Int64

	unfinished map[mtc.Hash]*order.Order // found by Open, for Run to resume
}

// Open loads the accounts and orders in o.Dir. The caller must then call Run.
func Open(o Options) (*Service, error) {
	s := newService(o)
	ordersDir := filepath.Join(o.Dir, "orders")
	if err := o.Disk.MakeDir(ordersDir, 0o700); err != nil {
		return nil, err
	}
	var err error
	if s.orders, err = order.Open(wal.DirOn(o.Disk, ordersDir), order.Recaller{Placed: s.recallPlaced, Unfinalized: s.recallUnfinalized}); err != nil {
		return nil, fmt.Errorf("ACME orders in %s (without that folder, only orders not yet finalized are lost): %w", ordersDir, err)
	}
	if s.accounts, err = account.Open(o.Disk, filepath.Join(o.Dir, "accounts.db")); err != nil {
		s.orders.Close()
		return nil, fmt.Errorf("ACME accounts: %w", err)
	}
	return s, nil
}

func newService(o Options) *Service {
	s := &Service{
		Options:  o,
		anchors:  &anchors{log: o.Log},
		couriers: make(map[int]*courier.Courier),
		sealer:   sealer{o.Secret[:]},
		metrics:  newMetrics(),

		base:   strings.TrimRight(cmp.Or(o.Config.URL, o.Policy.Operator(o.Self).URL), "/"),
		nonces: nonce.NewSource(),
		limits: newLimits(o.Config, o.Validator.Domain),
		inquiries: &inquiries{
			policy: o.Policy, usual: usualInquiries(o.Policy, o.Rate),
			byID: make(map[authzID]*inquiry), byAccount: make(map[string]int),
		},
		seeks:      &seeks{waiting: make(map[mtc.Hash][]chan found), doubtful: make(map[mtc.Hash]bool)},
		lists:      &orderLists{byAccount: make(map[string][]listed)},
		issuerCert: issuerCertificate(o.Policy),
		held:       semaphore.NewWeighted(int64(cmp.Or(o.Config.HeldPolls, defaultHeldPolls))),
		// A burst at the close, and the held polls that all wake at publication,
		// must leave a core for votes and signatures.
		cores:      semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)-1))),
		unfinished: make(map[mtc.Hash]*order.Order),
	}
	s.life, s.stop = context.WithCancel(context.Background())
	s.witness, s.mux = newWitness(s), s.routes()
	for number := range o.Policy.Members().All() {
		if number != o.Self {
			s.couriers[number] = courier.New(o.Peers.Client(number), "https://peer"+PeerPath)
		}
	}
	return s
}

func (s *Service) recallPlaced(o *order.Order) {
	if thumbprint, err := request.Thumbprint(o.Account); err == nil {
		s.lists.add(thumbprint, o)
	}
}

func (s *Service) recallUnfinalized(o *order.Order) {
	s.seeks.doubt(o.ID, true)
	for _, authz := range o.Authzs {
		if authz.State == order.Processing {
			s.unfinished[o.ID] = o
		}
	}
}

// Submit gives this operator's verdict on a finalized order, which must have
// passed [VerifyProof]. It never blocks.
func (s *Service) Submit(job validate.Job) { s.witness.submit(job) }

// ServeHTTP serves the paths below [Prefix]. The server that runs it should
// have no write timeout, since polls are held open.
func (s *Service) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

// PeerHandler returns the handler of [PeerPath], for other operators alone.
func (s *Service) PeerHandler() http.Handler { return courier.Handler(s.receive) }

// Run works until ctx ends, and then closes the files.
func (s *Service) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	workers.Go(func() { s.orders.Run(ctx, s.Logger) })
	workers.Go(func() { s.sweep(ctx) })
	workers.Go(func() { s.usher(ctx) })
	workers.Go(func() { s.witness.run(ctx) })
	for _, c := range s.couriers {
		workers.Go(func() { c.Run(ctx) })
	}
	for _, o := range s.unfinished {
		s.resume(o)
	}
	s.unfinished = nil

	<-ctx.Done()
	s.stop()
	workers.Wait()
	s.orders.Close()
	return s.accounts.Close()
}

// sweep clears, once a period, the orders and results that are past use.
func (s *Service) sweep(ctx context.Context) {
	for tick := time.Tick(s.Policy.Period); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		oldest := s.oldestKept()
		s.lists.prune(oldest)
		if err := s.orders.Prune(oldest); err != nil {
			s.Logger.Error("cannot clear old ACME orders", "error", err)
		}
	}
}

// oldestKept returns the batch of the oldest orders that are kept. An order is
// settled within one lifetime, and its owner has another to fetch the result.
// Both are counted in published batches, so an outage or a wrong clock clears
// nothing.
func (s *Service) oldestKept() uint64 {
	published := s.published()
	return published - min(published, 2*s.Policy.Lifetime)
}

// published returns the number of the first batch that is not published.
func (s *Service) published() uint64 {
	if newest := s.Log.Latest(); newest != nil {
		return newest.Number + 1
	}
	return 0
}

// expired reports whether an order is past finalizing. It goes by the log, since
// that is final and a wrong clock must not end an order.
func (s *Service) expired(o *order.Order) bool { return s.published() >= o.Batch+s.Policy.Lifetime-1 }

// checkClock puts off work on an order that has expired by this operator's clock.
func (s *Service) checkClock(o *order.Order) error {
	if s.Now().Before(expiry(s.Policy, &o.Terms)) {
		return nil
	}
	return tryLater(s.pause(), "batches are overdue, or this operator's clock is wrong")
}

// pause is how long a client is asked to stay away.
func (s *Service) pause() time.Duration { return min(s.Policy.Period/4, time.Minute) }

// expiry returns the time from which an order cannot be finalized: when its
// request would be [request.Request.Expired].
func expiry(p *policy.Policy, t *order.Terms) time.Time { return p.Close(t.Batch + p.Lifetime - 2) }
