// Package mirror keeps a log store complete, from sources that are not trusted.
//
// A mirror runs it to copy the log, and an operator to fill its own gaps. One
// goroutine for each source waits on its tip and stores new windows. Each
// window tells the store which batches it lacks, and those gaps are filled
// newest first, in runs of bundles that go to whichever source is quickest.
// Damage that a reader or the scrubber finds is just another gap. A mirror also
// copies the open batch as it grows, and so needs little of it at the close.
package mirror

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
)

// Options are a follower's settings. Only Logger is required.
type Options struct {
	// Self is the number of the operator that follows, which is no source for itself.
	Self int
	// Grace is how long to leave something new before fetching it. An operator
	// sets it, since it normally computes each batch and window itself.
	Grace time.Duration
	// Timeout is how long a source has for one answer, before the rest is
	// asked of another. It doubles while a source keeps failing. The default
	// is 10 seconds.
	Timeout time.Duration
	// ScrubInterval is the longest that anything on disk goes unchecked.
	// The default is 24 periods.
	ScrubInterval time.Duration
	// Open has the open batch copied too. An operator's core writes that itself.
	Open bool

	Logger  *slog.Logger
	Metrics prometheus.Registerer
	HTTP    *http.Client
}

// A Follower copies into one store.
type Follower struct {
	store   *logstore.Store
	roster  *logclient.Sources
	sources *sourceSet
	options Options
	log     *slog.Logger

	turn    chan struct{}            // holds a token while some source's news is fetched
	open    atomic.Pointer[openCopy] // nil unless the open batch is being copied
	readers sync.Pool                // of *logclient.Reader

	refusals atomic.Int64            // of expired batches' entries, since some last came
	withheld atomic.Bool             // those have been more than one fault explains
	failure  atomic.Pointer[failure] // the latest
}

// New returns a follower of the sources at urls, or of the operators in force
// if there are none.
func New(store *logstore.Store, urls []string, options Options) (*Follower, error) {
	roster, err := logclient.NewSources(urls, store.Policy(), options.HTTP)
	if err != nil {
		return nil, err
	}
	options.Timeout = cmp.Or(options.Timeout, 10*time.Second)
	options.ScrubInterval = cmp.Or(options.ScrubInterval, 24*store.Policy().Period)
	workshop := logclient.NewWorkshop()
	f := &Follower{
		store: store, options: options, log: options.Logger,
		roster: roster, sources: &sourceSet{timeout: options.Timeout, log: options.Logger},
		turn:    make(chan struct{}, 1),
		readers: sync.Pool{New: func() any { return workshop.NewReader() }},
	}
	f.sources.replace(f.clients())
	if options.Metrics != nil {
		err = options.Metrics.Register(f.sources)
	}
	return f, err
}

// Follow runs a new follower until ctx ends. It fails only if New does.
func Follow(ctx context.Context, store *logstore.Store, urls []string, options Options) error {
	f, err := New(store, urls, options)
	if err != nil {
		return err
	}
	f.Run(ctx)
	return nil
}

// Run copies, scrubs and prunes until ctx ends. It logs failures, whether of a
// source or of the disk, and tries again.
func (f *Follower) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { f.watchAll(ctx) })
	tasks.Go(func() { f.fillGaps(ctx) })
	tasks.Go(func() { f.fillLists(ctx) })
	tasks.Go(func() { f.mendOpen(ctx) })
	tasks.Go(func() { f.scrub(ctx) })
	tasks.Go(func() { f.scrubHeld(ctx) })
	tasks.Go(func() { f.prune(ctx) })
	tasks.Go(func() { f.showProgress(ctx) })
	if f.options.Open {
		tasks.Go(func() { f.followOpen(ctx) })
	}
	tasks.Wait()
}

// Sources returns the state of each source.
func (f *Follower) Sources() []SourceStatus { return f.sources.status() }

// A failure is one of this machine's own.
type failure struct {
	error
	time time.Time
}

// cannotStore reports such a failure. Its work is tried again within maxPause.
func (f *Follower) cannotStore(what string, err error, details ...any) {
	f.log.Error("cannot store "+what, append(details, "error", err)...)
	f.failure.Store(&failure{fmt.Errorf("it cannot store %s: see its log", what), time.Now()})
}

// Err returns an error while the follower keeps failing to store what it has fetched.
func (f *Follower) Err() error {
	if last := f.failure.Load(); last != nil && time.Since(last.time) < maxPause*3/2 {
		return last.error
	}
	return nil
}
