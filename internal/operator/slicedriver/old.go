package slicedriver

import (
	"errors"
	"math"

	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// An ACME order that has an entry is mended until it expires. After an outage that can be long past [Origins.Whole].

func (with Tools) oldestOrder() uint64 {
	if with.OldestOrder == nil {
		return math.MaxUint64
	}
	return with.OldestOrder()
}

// outlastsIndex reports whether an order has not expired, and is too old for [Origins.Find].
func (with Tools) outlastsIndex(order request.ID) bool {
	return order.Batch() < with.Origins.Whole() && order.Batch() >= with.oldestOrder()
}

// findOld returns the entries of such an order, or that they are being copied.
func (with Tools) findOld(order request.ID) (_ []slicer.Entry, copying bool, _ error) {
	entries, err := with.Origins.FindOld(order)
	if errors.Is(err, ErrNotIndexed) {
		return nil, true, nil
	}
	return entries, false, err
}

// WithOldRevocations completes what [Origins.FindOld] has found. The index has dropped the revocations before the batch
// whole, so it goes by the log's newest window, which may be nil. Whether an expired entry was revoked cannot be told.
func WithOldRevocations(entries []slicer.Entry, whole uint64, latest *window.Signed) ([]slicer.Entry, error) {
	for i, e := range entries {
		if latest == nil || latest.Number+1 < whole {
			return nil, ErrNotIndexed
		}
		if _, live := latest.Batch(e.Batch); !live && e.Batch <= latest.Number {
			return nil, ErrNotIndexed
		}
		entries[i].Revoked = e.Revoked || latest.Revoked().HasIndex(e.Index)
	}
	return entries, nil
}
