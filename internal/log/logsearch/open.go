package logsearch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

const (
	// openPause is the longest that a watch which follows leaves the open batch alone.
	openPause = 10 * time.Second
	// partReaders share a batch, if each then has a whole run.
	partReaders = 8
)

// hasOpen reports whether readers see the batch after a window. That may be nil, until the first is overdue.
func (l *Log) hasOpen(latest *window.Signed) bool {
	batch, _ := logclient.Before(latest)
	return latest.Newest(l.policy).At(batch).Instant && (latest != nil || time.Now().Before(l.policy.Close(0).Add(api.Deadline)))
}

// readsOpen reports whether w searches that batch.
func (l *Log) readsOpen(w *Watch, latest *window.Signed) bool {
	batch, _ := logclient.Before(latest)
	return w.ReportOpen != nil && l.hasOpen(latest) && (w.From == nil || *w.From <= batch)
}

// searchOpen reports what the open batch has gained since the last call.
func (l *Log) searchOpen(ctx context.Context, w *Watch, latest *window.Signed) error {
	if !l.readsOpen(w, latest) {
		return nil
	}
	open, found, err := scanOpen(ctx, l, latest, w.open, w.OpenEnd, w.finder())
	if open == nil {
		return err
	}
	if err := w.checkFork(open.Number, open.Head.End); err != nil {
		return err
	}
	if len(found) > 0 {
		w.rereadKeys()
	}
	if err := w.ReportOpen(open.Number, w.sift(latest, open.Number, found)); err != nil {
		return reportError{err}
	}
	w.open, w.OpenBatch, w.OpenEnd = open, open.Number, open.Head.End
	w.OpenHash = searchedHash(open.Batch, w.OpenEnd, open.Outline.Last)
	return err
}

// scanOpen searches the bundles of the batch after latest that have entries from an index on. It
// returns nil if readers see none. known is nil, or an earlier result. With a result, an error says why there may be more.
func scanOpen[T any](ctx context.Context, l *Log, latest *window.Signed, known *logclient.Open, from uint64, find finder[T]) (open *logclient.Open, found []T, _ error) {
	if !l.hasOpen(latest) {
		return nil, nil, nil
	}
	batch, before := logclient.Before(latest)
	if known != nil && known.Number != batch {
		known = nil
	}
	from = max(from, mtc.DenseStart(before.End))
	slice, source, doubt := l.newestSlice(ctx, latest, from)
	var err error
	if slice != nil {
		l.ahead.Store(source)
		defer l.ahead.Store(nil)
		err = l.ask(ctx, mayPass, func(ctx context.Context, c *logclient.Client) (err error) {
			open, err = c.Open(ctx, slice, before, known)
			return err
		})
	}
	if slice != nil && err == nil {
		found, err = searchInParts(ctx, l, open.Batch, int((from-open.Head.Start)/bundle.Width), mayPass, find)
	}
	if err != nil {
		open, found, doubt = nil, nil, err
	}
	if doubt != nil {
		doubt = fmt.Errorf("reading the open batch, %d: %w", batch, doubt)
	}
	return open, found, doubt
}

// newestSlice asks up to three times, while it needs a source that says to come back.
func (l *Log) newestSlice(ctx context.Context, latest *window.Signed, size uint64) (*window.SignedSlice, *logclient.Client, error) {
	batch, _ := logclient.Before(latest)
	// A certificate is given out once a quorum has its slice, so the others may lag.
	query := logclient.SliceQuery{Policy: latest.Newest(l.policy), Batch: batch, Size: size, Lagging: l.policy.Faults(), Operators: !l.named}
	for round := 0; ; round++ {
		slice, source, err := query.Newest(ctx, l.ordered())
		if !isBusy(err) && !errors.Is(err, logclient.ErrNotYet) || round == 2 || !l.rest(ctx, round, err) {
			return slice, source, err
		}
	}
}

// searchInParts searches a batch from one bundle on.
func searchInParts[T any](ctx context.Context, l *Log, b *logclient.Batch, first int, again func(error) bool, find finder[T]) ([]T, error) {
	count := bundle.Count(b.Head) - first
	found := make([][]T, min(count/runLength+1, partReaders))
	readers, ctx := errgroup.WithContext(ctx)
	for i := range found {
		readers.Go(func() (err error) {
			found[i], err = searchBundles(ctx, l, b, first+count*i/len(found), first+count*(i+1)/len(found), api.Stretch{}, again, find)
			return err
		})
	}
	err := readers.Wait()
	return slices.Concat(found...), err
}

// openThenLatest calls search for the open batch, and then returns what [Log.Latest] does, so a
// close in between hides nothing. It returns neither a window nor an error until the first is overdue.
// unread is the error of search, unless that batch has closed since.
func (l *Log) openThenLatest(ctx context.Context, search func(latest *window.Signed) error) (_ *window.Signed, unread, stale error) {
	before, stale := l.Latest(ctx)
	if !l.hasOpen(before) {
		return before, nil, stale
	}
	for began := (&outset{at: time.Now()}); ; {
		latest, unread, stale := l.since(ctx, before, began.note(search(before)))
		if !l.wasBehind(before, latest, began) || errors.As(stale, new(*verify.ConflictError)) {
			return latest, unread, stale
		}
		before = latest
	}
}

// An outset is what shows how far the log had come when a search began.
type outset struct {
	at   time.Time
	open uint64 // the first later batch of which a source has shown a signed slice, or zero
}

// note takes the error of a search of the open batch, and returns it.
func (o *outset) note(failure error) error {
	if closed, ok := errors.AsType[logclient.ClosedError](failure); ok && o.open == 0 {
		o.open = closed.Open
	}
	return failure
}

// wasBehind reports whether a search began with an old window, so that the batch which is open now may have had entries even then.
// A signed slice tells that at any clock. The clock tells it of sources that were behind in their slices too.
func (l *Log) wasBehind(before, latest *window.Signed, began *outset) bool {
	searched, _ := logclient.Before(before)
	return latest != nil && latest.Number >= searched && (searched < began.open || l.policy.Close(latest.Number).Before(began.at))
}

// since is the part of openThenLatest that follows the search of the batch after a window.
func (l *Log) since(ctx context.Context, before *window.Signed, failure error) (_ *window.Signed, unread, stale error) {
	if before == nil && time.Now().Before(l.policy.Close(0)) && !errors.Is(failure, logclient.ErrClosed) {
		return nil, failure, nil
	}
	latest, stale := l.Latest(ctx)
	if searched, _ := logclient.Before(before); latest != nil && latest.Number >= searched {
		failure = nil
	} else if latest == nil && l.hasOpen(nil) {
		stale = nil
	}
	return latest, failure, stale
}

// standalone returns the certificate of an entry of the open batch. It has no signatures if too few of
// its validators have signed the slice.
func (l *Log) standalone(latest *window.Signed, open *logclient.Open, m match) ([]byte, error) {
	path, err := open.Prove(open.Before, open.Slice.Log(), m.Index, m.leaves)
	if err != nil {
		return nil, err
	}
	if der, err := open.Slice.Standalone(latest.Newest(l.policy), m.Certificate, path); !errors.Is(err, window.ErrNoQuorum) {
		return der, err
	}
	unsigned, err := m.WithPath(open.Slice.Log(), path)
	if err != nil {
		return nil, err
	}
	return unsigned.WithSignatures(nil)
}
