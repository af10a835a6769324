// Package export writes a log store as plain files, at the paths of the read
// interface, for any web server or CDN to serve. Only the bulk read and long
// polling are left out; clients fall back on tiles and on polling.
package export

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// writers is high because each file is synced, which is mostly waiting.
const writers = 32

// perFolder is how many tiles share a folder, by the form of their paths.
const perFolder = 1000

// checkedFile is empty. Without it, every file is compared with the store.
const checkedFile = ".checked"

// lockFile is empty, and is locked by the run in progress.
const lockFile = ".lock"

// rereadBatches is how many runs, one after each batch, read every file between them.
const rereadBatches = 168

// Options say where and how to export.
type Options struct {
	Dir string
	// Gzip writes entry tiles compressed, as NAME.gz. The web server must then
	// serve those as NAME, with Content-Encoding: gzip.
	// An entry then takes 100 bytes and not 270. It is off since few web servers do that unasked: use it with
	// one that does, as nginx can (journal/decisions/switches.md).
	Gzip bool
	// NotHeld, if set, is told of the expired batches whose entries the export lacks, though the store has not pruned them.
	NotHeld func(batches []uint64)
	// Progress, if set, is told how far each level of tiles has come.
	Progress func(level int, done, total uint64)
}

type exporter struct {
	Options
	store  *logstore.Store
	latest *window.Signed
	files  *errgroup.Group
	// checked is when the last whole run began, by the file system's clock.
	checked time.Time
	loans   loans
}

// Run brings the export up to date with a store that does not change, and
// returns its newest window. It can be interrupted and run again, and the
// directory can be served meanwhile: every file appears whole, and the heads
// are replaced only when all that they lead to is there.
func Run(ctx context.Context, store *logstore.Store, o Options) (*window.Signed, error) {
	x := &exporter{Options: o, store: store, latest: store.Latest()}
	if x.latest == nil {
		return nil, errors.New("the store has no window yet")
	}
	lock, err := x.lockDir()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	defer x.loans.end()
	if err := x.claimDir(); err != nil {
		return nil, err
	}
	if info, err := os.Stat(x.file(checkedFile)); err == nil {
		x.checked = info.ModTime()
	}
	began, err := renameio.NewPendingFile(x.file(checkedFile), renameio.WithTempDir(x.Dir))
	if err != nil {
		return nil, err
	}
	defer func() { _ = began.Cleanup() }()
	var live context.Context
	x.files, live = errgroup.WithContext(ctx)
	x.files.SetLimit(writers)
	for n := uint64(0); n <= x.latest.Number && live.Err() == nil; n++ {
		if err := x.batch(n); err != nil {
			x.files.Go(func() error { return err })
			break
		}
	}
	for k := range x.latest.Chain(store.Policy()).Len() {
		x.once(api.AmendmentPath(k+1), func() ([]byte, error) { return store.Record(k + 1) })
	}
	x.tiles(live)
	if err := errors.Join(x.files.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	if err := x.heads(); err != nil {
		return nil, err
	}
	return x.latest, began.CloseAtomicallyReplace()
}

// lockDir keeps other runs out until its result is closed. A slow one would put its heads over newer ones.
func (x *exporter) lockDir() (*flock.Flock, error) {
	if err := os.MkdirAll(x.Dir, 0o755); err != nil {
		return nil, err
	}
	lock := flock.New(x.file(lockFile), flock.SetPermissions(0o644))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = fmt.Errorf("another export to %s is still running", x.Dir)
	}
	return lock, err
}

// claimDir refuses to mix two logs, or to take an export back in time.
func (x *exporter) claimDir() error {
	p := x.store.Policy()
	held, err := policy.Load(x.file(api.PathPolicy))
	data, _ := os.ReadFile(x.file(api.PathView)) // a missing or damaged view is replaced
	view, unknown := window.ParseView(p, data)
	if unknown == nil {
		unknown = view[0].Verify(view.Chain(p).Newest(p))
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), unknown == nil: // the view shows whose export it is
		if err := x.write(api.PathPolicy, p.Founding().Marshal()); err != nil {
			return err
		}
	case err != nil:
		return err
	case held.Hash() != p.Hash():
		return fmt.Errorf("%s is an export of another log, with policy %s", x.Dir, held.Hash())
	}
	if unknown == nil && view[0].Number > x.latest.Number {
		return fmt.Errorf("%s already has window %d, and the store only %d", x.Dir, view[0].Number, x.latest.Number)
	}
	if unknown != nil {
		return nil //nolint:nilerr // The view is replaced.
	}
	own, err := x.window(view[0].Number)
	if err == nil && own.Hash() != view[0].Hash() {
		return fmt.Errorf("the log has forked: %s and the store have different windows numbered %d; keep both as evidence", x.Dir, own.Number)
	}
	return nil
}

// window returns the store's window n, or the export's own if the store's is damaged.
// A mirror may not find such damage for a day, and the new heads must not wait.
func (x *exporter) window(n uint64) (*window.Signed, error) {
	w, err := x.store.Window(n)
	if err == nil {
		return w, nil
	}
	data, _ := os.ReadFile(x.file(api.WindowPath(n))) // One that is missing does not parse.
	if own, bad := window.ParseSigned(x.store.Policy(), data); bad == nil && own.Number == n && own.Verify(x.store.Policy()) == nil {
		return own, nil
	}
	return nil, err
}

// edge returns the log's edge before w's own batch: the store's or, if that is damaged, the export's own.
func (x *exporter) edge(w *window.Signed) ([]byte, error) {
	edge, lost := x.store.Edge(w.Number)
	if lost == nil {
		return edge.Marshal(), nil
	}
	outline, err := x.store.Outline(w.Number)
	if err != nil {
		return nil, err
	}
	data, _ := os.ReadFile(x.file(api.EdgePath(w.Number))) // One that is missing does not parse.
	if edge, err = mtc.ParseEdge(data); err == nil {
		_, err = w.Append(edge, outline.Full, outline.Last)
	}
	if err != nil {
		return nil, lost
	}
	return data, nil
}

// batch writes window n, its outline, edge and revocations, and the tiles that were partial then.
func (x *exporter) batch(n uint64) error {
	w, err := x.window(n)
	if err != nil {
		return fmt.Errorf("the store is not complete: %w", err)
	}
	x.files.Go(func() error { return x.write(api.WindowPath(n), w.Marshal()) })
	x.once(api.OutlinePath(n), func() ([]byte, error) {
		outline, err := x.store.Outline(n)
		return outline.Marshal(), err
	})
	if w.Format == window.Format3 {
		x.once(api.EdgePath(n), func() ([]byte, error) { return x.edge(w) })
	}
	if w.RevocationsOf(n) != (mtc.Hash{}) {
		x.once(api.RevocationsPath(n), func() ([]byte, error) {
			list, err := x.store.Revocations(n)
			return list.Marshal(), err
		})
	}
	for level := api.EntryLevel; w.Size>>(8*max(level, 0)) > 0; level++ {
		if hashes := w.Size >> (8 * max(level, 0)); hashes%bundle.Width > 0 {
			x.tile(api.Tile{Level: level, Index: hashes / bundle.Width, Width: int(hashes % bundle.Width)})
		}
	}
	return nil
}

// tiles writes every tile of the newest tree, and every full entry tile.
func (x *exporter) tiles(ctx context.Context) {
	for level := api.EntryLevel; x.latest.Size>>(8*max(level, 0)) > 0; level++ {
		hashes := x.latest.Size >> (8 * max(level, 0))
		count := (hashes + bundle.Width - 1) / bundle.Width
		for start := uint64(0); start < count && ctx.Err() == nil; start += writers * perFolder {
			if x.Progress != nil {
				x.Progress(level, start*bundle.Width, hashes)
			}
			// Neighbours in this order are in different folders. Writers in one folder
			// spend most of their time on the kernel's lock for it.
			for i := uint64(0); i < writers*perFolder && ctx.Err() == nil; i++ {
				index := start + i%writers*perFolder + i/writers
				if index >= count {
					continue
				}
				if width := min(hashes-index*bundle.Width, bundle.Width); width == bundle.Width || level != api.EntryLevel {
					x.tile(api.Tile{Level: level, Index: index, Width: int(width)})
				}
			}
		}
	}
}

func (x *exporter) tile(t api.Tile) {
	entries := func() ([]byte, error) { return x.store.EntryTile(t.Index, t.Width) }
	switch {
	case t.Level != api.EntryLevel:
		x.once(t.Path(), func() ([]byte, error) { return x.store.HashTile(t.Level, t.Index, t.Width) })
	case x.Gzip:
		x.once(x.entryPath(t.Index, t.Width), entries)
	default:
		x.once(t.Path(), func() ([]byte, error) {
			data, err := entries()
			if err != nil {
				return nil, err
			}
			return new(bundle.Decoder).Inflate(data)
		})
	}
}

// trusts reports whether a file that never changes needs no look. Reading all of a
// log at every run would take longer than a period, so a run reads what has been touched
// since the last began, and its share of the rest, for damage that the disk did.
func (x *exporter) trusts(path string) bool {
	var file unix.Stat_t
	return unix.Stat(x.file(path), &file) == nil && time.Unix(file.Ctim.Unix()).Before(x.checked) &&
		uint64(crc32.ChecksumIEEE([]byte(path)))%rereadBatches != x.latest.Number%rereadBatches
}

// once writes or mends a file that never changes, unless its entries are pruned or not held.
func (x *exporter) once(path string, contents func() ([]byte, error)) {
	if x.trusts(path) {
		return
	}
	x.files.Go(func() error {
		data, err := x.fromStore(contents)
		if errors.Is(err, logstore.ErrNoEntries) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("the store is not complete: %w", err)
		}
		return x.write(path, data)
	})
}

// tip is the store's, with the older entries that earlier runs wrote before the store pruned them.
func (x *exporter) tip() ([]byte, error) {
	tip := x.store.Tip()
	notHeld := slices.DeleteFunc(x.store.NotHeld(), func(n uint64) bool {
		g, _ := x.store.Gap(n)
		return x.hasEntry(g.Head.End - 1)
	})
	if tip.NotHeld = uint64(len(notHeld)); len(notHeld) > 0 && x.NotHeld != nil {
		x.NotHeld(notHeld)
	}
	for n := range tip.RetainedFrom - tip.OlderKept {
		w, err := x.window(n)
		if err != nil {
			return nil, err
		}
		if head, _ := w.Batch(n); head.Size() > 0 && x.hasEntry(head.End-1) {
			tip.OlderKept = tip.RetainedFrom - n
			break
		}
	}
	return json.Marshal(tip)
}

// hasEntry reports whether the export has the tile that ends with a batch's last entry.
func (x *exporter) hasEntry(last uint64) bool {
	_, err := os.Stat(x.file(x.entryPath(last/bundle.Width, int(last%bundle.Width)+1)))
	return err == nil
}

// entryPath returns where the export keeps a tile of entries.
func (x *exporter) entryPath(index uint64, width int) string {
	path := api.Tile{Level: api.EntryLevel, Index: index, Width: width}.Path()
	if x.Gzip {
		path += ".gz"
	}
	return path
}

func (x *exporter) heads() error {
	tip, err := x.tip()
	if err != nil {
		return err
	}
	landmarks, err := x.store.Landmarks(x.latest.Window)
	if err != nil {
		return err
	}
	if err := x.write(api.PathLandmarks, landmarks); err != nil {
		return err
	}
	if err := x.write(api.PathCheckpoint, x.latest.Checkpoint(x.store.Policy())); err != nil {
		return err
	}
	if err := x.write(api.PathTip, tip); err != nil {
		return err
	}
	return x.write(api.PathView, x.store.View().MarshalServed())
}

func (x *exporter) file(path string) string { return filepath.Join(x.Dir, filepath.FromSlash(path)) }

// write leaves a file alone if it is right, so that caches keep it.
func (x *exporter) write(path string, data []byte) error {
	file := x.file(path)
	if held, err := os.ReadFile(file); err == nil && bytes.Equal(held, data) {
		return nil
	}
	if err := os.MkdirAll(filepath.Dir(file), 0o755); err != nil {
		return err
	}
	return renameio.WriteFile(file, data, 0o644, renameio.WithTempDir(filepath.Dir(file)))
}
