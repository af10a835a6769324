package upgrade

import (
	"errors"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// Origins adds the entries of formats 1 and 2 to the slicer's index.
func (u *Upgrade) Origins(sliced slicedriver.Origins) slicedriver.Origins {
	return &origins{sliced, u, sync.OnceValues(u.reentered)}
}

// origins takes any failure of the archive for a gap: that mends itself, and must not stop the slicer.
type origins struct {
	slicedriver.Origins
	upgrade   *Upgrade
	reentered func() ([][]uint64, uint64)
}

func (o *origins) Find(id request.ID) ([]slicer.Entry, bool, error) {
	earlier, granted, err := o.findEarlier(id)
	if granted || err != nil {
		return nil, granted, err
	}
	entries, granted, err := o.Origins.Find(id)
	if err == nil && id.Batch() < o.Whole() && o.upgrade.Owes(id) { // Its stamp may have passed an entry.
		if entries, err = o.FindOld(id); err != nil {
			return nil, granted, err
		}
	}
	if earlier != nil {
		entries = append(earlier, entries...)
	}
	return entries, granted, err
}

func (o *origins) findEarlier(id request.ID) (entries []slicer.Entry, granted bool, _ error) {
	log := o.upgrade.Log
	results, err := o.upgrade.results(id)
	if err != nil {
		return nil, false, slicedriver.ErrNotIndexed
	}
	for _, r := range results {
		if head, live := log.Latest().Batch(r.Batch); live && r.State == tally.Included {
			index := head.Start + r.Entry
			entries = append(entries, slicer.Entry{Batch: r.Batch, Index: index, Validators: r.Yes, Revoked: log.Revoked().HasIndex(index)})
		}
		granted = granted || r.State == tally.Revoked
	}
	return entries, granted, nil
}

func (o *origins) Parted(list *revocation.List) []uint64 {
	indexes := o.Origins.Parted(list)
	if b := o.upgrade.begun.Load(); b == nil || b.window == nil {
		return indexes
	}
	groups, unsure := o.reentered()
	lacks := func(index uint64) bool { return !list.HasIndex(index) }
	for _, group := range groups {
		if slices.ContainsFunc(group, list.HasIndex) && slices.ContainsFunc(group, lacks) {
			indexes = append(indexes, slices.DeleteFunc(slices.Clone(group), lacks)...)
		}
	}
	for index := range list.Indexes() {
		if index >= unsure || list.Count() > request.MaxListSize { // Each costs a reading.
			break
		}
		indexes = append(indexes, index)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// reentered returns the entries of each request that had several before the upgrade. Below the index unsure, there may be more.
func (u *Upgrade) reentered() (groups [][]uint64, unsure uint64) {
	w, reader := u.begun.Load().window, u.archive.NewReader()
	defer reader.Close()
	groups, unread, err := reader.Reentered(w)
	if err != nil {
		return nil, w.Size
	}
	for _, n := range unread { // Any earlier entry may have a second one there.
		head, _ := w.Batch(n)
		unsure = max(unsure, head.End)
	}
	return groups, unsure
}

func (o *origins) RequestOf(index uint64) (request.ID, bool, error) {
	u := o.upgrade
	if b := u.begun.Load(); b == nil || b.window == nil || index >= b.window.Size {
		return o.Origins.RequestOf(index)
	}
	batch, head, live := u.Log.Latest().SubtreeOf(index)
	if !live {
		return request.ID{}, false, nil
	}
	reader := u.archive.NewReader()
	defer reader.Close()
	id, err := reader.RequestOf(batch, index-head.Start)
	if err != nil && !errors.Is(err, archive.ErrGone) {
		return request.ID{}, false, slicedriver.ErrNotIndexed
	}
	return id, err == nil, nil
}

// Repeats needs the archive only if no slice has the request, since a slice's record names all earlier entries.
func (o *origins) Repeats(id request.ID) (*revocation.List, error) {
	if sliced, err := o.Origins.Repeats(id); sliced != nil || err != nil {
		return sliced, err
	}
	earlier, _, err := o.findEarlier(id)
	if len(earlier) > 0 && !o.Gap().IsEmpty() {
		return nil, slicedriver.ErrNotIndexed
	}
	if len(earlier) < 2 {
		return nil, err
	}
	ranges := make([]revocation.Range, len(earlier))
	for i, e := range earlier {
		ranges[i] = revocation.One(e.Index)
	}
	return revocation.New(ranges, nil), nil
}
