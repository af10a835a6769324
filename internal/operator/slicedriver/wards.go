package slicedriver

import (
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A Guardian has the requests that [Desk.Grant] has kept: see [seal.Ward].
type Guardian interface {
	Wards() []seal.Ward
	// Request returns nil for one that cannot be read.
	Request(order mtc.Hash) *request.Request
	// Release need not be durable.
	Release(order mtc.Hash)
}

func (with Tools) inherit(t *slicer.Inherit) (err error) {
	for _, order := range t.Ended {
		with.Guardian.Release(order)
	}
	if t.List && with.Guardian != nil {
		t.Wards = with.Guardian.Wards()
	}
	t.OldestOrder = with.oldestOrder()
	for i := range t.Items {
		it := &t.Items[i]
		if with.outlastsIndex(it.ID) {
			it.Entries, it.Copying, err = with.findOld(it.ID)
		} else {
			it.Entries, _, err = with.Origins.Find(it.ID)
		}
		if err != nil {
			return err
		}
		if it.Load {
			it.Request = with.Guardian.Request(it.Order)
		}
	}
	return nil
}
