package slicehost

import (
	"errors"
	"math"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// index is the [slicedriver.Origins]. Its methods are those in which that differs from the store.
type index struct {
	*Host
	*originStore
}

type originStore = origins.Origins

func (h *Host) index() index { return index{h, h.origins} }

func (x index) Append(steps []slicer.Step, horizon uint64) error {
	decided := make([]origins.Slice, len(steps))
	for i, s := range steps {
		if decided[i] = (origins.Slice{Head: s.After.Head(), Change: s.Change}); s.Closes() {
			decided[i].Opening = s.After.Opening()
		}
	}
	return x.origins.Append(horizon, decided...)
}

func (x index) Follow(w *window.Signed, opening []byte) error {
	return x.origins.Skip(w.Window, opening)
}

func (x index) Last() uint64 {
	last, _ := x.origins.Last()
	return last
}

func (x index) Find(id request.ID) (entries []slicer.Entry, granted bool, _ error) {
	return converted(x.origins.Find(id))
}

func converted(found origins.Found, err error) (entries []slicer.Entry, granted bool, _ error) {
	if errors.Is(err, origins.ErrGap) {
		err = slicedriver.ErrNotIndexed
	}
	for _, e := range found.Entries {
		entries = append(entries, slicer.Entry(e))
	}
	return entries, found.Granted, err
}

func (x index) FindOld(id request.ID) ([]slicer.Entry, error) {
	entries, _, err := converted(x.origins.FindThrough(id, math.MaxUint64))
	if err != nil {
		return nil, err
	}
	whole := x.origins.Whole() // before the window, which must reach it
	return slicedriver.WithOldRevocations(entries, whole, x.store.Latest())
}

func (x index) RequestOf(index uint64) (request.ID, bool, error) {
	record, err := x.origins.RequestOf(index)
	switch {
	case errors.Is(err, origins.ErrGap):
		return request.ID{}, false, slicedriver.ErrNotIndexed
	case errors.Is(err, origins.ErrNotFound):
		return request.ID{}, false, nil
	}
	return record.ID, err == nil, err
}

// Listed asks the origins about the open batch, and the log about all before.
func (x index) Listed(key mtc.Hash) (bool, error) {
	_, open := x.origins.Last()
	if start := x.config.Start; start != nil {
		open = max(open, start.Batch())
	}
	if listed := x.origins.Listed(key); listed || open == 0 {
		return listed, nil
	}
	listed, err := x.store.KeyListed(key, open-1)
	if errors.Is(err, logstore.ErrNotYet) {
		return false, slicedriver.ErrNotIndexed
	}
	return listed, err
}

func (x index) Head(slice uint64) (*window.Slice, error) {
	encoded, err := x.origins.Head(slice)
	if encoded == nil {
		return nil, err
	}
	return window.ParseSlice(x.policy(), encoded)
}
