// Package nameindex says which bundles of a live or open batch may have entries for a
// name, so that a search reads a few bundles and not the whole log.
//
// The index is made from the log alone, and only narrows a search. Its folder may
// be deleted at any time: a file that is missing or damaged is made again, and
// meanwhile its batch has to be read through.
package nameindex

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/limit"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// Folder is the index's name in a data directory.
const Folder = "names"

// retryPause is how long the index waits after it could not write.
const retryPause = time.Minute

// An Index is safe for concurrent use. Nil is one that is switched off.
type Index struct {
	dir   string
	store *logstore.Store
	log   *slog.Logger
	hints *rate.Limiter
	stale chan struct{} // a search has found a file missing
	open  atomic.Pointer[openIndex]

	decoder bundle.Decoder // for extend
}

// Open returns the index in dir. If it is to be off, Open deletes it and returns nil.
func Open(dir string, on bool, store *logstore.Store, log *slog.Logger) (*Index, error) {
	if !on {
		return nil, os.RemoveAll(dir)
	}
	return &Index{dir: dir, store: store, log: log, hints: limit.Hints.Bucket(), stale: make(chan struct{}, 1)}, nil
}

func (x *Index) path(batch uint64) string { return filepath.Join(x.dir, strconv.FormatUint(batch, 10)) }

// Bundles returns, in ascending order, bundles of a batch among which are all
// that have an entry for any of the names. ok is false if the index cannot tell.
func (x *Index) Bundles(batch uint64, head mtc.Subtree, names ...string) (bundles []int, ok bool) {
	if head.Size() == 0 {
		return nil, true
	}
	if x == nil {
		return nil, false
	}
	bundles, err := lookUp(x.path(batch), head, names)
	if errors.Is(err, errDamaged) {
		x.log.Warn("a file of the name index is damaged, and will be made again", "file", x.path(batch))
		_ = os.Remove(x.path(batch)) // If it stays, it is reported again.
	}
	if err != nil {
		pace.Wake(x.stale)
	}
	return bundles, err == nil
}

// Run keeps the index up with the log until ctx ends, and then returns nil.
func (x *Index) Run(ctx context.Context) error {
	for x != nil && ctx.Err() == nil {
		changed, grown := x.store.Changed(), x.store.Grown()
		x.extend(ctx)
		if w := x.store.Latest(); w != nil {
			if err := x.update(ctx, w.Window); err != nil && ctx.Err() == nil {
				x.log.Warn("cannot write the name index; searches will be slow", "error", err)
				pace.For(ctx, retryPause)
			}
		}
		select {
		case <-changed:
		case <-grown:
		case <-x.stale:
		case <-ctx.Done():
		}
		// A new batch's signatures, mirrors and owners go first.
		pace.For(ctx, min(x.store.Policy().Period/4, 5*time.Second))
	}
	return nil
}

// update leaves the folder with a file for each batch of w that the log has, and no other.
func (x *Index) update(ctx context.Context, w *window.Window) error {
	if err := os.MkdirAll(x.dir, 0o755); err != nil {
		return err
	}
	files, err := os.ReadDir(x.dir)
	if err != nil {
		return err
	}
	held := map[uint64]bool{}
	for _, f := range files {
		if n, err := strconv.ParseUint(f.Name(), 10, 64); err == nil && n >= w.First() {
			held[n] = true
		} else if err := os.Remove(filepath.Join(x.dir, f.Name())); err != nil {
			return err
		}
	}
	var b builder
	for i, head := range slices.Backward(w.Batches) {
		n := w.First() + uint64(i)
		if held[n] || head.Size() == 0 {
			continue
		}
		began := time.Now()
		data, err := b.build(x.store, n)
		if err != nil {
			continue // The log is fetching the batch, and will say when it has.
		}
		// Nothing is synced: what a power cut spoils fails its checksums.
		temporary := x.path(n) + ".new"
		if err := errors.Join(os.WriteFile(temporary, data, 0o644), os.Rename(temporary, x.path(n))); err != nil {
			return errors.Join(err, os.Remove(x.path(n)))
		}
		if !pace.For(ctx, time.Since(began)/2) { // two thirds of one core, at most
			return ctx.Err()
		}
	}
	return nil
}
