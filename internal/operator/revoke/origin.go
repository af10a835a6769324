package revoke

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// maxBundles is how much of a batch is searched for a name.
const maxBundles = 4

type entry struct{ batch, index uint64 }

// Origin returns what it takes to revoke the entry at an index. Its error is an
// *api.Problem or an *api.RetryError.
func (j *Judge) Origin(index uint64) (origin *api.Origin, err error) {
	q, err := j.inquire()
	if err == nil {
		defer q.reader.Close()
		origin, err = q.origin(index)
	}
	if no, ok := errors.AsType[refusal](err); ok {
		return nil, &api.Problem{Type: no.Problem.String(), Detail: no.Detail}
	} else if err != nil {
		j.note(err)
		return nil, &api.RetryError{Reason: "this operator is fetching the certificate's batch", After: time.Second}
	}
	return origin, nil
}

func (q *inquiry) origin(index uint64) (*api.Origin, error) {
	if origin, err := q.recorded(index); origin != nil || err != nil {
		return origin, err
	}
	indexes, err := q.twins(index)
	return &api.Origin{Indexes: indexes}, err
}

func (q *inquiry) batchOf(index uint64) (uint64, bool) {
	i := slices.IndexFunc(q.window.Batches, func(b mtc.Subtree) bool { return b.Start <= index && index < b.End })
	return q.window.First() + uint64(i), i >= 0
}

// locate is batchOf, with the reason why an index has no live entry.
func (q *inquiry) locate(index uint64) (uint64, error) {
	batch, ok := q.batchOf(index)
	switch {
	case ok:
		return batch, nil
	case index < q.window.Batches[0].Start:
		return 0, refuse(request.Malformed, "the certificate has expired")
	}
	return 0, q.noEntry(0, index)
}

// noEntry refuses an index that no window has, unless a certificate may have it all the same.
func (q *inquiry) noEntry(batch, index uint64) error {
	if order.MayBeInOpenBatch(q.policy, &window.Signed{Window: q.window}, index) {
		return logstore.ErrNotYet
	}
	return q.unlessBehind(batch, refuse(request.Malformed, "the log has no entry %d", index))
}

func (q *inquiry) entryAt(index uint64) (*mtc.Entry, error) {
	batch, err := q.locate(index)
	if err != nil {
		return nil, err
	}
	raw, _, _, err := q.Log.Prove(batch, index)
	if err != nil {
		return nil, err
	}
	return mtc.ParseEntry(raw)
}

// recorded returns an entry's origin from the archive, or nil if no operator has kept it.
func (q *inquiry) recorded(index uint64) (*api.Origin, error) {
	batch, err := q.locate(index)
	if err != nil || q.window.FormatOf(batch) == window.Format1 {
		return nil, err
	}
	head, _ := q.window.Batch(batch)
	var entries []entry
	id, err := q.reader.RequestOf(batch, index-head.Start)
	if err == nil {
		_, entries, _, err = q.entriesOf(id)
	}
	if errors.Is(err, archive.ErrGone) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	origin := &api.Origin{Request: id}
	for _, e := range entries {
		origin.Indexes = append(origin.Indexes, e.index)
	}
	return origin, nil
}

// entriesOf returns a request, or nil if no batch has had it, its live entries, and
// how many others it had.
func (q *inquiry) entriesOf(id request.ID) (_ *request.Request, entries []entry, expired int, _ error) {
	r, results, err := q.reader.FindThrough(id, q.window.Number)
	for _, result := range results {
		switch head, live := q.window.Batch(result.Batch); {
		case result.State != tally.Included:
		case live:
			entries = append(entries, entry{result.Batch, head.Start + result.Entry})
		default:
			expired++
		}
	}
	return r, entries, expired, err
}

// twins returns an index, and those with the same key and names in the batches
// beside it. That is where format 1 put a request's other entry.
func (q *inquiry) twins(index uint64) (indexes []uint64, _ error) {
	own, err := q.entryAt(index)
	if err != nil {
		return nil, err
	}
	batch, _ := q.batchOf(index)
	for _, n := range []uint64{batch - 1, batch + 1} {
		for at, e := range q.entriesNear(n, own.Names[0]) {
			if len(indexes) < maxBundles && e.KeyHash == own.KeyHash && slices.Equal(e.Names, own.Names) {
				indexes = append(indexes, at)
			}
		}
	}
	return slices.Sorted(slices.Values(append(indexes, index))), nil
}

// entriesNear yields, by index, the entries of a live batch's first bundles that may have a name.
func (q *inquiry) entriesNear(batch uint64, name string) iter.Seq2[uint64, *mtc.Entry] {
	return func(yield func(uint64, *mtc.Entry) bool) {
		head, live := q.window.Batch(batch)
		if !live || q.Names == nil {
			return
		}
		bundles, _ := q.Names.Bundles(batch, head, name)
		for _, number := range bundles[:min(len(bundles), maxBundles)] {
			start := head.Start + uint64(number)*bundle.Width
			for at := start; at < min(start+bundle.Width, head.End); at++ {
				if e, err := q.entryAt(at); err == nil && !yield(at, e) {
					return
				}
			}
		}
	}
}
