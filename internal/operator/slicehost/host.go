// Package slicehost runs a [slicer.Machine] on real files. It has the goroutines and the clock, and
// puts the public log, the open batch and the origins behind package slicedriver, which decides
// the order of all that is done.
//
// Only the write-ahead log holds promises. The open batch is made again from the origins if it
// is lost or old, and the origins and the endings are fetched again from the peers: see mend.go.
package slicehost

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/policy"
)

// Config is what a Host is made from.
type Config struct {
	Dir   *datadir.Dir
	Disk  disk.Disk       // may be nil
	Store *logstore.Store // the caller keeps it following the peers' logs
	Start *apply.State    // as in [slicer.Config]
	Owing slicer.Debt     // likewise
	Self  int
	Keys  message.Keyring

	// Desk returns that for one task. It takes one of cores for each long computation.
	Desk    func(_ slicer.Task, cores *semaphore.Weighted) slicedriver.Desk
	Network Network
	// Stepped follows each step of the slicer, with the news of submitted requests. It must not block.
	Stepped func(*View, []slicer.Answer)
	// Keep stores a proof that an operator lied.
	Keep func(evidence []byte)
	// Equip, if set, may wrap or add to the tools.
	Equip func(*slicedriver.Tools)

	Now    func() time.Time
	Logger *slog.Logger
}

// A Network is the sending half of a [peer.Network]. A Host is the handler for the other.
type Network interface {
	Send(to int, class peer.Class, raw []byte)
	SendLazy(to int, load func() []byte)
}

var (
	_ Network      = (*peer.Network)(nil)
	_ peer.Handler = (*Host)(nil)
)

// A Host is one life of a slicer. After a failed write nobody knows what is on the disk, so
// Run ends, and the next Host starts as after a crash. Its methods are safe for concurrent use.
type Host struct {
	config Config
	ctx    context.Context // ends with Run
	end    context.CancelCauseFunc

	machine   *slicer.Machine // only the loop touches it
	view      atomic.Pointer[View]
	wal       *wal.Log
	store     *logstore.Store
	open      *logstore.Log
	origins   *origins.Origins
	endings   *ending.Log
	endingsDB *kv.DB
	tools     slicedriver.Tools
	verifier  *memo
	// lacking is the slice that the origins must reach before the slicer can be restored, or zero if they have.
	lacking        uint64
	lackingEndings uint64        // how many the log had by then
	mended         chan struct{} // closed once the log has all that the origins have

	urgent, bulk chan func() // the loop's inputs
	queued       sync.Map    // a *semaphore.Weighted of limit.SliceInbox, by stream
	calls        calls
	complaints   [policy.MaxOperator + 1]rate.Sometimes // by peer: limits the log lines
	jobs         sync.WaitGroup
	cores        *semaphore.Weighted // all but the one that agreement and signing need
}

// ErrReopen ends a Run that has made the origins whole again. Nothing has failed.
var ErrReopen = errors.New("the index of requests has caught up")

// Open opens the stores, and makes those that are missing. The caller must call Run, which closes
// them. If the write-ahead log cannot be used again, the error is [wal.ErrDamaged].
func Open(c Config) (*Host, error) {
	h := &Host{
		config: c, store: c.Store, urgent: make(chan func(), queueLength), bulk: make(chan func(), queueLength),
		calls: calls{ready: make(chan struct{}, 1)}, mended: make(chan struct{}),
		cores:    semaphore.NewWeighted(int64(max(1, pace.Cores()-1))),
		verifier: newMemo(message.NewVerifier()),
	}
	for peer := range h.complaints {
		h.complaints[peer].Interval = time.Minute
	}
	h.ctx, h.end = context.WithCancelCause(context.Background())
	if err := h.openStores(); err != nil {
		return nil, h.discardEndingsIfDamaged(errors.Join(err, h.close()))
	}
	h.tools = slicedriver.Tools{Log: publicLog{h}, Origins: h.index(), Endings: h.endings, Sign: c.Keys.SignSlice, Read: h.wal.Read, Prune: world{h}.Prune, Keep: c.Keep, TakeCore: h.takeCore}
	if c.Equip != nil {
		c.Equip(&h.tools)
	}
	summary := h.summarize()
	h.view.Store(&View{Summary: summary, At: time.Now(), restored: summary.Applied, given: new(atomic.Uint64)})
	return h, nil
}

func (h *Host) openStores() (err error) {
	c := h.config
	if h.open, err = h.store.OpenLog(); err != nil {
		return err
	}
	if err = h.openEndings(); err != nil {
		return err
	}
	indexed := make(chan error, 1) // After a minute at full load, the origins and the slicer each take about a second.
	go func() { indexed <- h.discardIfDamaged(h.openOrigins()) }()
	config := slicer.Config{Policy: h.store.Policy(), Start: c.Start, Owing: c.Owing, Self: c.Self, Keys: memoKeys{c.Keys, h.verifier, c.Self}, Boot: rand.Uint64() | 1, Log: c.Logger}
	h.machine, h.wal, err = slicedriver.Open(config, wal.DirOn(c.Disk, c.Dir.WAL), c.Now())
	if err = cmp.Or(<-indexed, err); err != nil {
		return err
	}
	h.wal.LeastSegment = 1 << 20 // Each segment costs three syncs, and there may be ten slices a second.
	return h.standInIfBehind(config)
}

func (h *Host) openOrigins() (err error) {
	c := h.config
	if err := errors.Join(c.Disk.MakeDir(c.Dir.Recent, 0o700), c.Disk.MakeDir(c.Dir.Requests, 0o700)); err != nil {
		return err
	}
	h.origins, err = origins.Open(h.store.Policy(), wal.DirOn(c.Disk, c.Dir.Recent), wal.DirOn(c.Disk, c.Dir.Requests))
	return err
}

// Run runs the slicer until ctx ends, when it returns nil, or until the slicer stops. It waits for every task.
func (h *Host) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { h.end(nil) })()
	h.jobs.Go(func() {
		if err := h.mend(); err != nil {
			h.end(err)
			return
		}
		close(h.mended)
	})
	err := h.loop()
	if ctx.Err() != nil {
		err = nil
	} else { // The doors must close now: a task may outwait a failing disk.
		stopped := *h.View()
		stopped.Recovering = true
		h.view.Store(&stopped)
		h.config.Stepped(&stopped, nil)
	}
	// The write-ahead log is read only at the start, so any damage is that of the origins.
	return h.discardEndingsIfDamaged(h.discardIfDamaged(cmp.Or(err, h.close())))
}

func (h *Host) close() (err error) {
	h.end(nil)
	h.jobs.Wait()
	if h.wal != nil {
		err = h.wal.Close()
	}
	if h.origins != nil {
		err = errors.Join(err, h.origins.Close())
	}
	if h.endingsDB != nil {
		err = errors.Join(err, asEndingsError(h.endingsDB.Close()))
	}
	if h.open != nil {
		err = errors.Join(err, h.open.Release())
	}
	return err
}

func (h *Host) takeCore() (release func()) {
	_ = h.cores.Acquire(context.Background(), 1) // It fails only if its context ends.
	return func() { h.cores.Release(1) }
}

// Origins returns the index of requests, for reading. That still works once Run has ended.
func (h *Host) Origins() *origins.Origins { return h.origins }

// policy returns the newest that the slicer knows.
func (h *Host) policy() *policy.Policy { return h.View().Policy }

// calls are the functions that wait for the slicer.
type calls struct {
	mu      sync.Mutex
	waiting []func(*slicer.Machine)
	ready   chan struct{} // holds a token if any may wait
}

func (c *calls) take() (taken []func(*slicer.Machine)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	taken, c.waiting = c.waiting, nil
	return taken
}

// Do has f called with the slicer, between two of its steps and in the order of the calls, unless Run ends
// first. It never blocks.
func (h *Host) Do(f func(*slicer.Machine)) {
	h.calls.mu.Lock()
	defer h.calls.mu.Unlock()
	if h.calls.waiting = append(h.calls.waiting, f); len(h.calls.waiting) == 1 {
		time.AfterFunc(callPause, func() {
			pace.Wake(h.calls.ready)
		})
	}
}

// Ask is Do, and waits until f has been called and what it wrote is synced. It reports whether that was so.
func (h *Host) Ask(ctx context.Context, f func(*slicer.Machine)) bool {
	done := make(chan struct{})
	h.Do(func(c *slicer.Machine) {
		f(c)
		h.Do(func(*slicer.Machine) { close(done) })
	})
	select {
	case <-done:
		return true
	case <-ctx.Done():
	case <-h.ctx.Done():
	}
	return false
}
