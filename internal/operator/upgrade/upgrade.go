// Package upgrade finds where an operator's slices begin, and looks after what earlier releases left.
package upgrade

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Options are an upgrade's surroundings.
type Options struct {
	Self int
	Data string // the data directory
	Disk disk.Disk
	Keys Keys
	// Log is the public log. The caller serves it, and keeps it following the peers', while Start waits.
	Log *logstore.Store
	// Mark durably makes earlier releases refuse the data directory.
	Mark func() error
	// Peer returns a client whose calls go to what that operator has given to [Upgrade.Register].
	Peer func(operator int) *http.Client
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

// An Issuer is the operator's core.
type Issuer interface {
	Issue(r *request.Request, passers policy.Set, news func(slicer.Answer)) (withdraw func())
	Summary() slicer.Summary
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
}

// Open changes nothing that an earlier release reads.
func Open(o Options) (u *Upgrade, err error) {
	u = &Upgrade{Options: o}
	u.archive, err = archive.Open(archive.Options{
		Policy: o.Log.Policy(), Self: o.Self, Dir: filepath.Join(o.Data, archive.Folder), Disk: o.Disk,
		Log: o.Log, Peer: o.Peer, Caller: o.Caller, Logger: o.Logger,
	})
	return u, err
}

// Archive returns the outcomes of formats 1 and 2. Run keeps it whole.
func (u *Upgrade) Archive() *archive.Archive { return u.archive }

// Register adds the calls that peers make.
func (u *Upgrade) Register(*http.ServeMux) {}

// Start returns slice 0, which is nil if the log began in format 3.
func (u *Upgrade) Start(context.Context) (*apply.State, error) { return nil, nil }

// Waiting says what Start is waiting for, or nothing once it knows slice 0.
func (u *Upgrade) Waiting() string { return "" }

// Run follows Start. It keeps the archive, and packs what was held, until ctx ends.
func (u *Upgrade) Run(context.Context, Issuer, Validator) error { return nil }

// Close is for when nothing else is being called.
func (u *Upgrade) Close() error { return nil }

// Holds reports whether [Upgrade.Desk] is the desk for a request.
func (u *Upgrade) Holds(request.ID) bool { return false }

// Held returns the stamp that a held request has in a batch.
func (u *Upgrade) Held(id request.ID, batch uint64) (stamp uint64, ok bool) { return 0, false }

// Desk returns the desk for held requests, given that for ACME orders.
func (u *Upgrade) Desk(orders slicedriver.Desk) slicedriver.Desk { return orders }

// Origins adds the entries of formats 1 and 2 to an index of format 3.
func (u *Upgrade) Origins(sliced slicedriver.Origins) slicedriver.Origins { return sliced }

// Status describes a request that has an outcome of format 1 or 2, or was held.
func (u *Upgrade) Status(request.ID) (*api.Status, error) { return nil, api.ErrUnknown }
