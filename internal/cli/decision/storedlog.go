package decision

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/revoke"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// storedLog is the log in an operator's data directory, as of its newest slice.
type storedLog struct {
	store   *logstore.Store
	origins *origins.Origins
	// batches are the live ones from first on, and last the open one, which may be empty.
	first   uint64
	batches []revocation.Range
	revoked origins.Revoked
	// repeated has the indexes of each request that has several entries, but for those in unread batches.
	repeated [][]uint64
	unread   []uint64
}

// readData calls use with what a data directory has. The operator may be running, so it may call it again after a failure.
func readData(p *policy.Policy, data string, use func(*storedLog) error) error {
	dir := datadir.Layout(data)
	store, err := logstore.OpenSnapshot(dir.Log, p, slog.New(slog.DiscardHandler))
	if err != nil {
		return fmt.Errorf("--data wants an operator's data directory: %w", err)
	}
	var w *window.Window
	if latest := store.Latest(); latest != nil {
		w = latest.Window
	}
	return origins.Inspect(p, dir.Recent, dir.Requests, func(o *origins.Origins) (err error) {
		h := &storedLog{store: store, origins: o, revoked: o.Revoked().And(store.Revoked())}
		h.repeated, h.unread, err = revoke.Repeated(store, w, filepath.Join(data, archive.Folder), o)
		if err := errors.Join(err, h.findBatches(w)); err != nil {
			return err
		}
		return use(h)
	})
}

func (h *storedLog) findBatches(w *window.Window) error {
	var closed uint64
	if w != nil {
		h.first, closed = w.First(), w.Size
		for _, b := range w.Batches {
			h.batches = append(h.batches, revocation.Range{Start: b.Start, End: b.End})
		}
	}
	h.batches = append(h.batches, revocation.Range{Start: closed, End: closed})
	last, _ := h.origins.Last()
	encoded, err := h.origins.Head(last)
	if encoded == nil {
		return err
	}
	head, err := window.ParseSlice(h.store.Policy(), encoded)
	if start := mtc.DenseStart(closed); err == nil && head.Batch == h.open() && head.Size > start {
		h.batches[len(h.batches)-1] = revocation.Range{Start: start, End: head.Size}
	}
	return err
}

// open returns the number of the open batch.
func (h *storedLog) open() uint64 { return h.first + uint64(len(h.batches)-1) }

func (h *storedLog) batch(n uint64) revocation.Range { return h.batches[n-h.first] }

// firstWith returns the first batch that can have an entry of the list, or the one after the open one.
func (h *storedLog) firstWith(list *revocation.List) uint64 {
	for r := range list.Ranges() {
		if i := slices.IndexFunc(h.batches, func(b revocation.Range) bool { return r.Start < b.End }); i >= 0 {
			return h.first + uint64(i)
		}
	}
	return h.open() + 1
}

// firstSince returns the index of the first entry that was made at a time or later. Slices' times
// are kept for only a few batches. After that it is the first of that time's batch, and not exact.
func (h *storedLog) firstSince(t time.Time) (first uint64, exact bool) {
	p := h.store.Policy()
	n := max(p.OpenBatch(t), h.first)
	if n > h.open() {
		return h.batch(h.open()).End, true
	}
	first = h.batch(n).Start
	last, _ := h.origins.Last()
	sort.Search(int(last)+1, func(number int) bool {
		encoded, _ := h.origins.Head(uint64(number)) // One that is missing does not parse.
		head, err := window.ParseSlice(p, encoded)
		if err != nil {
			return false
		}
		before := time.UnixMilli(head.Time).Before(t)
		if before {
			first, exact = max(first, head.Size), true
		}
		return !before
	})
	return first, exact || p.OpenBatch(t) < h.first
}

// withRepeats adds the other entries of each request that the list has one of.
func (h *storedLog) withRepeats(list *revocation.List) *revocation.List {
	var others []revocation.Range
	for _, group := range h.repeated {
		if !slices.ContainsFunc(group, list.HasIndex) {
			continue
		}
		for _, index := range group {
			if index >= h.batches[0].Start {
				others = append(others, revocation.One(index))
			}
		}
	}
	return revocation.Merge(list, revocation.New(others, nil))
}

// hasRevoked reports whether windows and slices have revoked all of a list.
func (h *storedLog) hasRevoked(list *revocation.List) bool {
	for r := range list.Ranges() {
		if !h.revoked.Covers(r) {
			return false
		}
	}
	return !slices.ContainsFunc(list.Keys(), func(key mtc.Hash) bool { return !h.revoked.HasKey(key) })
}
