// Package acme is a front door's RFC 8555 server. It speaks HTTP to stock clients,
// checks their signatures, applies rate limits, and holds their polls.
//
// It keeps no account or order itself, and no other operator trusts it. The rules for
// those are in internal/protocol/order, and package runner runs them.
package acme

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"math"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/issuance"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An Issuer is the operator's slicer, with its log.
type Issuer interface {
	// Acknowledged counts an order that a signed slice has, as the desk does other requests. It does not block.
	Acknowledged()
	// Logged returns what the log alone says of a request, or [api.ErrUnknown], or an *api.RetryError if it cannot tell.
	Logged(context.Context, request.ID) (*api.Status, error)
	// Changed is closed at the next slice or signature.
	Changed() <-chan struct{}
	// Closed returns an *api.RetryError if no request could get an entry here just now.
	Closed() error
	// CatchingUp reports whether it is closed only until it has fetched what it missed, from a quorum that it can reach.
	CatchingUp() bool
	// Service says whether this door serves the consortium's name. It does not block.
	Service() Service
	// Current returns nil once the log here has all that any operator had acknowledged before the call.
	// It waits a few seconds at most, and its error is an *api.RetryError.
	Current(context.Context) error
	// FewEndingsLeft reports whether this door has used half of its room for key changes in the open batch.
	FewEndingsLeft() bool

	// Revoke has the operators check revocations, and returns once the log has them.
	Revoke(context.Context, []*request.Request) ([]*request.Receipt, error)
	// Charge is that of desk.Desk.
	Charge(ration.Claim) (refund func(), err error)
}

// Rules say which names and keys are acceptable. Its methods are those of validate.Rules.
type Rules interface {
	CheckName(name string) error
	CheckKey(spki []byte) error
	Refusal(names []string, thumbprints ...string) request.Verdict
	Screen(*request.Request) request.Verdict
	Domain(name string) string
}

// A Log has the published batches. Its methods are those of logstore.Store.
type Log interface {
	order.Log
	WindowSigners(n uint64) policy.Set
	Entry(index uint64) (*mtc.Entry, error)
	ProveIn(index, size uint64) (entry []byte, proof []mtc.Hash, err error)
}

// Options are the parts of an operator that a Server works with. All are
// required, and must be safe for concurrent use.
type Options struct {
	Policy *policy.Policy
	Self   int
	Config Config
	// Rate is the polls a second that it may answer after a publication.
	Rate int
	// CAAIdentities are shown in the directory, unless the policy in force has some.
	CAAIdentities []string
	// URLs are those that the operators have agreed on outside the policy. This door may have moved from any.
	URLs []string
	// Dir is an existing folder, where the bindings of customers are kept.
	Dir  string
	Disk disk.Disk // may be nil
	// Checked, which may be nil, returns what a checking worker gets from [VerifyFinalize], or nil.
	Checked func(body, key []byte, names []string) (subject []byte)
	// Proven, which may be nil, hears of requests that are known to pass [order.VerifyProof].
	Proven func(*request.Request)
	// Halted, which may be nil, returns why no new certificate can be had, if halts have a part in that. It does not block.
	Halted func() *api.RetryError
	// ClockError, which may be nil, returns what to add to a reading of Now that the peers show to be far off, or zero. It does not block.
	ClockError func(time.Time) time.Duration

	Accounts *runner.Accounts
	Orders   *runner.Orders
	Issuing  *issuance.Table
	Issuer   Issuer
	Rules    Rules
	Revoker  Revoker
	Log      Log
	Now      func() time.Time
	Logger   *slog.Logger
}

// A Server serves the paths below [Prefix].
type Server struct {
	Options
	http.Handler
	issuers map[mtc.Draft][]byte // in PEM

	runKey [32]byte // for each callID
	limits *limits
	// Polls wait in the room for a close, and in the sliceRoom for any slice or signature.
	room, sliceRoom waitingRoom
	surveys         surveys
	backlog         *backlog
	metrics         *metrics
	pollSlots       *semaphore.Weighted // one for each long poll
	rounds          rounds
	forecast        *forecast
	gates           gates
	outage          outage
	retries         retries
	moved           recentCalls // those that were sent back to the name
	underWay        underWay
}

// NewServer returns a server for a runner that is not running yet. The caller must then call Run.
func NewServer(o Options) (*Server, error) {
	bound, err := openBindings(o.Disk, o.Dir, o.Logger)
	if err != nil {
		return nil, err
	}
	s := &Server{
		Options: o, limits: &limits{bindings: bound, domain: o.Rules.Domain, table: limit.NewTable()}, metrics: newMetrics(),
		issuers: issuerCertificates(o.Policy), backlog: newBacklog(),
		pollSlots: semaphore.NewWeighted(int64(cmp.Or(o.Config.LongPolls, math.MaxInt32))),
	}
	rand.Read(s.runKey[:])
	s.SetLimits(o.Config)
	round := callsPerCore * pace.Cores()
	s.rounds, s.forecast = rounds{size: round, free: round, trip: s.trip}, newForecast(pace.Cores(), s.keepsUp)
	s.forecast.coming = s.rounds.starters
	s.Handler, o.Orders.Concluded, o.Orders.Passed = s.routes(), s.concluded, o.Issuing.Passed
	o.Orders.LimitReady(s.roomToFinalize)
	return s, nil
}

// Run gives the slicer the orders that the last run left there, and wakes held polls until ctx ends, which must be after the last call has been served.
func (s *Server) Run(ctx context.Context) {
	var resuming sync.WaitGroup
	resuming.Go(func() { s.resumeOrders(ctx) })
	s.releasePolls(ctx)
	resuming.Wait()
}

// current is the gate for an answer that reads the log, and does not prove itself.
func (s *Server) current(ctx context.Context) error {
	if behind, ok := errors.AsType[*api.RetryError](s.Issuer.Current(ctx)); ok {
		return tryLater(s.pause(), behind.Reason)
	}
	return nil
}

// published returns the number of the first batch that is not published.
func (s *Server) published() uint64 { return order.NextBatch(s.Log) }

// newest returns the policy as the log has amended it.
func (s *Server) newest() *policy.Policy { return s.Log.Latest().Newest(s.Policy) }

func (s *Server) expired(o *order.Order) bool { return o.Expired(s.newest(), s.published()) }

// pause is how long a client is asked to stay away.
func (s *Server) pause() time.Duration { return min(s.Policy.Period/4, time.Minute) }
