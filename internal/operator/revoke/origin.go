package revoke

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// maxBundles of each batch are searched for a name, and spareBundles more in one inquiry.
const maxBundles, spareBundles = 4, 128

var errUnsearched = fmt.Errorf("this operator cannot search a batch for the names; try another: %w", logstore.ErrNotYet)

// errUnseen is for an index that a slice may have which has yet to reach this operator.
var errUnseen = fmt.Errorf("no such entry: %w", logstore.ErrNotYet)

// excuse tells a client why this operator cannot answer yet.
func excuse(err error) string {
	if errors.Is(err, errUnseen) {
		return "this operator's log has no entry with the certificate's serial number yet"
	}
	return "this operator is fetching the certificate's batch"
}

func later(err error) error { return &api.RetryError{Reason: excuse(err), After: time.Second} }

// Origin returns what it takes to revoke the entry at an index. Its error is an
// *api.Problem or an *api.RetryError.
func (j *Judge) Origin(index uint64) (origin *api.Origin, err error) {
	q, err := j.inquire()
	if err == nil {
		defer q.close()
		origin, err = q.origin(index)
	}
	if no, ok := errors.AsType[refusal](err); ok {
		return nil, &api.Problem{Type: no.Problem.String(), Detail: no.Detail}
	} else if err != nil {
		j.note(err)
		return nil, later(err)
	}
	return origin, nil
}

func (q *inquiry) origin(index uint64) (*api.Origin, error) {
	if _, open := q.live(); index >= open && !q.policy.At(q.next).Instant { // Readers see it at the close.
		return nil, q.noEntry(0, index)
	}
	if of, err := q.recorded(index); err != nil {
		return nil, err
	} else if of != nil {
		return &api.Origin{Request: of.id, Indexes: of.indexes}, nil
	}
	indexes, err := q.twins(index)
	return &api.Origin{Indexes: indexes}, err
}

// locate returns the batch of an entry that is live or in the open batch, or why there is none.
func (q *inquiry) locate(index uint64) (uint64, error) {
	if batch, ok := q.closedBatch(index); ok {
		return batch, nil
	}
	switch first, open := q.live(); {
	case index < first:
		return 0, refuse(request.Malformed, "the certificate has expired")
	case index >= open:
		if e, err := q.Log.Entry(index); err == nil {
			batch, _ := q.policy.BatchOfValidity(e.NotBefore, e.NotAfter) // Its own log has no other kind.
			return batch, nil
		}
	}
	return 0, q.noEntry(0, index)
}

// noEntry refuses an index that this operator's log lacks, unless a certificate may have it all the same.
func (q *inquiry) noEntry(batch, index uint64) error {
	_, open := q.live()
	if p, start := q.policy.At(q.next), mtc.DenseStart(open); p.Instant && start <= index && index-start < p.Capacity {
		return errUnseen
	}
	return q.unlessBehind(batch, refuse(request.Malformed, "the log has no entry %d", index))
}

func (q *inquiry) entryAt(index uint64) (*mtc.Entry, error) {
	if _, err := q.locate(index); err != nil {
		return nil, err
	}
	return q.Log.Entry(index)
}

// recorded returns what an entry's request got, or nil if this operator has not kept that.
func (q *inquiry) recorded(index uint64) (*issuance, error) {
	if _, err := q.locate(index); err != nil {
		return nil, err
	}
	of, err := q.issuanceOf(index)
	if errors.Is(err, archive.ErrGone) {
		return nil, nil
	}
	return of, err
}

// twins returns an index, and those with the same key and names in the batches
// beside it. That is where format 1 put a request's other entry.
func (q *inquiry) twins(index uint64) (indexes []uint64, _ error) {
	own, err := q.entryAt(index)
	if err != nil {
		return nil, err
	}
	batch, _ := q.closedBatch(index)
	for _, n := range []uint64{batch - 1, batch + 1} {
		if n >= archive.End(q.window) { // Its entries have records, so one there is a renewal.
			continue
		}
		_ = q.search(n, own.Names[0], func(at uint64, e *mtc.Entry) bool { // To wait for one would keep this entry valid too.
			if len(indexes) < maxBundles && e.KeyHash == own.KeyHash && slices.Equal(e.Names, own.Names) {
				indexes = append(indexes, at)
			}
			return true
		})
	}
	return slices.Sorted(slices.Values(append(indexes, index))), nil
}

// search shows each entry of a live or open batch that may have a name, until that returns false. It fails if it may have missed one.
func (q *inquiry) search(batch uint64, name string, show func(uint64, *mtc.Entry) bool) error {
	first, end, bundles, doubt := q.bundlesWith(batch, name)
	if most := maxBundles + spareBundles - q.spent; len(bundles) > most {
		bundles, doubt = bundles[:most], errUnsearched
	}
	q.spent += max(len(bundles)-maxBundles, 0)
	for _, number := range bundles {
		start := first + uint64(number)*bundle.Width
		for at := start; at < min(start+bundle.Width, end); at++ {
			e, err := q.Log.Entry(at)
			if err != nil {
				doubt = errUnsearched
				break
			}
			if !show(at, e) {
				return nil
			}
		}
	}
	return doubt
}

func (q *inquiry) bundlesWith(batch uint64, name string) (first, end uint64, bundles []int, _ error) {
	if batch < q.next {
		head, _ := q.window.Batch(batch)
		bundles, indexed := q.Names.Bundles(batch, head, name)
		for i := 0; !indexed && i < bundle.Count(head); i++ {
			bundles = append(bundles, i)
		}
		return head.Start, head.End, bundles, nil
	}
	if open := q.Log.Shown(); open != nil && open.Batch == batch {
		return open.Start, open.Size, q.Names.OpenBundles(open, name), nil
	} else if batch < q.Log.Count() { // It has closed meanwhile.
		return 0, 0, nil, errUnsearched
	}
	return 0, 0, nil, nil
}
