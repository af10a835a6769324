// Package runner gives the state machines of packages order and account a disk, a
// network, a validator and a clock. It decides nothing itself.
//
// Each machine is behind a lock, and has one goroutine that takes its Ready, stores
// what that says, and only then acts on the rest. Readers go straight to the stores,
// which show only what is on disk.
package runner

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/accountstore"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/orderstore"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// ErrFailing means that the disk is taking no writes for now.
var ErrFailing = errors.New("this operator cannot write to its disk")

// ErrOverloaded means that a call's change has waited too long for its turn, although the disk takes writes.
var ErrOverloaded = errors.New("this operator is overloaded, and has not stored the change in time")

// A Validator tries challenges and records verdicts. Its methods are those of
// [validate.Validator].
type Validator interface {
	Submit(validate.Job)
	SubmitChallenge(validate.Challenge)
	Vouch(job validate.Job, order mtc.Hash, checked int64)
	CheckKey(spki []byte) error
	Timeout() time.Duration
}

// Options are the parts of an operator that a Runner works with. All are required,
// and must be safe for concurrent use.
type Options struct {
	Policy *policy.Policy
	Self   int
	// Dir is an existing folder for the accounts and orders.
	Dir  string
	Disk disk.Disk // may be nil
	// Roomy is that of [orderstore.Options], and also enlarges the cache of accounts.
	Roomy bool
	// ShortOfDisk, which may be nil, says when to store far fewer accounts.
	ShortOfDisk func() bool
	// ManyAccounts, likewise, says when they have outgrown their part of the disk.
	ManyAccounts func() bool
	// Secret is known to this operator alone, and does not change when Dir is lost.
	Secret [32]byte
	Keys   order.Keys

	Validator Validator
	Log       order.Log
	Line      line.Orders
	// Doubted is that of slicer.Summary. It must not block.
	Doubted func() policy.Set
	// Logged returns what the log has of a request.
	Logged func(context.Context, request.ID) (*api.Status, error)
	// Entered returns the record of an entry of an order that was made in a batch between two, both included.
	// Its error is api.ErrUnknown only if it can tell that there is none.
	Entered func(order mtc.Hash, from, to uint64) (apply.Record, error)
	// HasEntry reports whether a recent request is known to have one. It is far cheaper than the two before.
	HasEntry func(request.ID) bool
	// Endings are the log's. End submits one, and returns nil once a signed slice has it, or the error of [ending.Judge].
	Endings ending.Table
	End     func(context.Context, *ending.Ending) error
	// Current returns nil once the log here has every slice that was signed before the call.
	Current func(context.Context) error
	// Signed returns nil once a quorum has signed every slice that the log here had before the call.
	Signed func(context.Context) error
	// Held may be nil.
	Held Held
	// Send takes a packet to a peer's [Runner.Receive], or loses it. It must not block.
	Send   func(to int, packet []byte)
	Now    func() time.Time
	Logger *slog.Logger
}

// A Runner is one operator's part in ACME, less the server.
type Runner struct {
	Accounts *Accounts
	Orders   *Orders
	Desk     *Desk
	inboxes  [policy.MaxOperator + 1]inbox
}

// Open loads the orders in o.Dir. The caller must then call Run.
func Open(o Options) (*Runner, error) {
	accounts := newAccounts(&o)
	orders, err := openOrders(&o, accounts)
	if err != nil {
		return nil, err
	}
	orders.Store.Spared = o.HeldBefore
	return newRunner(accounts, orders), nil
}

func newRunner(accounts *Accounts, orders *Orders) *Runner {
	r := &Runner{Accounts: accounts, Orders: orders, Desk: &Desk{orders: orders}}
	for i := range r.inboxes {
		r.inboxes[i].handle, r.inboxes[i].room = callEach, semaphore.NewWeighted(int64(limit.OrderInbox.Most))
	}
	return r
}

// Run works until ctx ends, and then closes the files.
func (r *Runner) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	loops.Go(func() { r.Accounts.run(ctx) })
	loops.Go(func() { r.Accounts.renewLease(ctx) })
	loops.Go(func() { r.Orders.run(ctx) })
	loops.Wait()
	return nil
}

// Damage names a file that was found damaged, until the operator has recovered.
func (r *Runner) Damage() error { return errors.Join(r.Accounts.damaged(), r.Orders.Store.Damage()) }

const ordersFolder = "orders"

// EarlierOrders returns those that an earlier release has left in an operator's ACME folder.
func EarlierOrders(dir string) *orderstore.Earlier {
	return &orderstore.Earlier{Dir: filepath.Join(dir, ordersFolder)}
}

// Check reports damage in an operator's ACME folder, past or present. It changes
// nothing, and works while the operator runs.
func Check(dir string) error {
	return errors.Join(accountstore.Check(dir), orderstore.Check(filepath.Join(dir, ordersFolder)))
}

// Submit has the validator check a native request whose proof has been verified. No yes leaves
// for a key that may no longer act for its account. It waits for no lock of a machine and no disk.
func (r *Runner) Submit(job validate.Job) { r.Accounts.guard(job) }

// The first byte of a packet says which machine its messages are for.
const (
	forOrders = 1 + iota
	forAccounts
)

// turn is how many messages a peer hands over before it queues for the machine again.
const turn = 64

// An inbox has one peer's packets for the orders, so that those for the accounts need not wait behind them.
type inbox struct {
	queue[func()]
	room *semaphore.Weighted
}

// Receive takes a packet from another operator, and keeps it. With one call at a time for each, a
// liar gets one core and its turns at each machine.
func (r *Runner) Receive(from int, packet []byte) {
	switch {
	case len(packet) > 0 && packet[0] == forOrders && len(packet) <= 2*fullPacket:
		const overhead = 128
		in, cost := &r.inboxes[from], int64(len(packet)+overhead)
		_ = in.room.Acquire(context.Background(), cost) // It fails only with its context.
		in.add(func() {
			defer in.room.Release(cost)
			r.complain(from, deliver(from, packet, order.Parse, r.Orders.receive))
		})
	case len(packet) > 0 && packet[0] == forAccounts:
		r.complain(from, deliver(from, packet, account.Parse, r.Accounts.receive))
	default:
		r.complain(from, errors.New("a packet of no known kind, or too long"))
	}
}

func deliver[M any](from int, packet []byte, parse func([]byte) ([]M, error), receive func(int, []M)) error {
	messages, err := parse(packet[1:])
	for part := range slices.Chunk(messages, turn) {
		receive(from, part)
	}
	return err
}

func (r *Runner) complain(from int, err error) {
	if err != nil {
		r.Orders.complaints.Do(func() { r.Orders.Logger.Warn("dropped a peer's ACME packet", "peer", from, "error", err) })
	}
}

// fullPacket is the size at which a packet takes no more messages.
const fullPacket = 256 << 10

// A packer gathers the messages of one Ready into a packet for each peer. It keeps its buffers,
// and sends copies.
type packer struct {
	kind    byte
	send    func(to int, packet []byte)
	packets [policy.MaxOperator + 1]wire.Writer
}

func (p *packer) add(to int, message interface{ Write(*wire.Writer) }) {
	w := &p.packets[to]
	if len(*w) == 0 {
		*w = append(*w, p.kind)
	}
	if message.Write(w); len(*w) >= fullPacket {
		p.seal(to)
	}
}

func (p *packer) flush() {
	for to := range p.packets {
		p.seal(to)
	}
}

func (p *packer) seal(to int) {
	if len(p.packets[to]) > 0 {
		p.send(to, slices.Clone(p.packets[to]))
		p.packets[to] = p.packets[to][:0]
	}
}
