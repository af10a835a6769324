// Package upgrade finds where an operator's slices begin, and looks after what earlier releases
// left: the outcomes that they gave, and the requests that they held and gave none.
//
// It keeps these in the write-ahead log's folder, so that they are lost or kept with it:
//
//	ready     the signatures on which the operator has pledged
//	start     slice 0, and the pledges for it
//	earlier/  the earlier release's write-ahead log, until the archive has its lists
//	held/     the requests that were held, for as long as outcomes are kept
package upgrade

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

const retryPause = time.Second

const (
	readyFile     = "ready"
	startFile     = "start"
	earlierFolder = "earlier"
	heldFolder    = "held"
	// An empty file stands beside a folder while that is filled or emptied, so that half of it is never read.
	comingSuffix, goingSuffix = ".coming", ".going"
)

// Options are an upgrade's surroundings.
type Options struct {
	Self int
	Data string // the data directory
	Disk disk.Disk
	Keys Keys
	// Log is the public log. The caller serves it, and keeps it following the peers', while Start waits.
	Log *logstore.Store
	// Entered reports whether a slice has entered a request before a batch. It fails while the index cannot tell.
	Entered func(id request.ID, before uint64) (bool, error)
	// Mark durably makes earlier releases refuse the data directory.
	Mark func() error
	// Peer returns a client whose calls go to what that operator has given to [Upgrade.Register].
	Peer func(operator int) *http.Client
	// Served returns how many windows an operator serves to the public, whichever release it runs. It may be nil.
	Served func(ctx context.Context, operator int) (uint64, error)
	// Caller returns the operator that has made such a call.
	Caller func(*http.Request) int
	Logger *slog.Logger
}

// Keys sign as the operator.
type Keys interface {
	Serves(*policy.Policy) bool
	Sign(p *policy.Policy, message []byte) ([]byte, error)
	Signed(p *policy.Policy, operator int, message, signature []byte) bool
	Cosign(p *policy.Policy, w *window.Window, now time.Time) (window.Signature, error)
}

// An Issuer is the operator's slicer.
type Issuer interface {
	Issue(r *request.Request, passers policy.Set, news func(slicer.Answer)) (withdraw func())
	Amend(context.Context, *policy.Amendment) error
}

// A Validator gives verdicts on all requests but ACME orders.
type Validator interface {
	Submit(validate.Job)
}

// An Upgrade is safe for concurrent use.
type Upgrade struct {
	Options
	archive *archive.Archive

	waiting atomic.Pointer[string]
	current atomic.Bool
	holds   atomic.Bool                   // an earlier release has run, here or at a peer. If slices begin in batch 0, the log does not show that.
	word    atomic.Pointer[word]          // for the peers
	decided atomic.Pointer[window.Window] // that which the word's signature is on
	begun   atomic.Pointer[beginning]     // set last by Start
	earlier atomic.Pointer[earlier]       // nil if there is none, like the next
	held    atomic.Pointer[holdings]
	adopter atomic.Pointer[adopter]
	debt    debt
	history history
	yeses   yeses
}

// Open changes nothing that an earlier release reads.
func Open(o Options) (u *Upgrade, err error) {
	u = &Upgrade{Options: o, history: history{lastPunctual: map[uint64]uint64{}}}
	u.yeses = yeses{earlier: max(u.published(), o.Log.Policy().OpenBatch(time.Now())), of: map[request.ID]stance{}}
	if o.Log.Policy().BeganInSlices() {
		u.begun.Store(new(beginning))
	}
	u.wait("reading the write-ahead log")
	u.archive, err = archive.Open(archive.Options{
		Policy: o.Log.Policy(), Self: o.Self, Dir: filepath.Join(o.Data, archive.Folder), Disk: o.Disk,
		Log: o.Log, Peer: o.Peer, Caller: o.Caller, Logger: o.Logger,
		Read: func(name mtc.Hash) ([]byte, error) { return u.earlier.Load().read(name) },
	})
	return u, err
}

func pathIn(data, name string) string { return filepath.Join(datadir.Layout(data).WAL, name) }

func (u *Upgrade) path(name string) string { return pathIn(u.Data, name) }

// Archive returns the outcomes of formats 1 and 2. Run keeps it whole.
func (u *Upgrade) Archive() *archive.Archive { return u.archive }

// Run follows Start. It keeps the archive, and brings each held request to its outcome. It
// returns nil when ctx ends.
func (u *Upgrade) Run(ctx context.Context, issuer Issuer, validator Validator) error {
	var jobs errgroup.Group
	if u.begun.Load().Batch > 0 {
		jobs.Go(func() error { return u.archive.Run(ctx) })
	}
	if held := u.held.Load(); held != nil {
		jobs.Go(func() error { u.settle(ctx, held, issuer, validator); return nil })
	}
	if u.earlier.Load() != nil && pace.Poll(ctx, retryPause, u.archive.Copied) {
		u.discard(earlierFolder, u.earlier.Swap(nil).close())
	}
	<-ctx.Done()
	return jobs.Wait()
}

// discard removes a folder, given the result of closing it. After a failure the next start does.
func (u *Upgrade) discard(name string, closed error) {
	err := errors.Join(closed, u.flag(name+goingSuffix))
	if err == nil {
		err = u.finishChores()
	}
	if err != nil {
		u.Logger.Warn("cannot remove what an earlier release left", "error", err)
	}
}

// Close is for when nothing else is being called.
func (u *Upgrade) Close() error {
	return errors.Join(u.earlier.Swap(nil).close(), u.held.Swap(nil).close())
}
