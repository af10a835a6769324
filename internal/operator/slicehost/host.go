// Package slicehost runs a [slicer.Core] on real files. It has the goroutines and the clock, and
// puts the public log, the open batch and the origins behind package slicedriver, which decides
// the order of all that is done.
//
// A host's directory has:
//
//	wal/       what the core has endorsed, voted and decided
//	log/       the public log, and its open batch
//	recent/    the slices of a request's lifetime, and their index
//	requests/  the request of each live entry
//
// The log may be lost or damaged, and comes back. The other three are lost or kept together.
package slicehost

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Config is what a Host is made from. Start, HTTP and Disk may be nil.
type Config struct {
	Dir    string
	Policy *policy.Policy
	Start  *apply.State // as in [slicer.Config]
	Self   int
	Keys   slicer.Keys
	// Sign is [window.SignSlice] with the operator's signing key.
	Sign func(*policy.Policy, *window.Slice, time.Time) (window.Signature, error)

	Desk    slicedriver.Desk
	Network Network
	// Answer takes the news of submitted requests, and must not block.
	Answer func(slicer.Answer)
	// Keep stores a proof that an operator lied.
	Keep func(evidence []byte)

	HTTP   *http.Client // for the peers' public logs
	Disk   disk.Disk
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

// A Host is one life of a core. After a failed write nobody knows what is on the disk, so
// Run ends, and the next Host starts as after a crash. Its methods are safe for concurrent use.
type Host struct {
	config Config
	ctx    context.Context // ends with Run
	end    context.CancelFunc

	core     *slicer.Core // only the loop touches it
	summary  atomic.Pointer[slicer.Summary]
	wal      *wal.Log
	store    *logstore.Store
	open     *logstore.Log
	origins  *origins.Origins
	follower *mirror.Follower
	tools    slicedriver.Tools
	verifier *memo

	urgent, bulk chan func() // the loop's inputs
	queued       sync.Map    // a *semaphore.Weighted of queueBytes, by stream
	jobs         sync.WaitGroup
	cores        *semaphore.Weighted // for the tasks that are not urgent
}

// Open opens the stores in c.Dir, and makes those that are missing. The caller must call Run,
// which closes them. If the directory cannot be used again, the error is [wal.ErrDamaged].
func Open(c Config) (*Host, error) {
	h := &Host{
		config: c, urgent: make(chan func(), queueLength), bulk: make(chan func(), queueLength),
		cores:    semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)-1))),
		verifier: newMemo(message.NewVerifier()),
	}
	h.ctx, h.end = context.WithCancel(context.Background())
	err := h.openLog()
	if err == nil {
		err = h.openCore()
	}
	if err != nil {
		return nil, errors.Join(err, h.close())
	}
	h.tools = slicedriver.Tools{Log: publicLog{h}, Origins: index{h}, Desk: c.Desk, Sign: c.Sign, Prune: h.wal.Prune, Keep: c.Keep}
	return h, nil
}

func (h *Host) openLog() (err error) {
	c := h.config
	if h.store, err = logstore.Open(filepath.Join(c.Dir, "log"), c.Policy, logstore.Config{Disk: c.Disk}, c.Logger); err != nil {
		return err
	}
	if h.open, err = h.store.OpenLog(); err != nil {
		return err
	}
	// The core makes each batch itself, unless it is behind.
	h.follower, err = mirror.New(h.store, nil, mirror.Options{Self: c.Self, Grace: 5 * c.Policy.Tick(), Logger: c.Logger, HTTP: c.HTTP})
	return err
}

func (h *Host) openCore() (err error) {
	c := h.config
	var folders []wal.FS
	for _, name := range []string{"wal", "recent", "requests"} {
		if err := c.Disk.MakeDir(filepath.Join(c.Dir, name), 0o700); err != nil {
			return err
		}
		folders = append(folders, wal.DirOn(c.Disk, filepath.Join(c.Dir, name)))
	}
	if h.origins, err = origins.Open(c.Policy, folders[1], folders[2]); err != nil {
		return err
	}
	config := slicer.Config{Policy: h.store.Policy(), Start: c.Start, Self: c.Self, Keys: c.Keys, Boot: rand.Uint64() | 1, Log: c.Logger}
	if h.core, h.wal, err = slicedriver.Open(config, folders[0], time.Now()); err != nil {
		return err
	}
	h.summary.Store(new(h.core.Summary()))
	// It would endorse by an index that lacks entries and revocations.
	if last, _ := h.origins.Last(); last < h.Summary().Stored {
		return fmt.Errorf("%w: the index of requests ends at slice %d, and had slice %d", wal.ErrDamaged, last, h.Summary().Stored)
	}
	return nil
}

// Run runs the core and the log's follower until ctx ends, when it returns nil, or until the core
// stops. It waits for every task.
func (h *Host) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, h.end)()
	h.jobs.Go(func() { h.follower.Run(h.ctx) })
	err := h.mend()
	if err == nil {
		err = h.loop()
	}
	if ctx.Err() != nil {
		err = nil
	}
	return cmp.Or(err, h.close())
}

func (h *Host) close() (err error) {
	h.end()
	h.jobs.Wait()
	if h.wal != nil {
		err = h.wal.Close()
	}
	if h.origins != nil {
		err = errors.Join(err, h.origins.Close())
	}
	if h.open != nil {
		err = errors.Join(err, h.open.Release())
	}
	return err
}

// Store returns the public log, for a server.
func (h *Host) Store() *logstore.Store { return h.store }

// Summary returns where the core stood after its last step. It is forgetful too while the live log has a gap.
func (h *Host) Summary() slicer.Summary {
	s := *h.summary.Load()
	s.Forgetful = s.Forgetful || h.store.LiveGaps() > 0
	return s
}

// policy returns the newest that the core knows.
func (h *Host) policy() *policy.Policy { return h.summary.Load().Policy }

// Submit is [slicer.Core.Submit] for requests that the same operators have passed.
func (h *Host) Submit(passers policy.Set, requests ...*request.Request) {
	h.Do(func(c *slicer.Core) {
		for _, r := range requests {
			c.Submit(r, passers)
		}
	})
}

// Do has f called with the core, between two of its steps, unless Run ends first.
func (h *Host) Do(f func(*slicer.Core)) { h.post(h.bulk, func() { f(h.core) }) }

// Standalone returns the certificate of a request whose answer is [slicer.Complete].
func (h *Host) Standalone(r *request.Request, a slicer.Answer) ([]byte, error) {
	entry, path, err := h.open.Prove(a.Entry.Index, a.Signed.Size)
	if err != nil {
		return nil, err
	}
	c, err := mtc.CertificateOf(entry, r.Key, a.Entry.Index)
	if err != nil {
		return nil, err
	}
	return a.Signed.Standalone(h.policy(), c, path)
}
