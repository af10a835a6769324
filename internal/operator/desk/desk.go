// Package desk is a front door's one line, for ACME orders and native requests alike, and the
// runner of package native. It gives both a clock, a lock and callers.
//
//	desk.go      what it is made of
//	turns.go     turns
//	hosts.go     the places that wait for a crowded host
//	room.go      the room at this operator's validator, for every door
//	orders.go    ACME orders in the line
//	calls.go     native calls
//	hold.go      how long they are held
//	native.go    the native machine's packets, checks and news
//	allowance.go how much of a batch, and of the disk, one source may fill
//	metrics.go   the length of the line, and the wait
package desk

import (
	"context"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/native"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxPlaces is the length of the line. A place takes under 1 KiB.
	maxPlaces = 1 << 18
	// accounts is how many that have passed are remembered.
	accounts = 8 << 20
)

// An Operator is what a desk works for. It must be safe for concurrent use, and only Logged and Statuses may block.
type Operator interface {
	Newest() *policy.Policy
	// Closed returns an *api.RetryError if no request could be acknowledged here just now.
	Closed() error
	// Issue takes a request that a quorum has passed to the log, until it is withdrawn. It may call news at once.
	Issue(r *request.Request, passers policy.Set, news func(slicer.Answer)) (withdraw func())
	Passed(id request.ID, passers policy.Set)
	// Logged returns what the log alone says of a request.
	Logged(context.Context, request.ID) (*api.Status, error)
	// Statuses is as in frontdoor.Issuer. It says pending or rejected only once peers have confirmed that the log lacks nothing.
	Statuses(context.Context, []request.ID) iter.Seq2[*api.Status, error]
}

// A Validator is the state of a [validate.Validator].
type Validator interface {
	Sound() bool
	Queued() bool
	Sockets() int
	Visits() line.Sockets
	Crowded() bool
	Timeout() time.Duration
	Aside() int
	Demands(_ context.Context, names []string, method request.Method) []validate.Demand
	Claim(_ validate.Demand, within time.Duration) bool
	Serves(validate.Target) bool
	RegisteredDomain(name string) string
}

// Options are a desk's parts and settings. Its functions must not block.
type Options struct {
	Self      int
	Validator Validator
	// Check gives this operator's verdict on a request of any method.
	Check func(validate.Job)
	// Send is best effort.
	Send    func(to int, packet []byte)
	Rations *ration.Ledger
	// DiskFull reports whether what is left of the disk is kept for revocations.
	DiskFull func() bool
	// Unable reports whether no request for a certificate can have a yes here.
	Unable func() bool
	// Halted returns why no new certificate can be had, if halts have a part in that. It may be nil.
	Halted func() *api.RetryError

	Now   func() time.Time // the operator's clock, for batches
	Weigh func(line.Owner) line.Weights
	// PerSource is the requests that one source may submit in a batch, or zero for the default.
	PerSource int
	// Refused counts the requests and orders that the desk turns away, and Acknowledged its requests that reach the log.
	Refused, Acknowledged func(count int)
	Logger                *slog.Logger
}

// A Desk is safe for concurrent use.
type Desk struct {
	operator   Operator
	with       Options
	born       time.Time
	turnsDue   chan struct{}
	effectsDue chan struct{}
	complaints rate.Sometimes
	meters
	// confirmed is the desk's age when a barrier began that has passed. Calls from before then need none of their own.
	confirmed atomic.Int64

	mu                 sync.Mutex
	record             *line.Record
	line               *line.Line[waiter]
	hosts              map[validate.Target]*hostLine
	given, arrived     int // names that have had turns, and those of them that the other operators have
	unused             int // turns of native requests that have yet to be let in
	credit             int
	fit                line.ByStanding
	lastTurn           time.Time
	lagging            int         // names of ACME orders
	admitted, finished line.Recent // native requests
	overdue            []*place    // orders, oldest first
	turned, rescued    line.Recent // names
	checks             checks
	allowance          *ration.Clients

	machine *native.Machine
	cases   map[request.ID]*admitted
	issuing []func()      // calls of the operator, to be made in order and with no lock
	shut    chan struct{} // closed, and replaced, to let the held calls go
}

// New returns a desk that does nothing until Run is called.
func New(o Operator, with Options) *Desk {
	d := &Desk{
		operator: o, with: with, born: time.Now(), turnsDue: make(chan struct{}, 1), effectsDue: make(chan struct{}, 1),
		complaints: rate.Sometimes{Interval: time.Minute}, meters: newMeters(),
		record: line.NewRecord(accounts), checks: newChecks(), admitted: line.Recent{Span: line.Span}, finished: line.Recent{Span: line.Span},
		turned: line.Recent{Span: line.Span}, rescued: line.Recent{Span: line.Span},
		allowance: ration.NewClients(with.Validator.RegisteredDomain),
		machine:   native.New(with.Self, native.World{Policy: o.Newest(), Batch: o.Newest().OpenBatch(with.Now())}),
		cases:     map[request.ID]*admitted{}, shut: make(chan struct{}), hosts: map[validate.Target]*hostLine{},
	}
	d.allowance.PerSource = with.PerSource
	d.allowance.Resume(with.Rations, with.Self)
	d.line, d.machine.Rations = line.New[waiter](maxPlaces, d.record, with.Weigh), with.Rations
	return d
}

// Run works until ctx ends, and then returns nil.
func (d *Desk) Run(ctx context.Context) error {
	var running sync.WaitGroup
	running.Go(func() { d.giveTurns(ctx) })
	running.Go(func() { d.runMachine(ctx) })
	running.Wait()
	return nil
}

// Update takes where the slicer stands, or the zero value if it has closed.
func (d *Desk) Update(s slicer.Summary) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s.Policy == nil {
		d.credit, d.machine.Up = 0, 0
		return
	}
	if d.credit, d.fit = s.Credit(); s.Recovering || s.Behind {
		d.credit = 0 // Its orders could not be finalized, and it may not know who the operators are.
	}
	d.machine.World = native.World{Policy: s.Policy, Batch: s.Batch, Up: s.Up, Able: s.Able()}
	r, self := d.with.Rations, d.with.Self
	requests := min(int(s.Policy.At(s.Batch).Capacity)-int(s.Entries), r.RequestsLeft(self)*ration.QuotaParts(s.Policy))
	d.allowance.Left = ration.Left{Requests: requests, Bytes: s.DiskLeft(r.Left(self)), Spent: r.Spent(self)}
	if d.line.Len() > 0 {
		pace.Wake(d.turnsDue)
	}
}
