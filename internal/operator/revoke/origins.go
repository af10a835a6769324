package revoke

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// Origins are the two stores that say which request an entry was made for.
type Origins struct {
	// Slices returns the store of format 3, or nil while the slicer is closed.
	Slices func() *origins.Origins
	// Archive has formats 1 and 2. It is not used if the log was founded in format 3.
	Archive *archive.Archive
}

// An issuance is all that one request got, in any format.
type issuance struct {
	*request.Request
	id      request.ID
	indexes []uint64 // of its live entries, in ascending order
	expired int      // how many others it had
}

// A tracer reads both stores as of one window, which is nil before the first.
type tracer struct {
	window  *window.Window
	slices  *origins.Origins
	archive *archive.Reader // nil once every live batch is of format 3
}

// trace returns a tracer, which the caller must close.
func (o Origins) trace(w *window.Window) (*tracer, error) {
	t := &tracer{window: w, slices: o.Slices()}
	if t.slices == nil {
		return nil, logstore.ErrNotYet
	}
	if hasArchived(w) {
		t.archive = o.Archive.NewReader()
	}
	return t, nil
}

func (t *tracer) close() {
	if t.archive != nil {
		t.archive.Close()
	}
}

// hasArchived reports whether a live batch is of an earlier format.
func hasArchived(w *window.Window) bool { return w != nil && w.First() < archive.End(w) }

// live returns the first index that has not expired, and the first that no window has.
func (t *tracer) live() (first, open uint64) {
	if t.window == nil {
		return 0, 0
	}
	return t.window.Batches[0].Start, t.window.Size
}

// closedBatch returns the window's batch that has an entry.
func (t *tracer) closedBatch(index uint64) (uint64, bool) {
	if t.window == nil {
		return 0, false
	}
	batch, _, ok := t.window.SubtreeOf(index)
	return batch, ok
}

// issuanceOf takes an entry that is live or in the open batch. It returns nil for one of format 1,
// and fails with archive.ErrGone for one of format 2 whose request is not kept.
func (t *tracer) issuanceOf(index uint64) (*issuance, error) {
	batch, closed := t.closedBatch(index)
	if !closed || batch >= archive.End(t.window) {
		record, err := t.slices.RequestOf(index)
		if errors.Is(err, origins.ErrGap) || errors.Is(err, origins.ErrNotFound) { // The log is ahead of the slicer.
			return nil, fmt.Errorf("%w: %w", logstore.ErrNotYet, err)
		} else if err != nil {
			return nil, err
		}
		return t.gather(&issuance{Request: record.Request, id: record.ID, indexes: []uint64{index}})
	}
	if t.window.FormatOf(batch) == window.Format1 {
		return nil, nil
	}
	head, _ := t.window.Batch(batch)
	id, err := t.archive.RequestOf(batch, index-head.Start)
	if err != nil {
		return nil, err
	}
	return t.gather(&issuance{id: id})
}

// gather completes an issuance from both stores, since a request may have entries on both sides of an upgrade.
func (t *tracer) gather(of *issuance) (*issuance, error) {
	if err := t.addArchived(of); err != nil {
		return nil, err
	}
	repeats, err := t.slices.Repeats(of.id)
	if err != nil {
		return nil, err
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(of.indexes, repeats.Indexes()))))
	first, _ := t.live()
	expired, _ := slices.BinarySearch(all, first)
	of.indexes, of.expired = all[expired:], max(of.expired, expired)
	return of, nil
}

func (t *tracer) addArchived(of *issuance) error {
	if of.Request != nil { // An entry of format 3 names all those before it.
		return nil
	}
	r, results, err := t.archive.FindThrough(of.id, archive.End(t.window)-1)
	if err != nil {
		return err
	} else if r == nil {
		return archive.ErrGone
	}
	of.Request, of.indexes = r, archive.Indexes(t.window, results)
	for _, result := range results {
		if result.State == tally.Included && result.Batch < t.window.First() {
			of.expired++
		}
	}
	return nil
}

// byID returns a request that has a live entry of format 2, or one that [origins.Origins.Find] knows, or nil.
func (t *tracer) byID(id request.ID) (*issuance, error) {
	found, err := t.slices.Find(id)
	if len(found.Entries) > 0 {
		record, err := t.slices.RequestOf(found.Entries[0].Index)
		if err != nil {
			return nil, err
		}
		return t.gather(&issuance{Request: record.Request, id: id, indexes: []uint64{found.Entries[0].Index}})
	}
	if err != nil || t.archive == nil || id.Batch() >= archive.End(t.window) {
		return nil, err
	}
	of := &issuance{id: id}
	if err := t.addArchived(of); !errors.Is(err, archive.ErrGone) && (err != nil || len(of.indexes) > 0) {
		return of, err
	}
	return nil, nil
}

// repeated returns the indexes of each request that has several entries, of which some may have
// expired, and the batches for which it cannot tell. A request may come twice, once with all.
func (t *tracer) repeated() (groups [][]uint64, unread []uint64, err error) {
	if t.archive != nil {
		if groups, unread, err = t.archive.Reentered(t.window); err != nil {
			return nil, nil, err
		}
	}
	for gap := t.slices.Gap(); !gap.IsEmpty(); gap.From++ {
		unread = append(unread, gap.From)
	}
	return append(groups, t.slices.Repeated()...), unread, nil
}

// Repeated is [tracer.repeated] for a reader outside the operator. The archive's folder may be in use. w is the log's newest window, or nil.
func Repeated(log *logstore.Store, w *window.Window, archived string, o *origins.Origins) (groups [][]uint64, unread []uint64, err error) {
	t := &tracer{window: w, slices: o}
	if hasArchived(w) {
		t.archive = archive.ReaderOf(archived, log, w)
	}
	defer t.close()
	return t.repeated()
}
