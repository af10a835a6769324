// Package logsearch finds entries in the log, for their owners: by domain, to
// watch for certificates that they did not ask for, and by key, to rebuild one.
//
// No index is trusted. Before it says that there is no entry, it reads every bundle
// and checks it against a signed head, so no source can hide one.
package logsearch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/choose"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const (
	callTimeout = 30 * time.Second
	// firstWord is how long a source may be silent in its first call, if there are others.
	firstWord = 3 * time.Second
	shunTime  = time.Hour
	runLength = 128 // bundles in one bulk read
	// A batch of more than largeBatch entries is shared among readers, and few such are read at once.
	largeBatch = 1 << 20
)

// A Log is the log as several sources serve it.
type Log struct {
	policy  *policy.Policy
	heads   *mtctls.Updater
	sources *logclient.Sources
	named   bool                             // the sources are the caller's choice, and not the operators
	ahead   atomic.Pointer[logclient.Client] // while the open batch is read, the source that showed its slice
	heard   sync.Map                         // has each source that has served a call
	// patience is how often a watch tries a pruned batch while some source gives no answer
	// about it: for an hour, with hourly batches. The live batches wait meanwhile.
	patience int
}

// Open returns the log at the given URLs, or at the operators in force.
func Open(p *policy.Policy, urls []string) (*Log, error) {
	return OpenWith(p, urls, nil)
}

// OpenWith is Open with the caller's HTTP client, unless that is nil.
func OpenWith(p *policy.Policy, urls []string, hc *http.Client) (*Log, error) {
	if hc == nil {
		hc = logclient.NewHTTPClient()
	}
	sources, err := logclient.NewSources(urls, p, hc)
	if err != nil {
		return nil, err
	}
	l := &Log{policy: p, sources: sources, named: len(urls) > 0, patience: 60}
	l.heads, err = mtctls.NewUpdater(p, mtctls.Options{Sources: urls, HTTP: hc})
	return l, err
}

// A call is one read from a source.
type call func(context.Context, *logclient.Client) error

// ask makes the call to one source after another until it succeeds. It goes round again, up to
// five times, while some source's failure is of the kind that again accepts.
func (l *Log) ask(ctx context.Context, again func(error) bool, call call) error {
	const rounds = 5
	limit := context.WithTimeout
	for round := 0; ; round++ {
		var failures []error
		sources := l.ordered()
		for i, s := range sources {
			limited, cancel := limit(ctx, callTimeout)
			err := l.try(limited, s, call, i < len(sources)-1)
			cancel()
			if err == nil || ctx.Err() != nil {
				s.Shun(0)
				return ctx.Err()
			}
			if !isPruned(err) { // That source is well, and must stay ahead of one that hangs.
				s.Shun(shunTime)
			}
			failures = append(failures, fmt.Errorf("%s: %w", s.URL(), err))
		}
		passing := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !again(err) })
		if round == rounds-1 || len(passing) == 0 || !l.rest(ctx, round, slices.MinFunc(passing, byRetryAfter)) {
			return errors.Join(failures...)
		}
		limit = logclient.WhileAnswering // No source is quick, so the slow link may be our own.
	}
}

// try makes one call. If others could take it, a source that may hang is soon given up, once.
func (l *Log) try(ctx context.Context, s *logclient.Client, call call, hasOthers bool) error {
	if _, heard := l.heard.Load(s); hasOthers && !heard && s.Shunned() == 0 {
		var cancel context.CancelFunc
		ctx, cancel = logclient.WhileAnswering(ctx, firstWord)
		defer cancel()
	}
	err := call(ctx, s)
	if err == nil {
		l.heard.Store(s, true)
	}
	return err
}

// rest waits between two rounds of the sources, and reports whether to go on.
// It does not if the failure's Retry-After is longer than a call may take.
func (l *Log) rest(ctx context.Context, round int, failure error) bool {
	asked := logclient.RetryAfter(failure)
	return asked <= callTimeout && pace.For(ctx, max(asked, min(time.Second, l.policy.Period/50)<<round))
}

func byRetryAfter(a, b error) int {
	return cmp.Compare(logclient.RetryAfter(a), logclient.RetryAfter(b))
}

func isBusy(err error) bool { return errors.Is(err, logclient.ErrBusy) }

// mayPass reports whether a failure could be a link's, a proxy's or a server's bad moment.
func mayPass(err error) bool {
	return !isPruned(err) && !errors.Is(err, logclient.ErrForbidden) && !errors.As(err, new(*logclient.WrongError))
}

func (l *Log) ordered() []*logclient.Client {
	return choose.Order(l.sources.For(l.heads.Verifier().View()), choose.Prefer(func(c *logclient.Client) bool { return c == l.ahead.Load() }))
}

// A finder returns what it wants of bundle i. It is called from many goroutines.
type finder[T any] func(b *logclient.Batch, i int, c *bundle.Contents) ([]T, error)

// between yields the whole of each batch from first to last, going up or down.
func between(first, last uint64) iter.Seq[api.Stretch] {
	return func(yield func(api.Stretch) bool) {
		for n := first; yield(api.Stretch{Batch: n}) && n != last; {
			if n < last {
				n++
			} else {
				n--
			}
		}
	}
}

// scan searches places in batches, none after latest, several at a time,
// and reports what it finds in each, in order. It stops at report's first error.
func scan[T any](ctx context.Context, l *Log, latest *window.Signed, places iter.Seq[api.Stretch], parallel int,
	find finder[T], report func(batch uint64, found []T) error,
) error {
	outer := ctx
	batches, ctx := errgroup.WithContext(ctx)
	room := semaphore.NewWeighted(int64(parallel))
	turn := make(chan struct{})
	close(turn)
	for place := range places {
		n, weight := place.Batch, int64(1)
		if head, _ := latest.Batch(n); head.Size() > largeBatch {
			weight = int64(parallel+1) / 2
		}
		if room.Acquire(ctx, weight) != nil {
			break
		}
		mine, next := turn, make(chan struct{})
		turn = next
		batches.Go(func() error {
			defer room.Release(weight)
			found, err := search(ctx, l, latest, place, mayPass, find)
			select {
			case <-mine:
			case <-ctx.Done():
				return ctx.Err()
			}
			if err != nil {
				return fmt.Errorf("reading batch %d: %w", n, err)
			}
			if err := report(n, found); err != nil {
				return err
			}
			close(next)
			return nil
		})
	}
	return cmp.Or(batches.Wait(), outer.Err())
}

// search reads one place. Whatever ends a read, one that has got further earns another.
func search[T any](ctx context.Context, l *Log, latest *window.Signed, place api.Stretch, again func(error) bool, find finder[T]) (found []T, err error) {
	var b *logclient.Batch
	err = l.ask(ctx, again, func(ctx context.Context, c *logclient.Client) error {
		head, err := headOf(ctx, c, latest, place.Batch)
		if err == nil {
			b, err = c.Batch(ctx, place.Batch, head)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(place.Bundles) == 0 && b.Head.Size() > largeBatch {
		return searchInParts(ctx, l, b, 0, again, find)
	}
	return searchBundles(ctx, l, b, 0, bundle.Count(b.Head), place, again, find)
}

// searchBundles reads those of bundles first to limit-1 that a place has.
func searchBundles[T any](ctx context.Context, l *Log, b *logclient.Batch, first, limit int, place api.Stretch, again func(error) bool, find finder[T]) (found []T, err error) {
	var reader logclient.Reader
	wanted := slices.Sorted(slices.Values(place.Bundles))
	for next := first; err == nil && next < limit; {
		end := min(next+runLength, limit)
		if len(wanted) > 0 {
			i, found := slices.BinarySearch(wanted, next)
			if !found {
				next++
				continue
			}
			most := end
			for end = next; end < most && i < len(wanted) && wanted[i] == end; i++ {
				end++
			}
		}
		from := next
		err = l.ask(ctx, func(err error) bool { return next == from && again(err) }, func(ctx context.Context, c *logclient.Client) error {
			return reader.Bundles(ctx, c, b, next, end, func(i int, _ []byte, contents *bundle.Contents) error {
				more, err := find(b, i, contents)
				if err == nil {
					found, next = append(found, more...), i+1
				}
				return err
			})
		})
		if next > from && ctx.Err() == nil {
			err = nil
		}
	}
	return found, err
}

func headOf(ctx context.Context, c *logclient.Client, latest *window.Signed, n uint64) (head mtc.Subtree, err error) {
	if n < latest.First() {
		if latest, err = c.Window(ctx, n); err != nil {
			return head, err
		}
	}
	head, _ = latest.Batch(n)
	return head, nil
}

// Latest returns the newest window that any source has shown so far. It may
// return an error too: why that window may not be the newest there is.
func (l *Log) Latest(ctx context.Context) (*window.Signed, error) {
	err := l.heads.Refresh(ctx)
	view := l.heads.Verifier().View()
	if len(view) == 0 {
		return nil, err
	}
	next := view[0].Number + 1
	if late := time.Since(l.policy.Close(next)); err == nil && late > api.Deadline {
		err = fmt.Errorf("no source has batch %d, which closed %v ago: they may be stale", next, late.Round(time.Second))
	}
	return view[0], err
}
