package slicedriver

import (
	"errors"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An OrderKeeper has the requests that must outlast their parcels: see [seal.KeptOrder].
type OrderKeeper interface {
	KeptOrders() []seal.KeptOrder
	// Keep begins to store a request, and waits for no write. It reports false if it never can.
	Keep(door int, _ seal.Item) bool
	// Request returns nil for one that is not on disk, or cannot be read.
	Request(order mtc.Hash) *request.Request
	// Release need not be durable.
	Release(order mtc.Hash)
}

func (with Tools) inherit(t *slicer.Inherit) (err error) {
	for _, order := range t.Ended {
		with.OrderKeeper.Release(order)
	}
	if t.List && with.OrderKeeper != nil {
		t.KeptOrders = with.OrderKeeper.KeptOrders()
	}
	parcels := parcelReader{read: with.Read, policy: t.Policy}
	for i := range t.Copies {
		c := &t.Copies[i]
		if c.Done = with.OrderKeeper.Request(c.Order) != nil; c.Done {
			continue
		}
		if it, err := parcels.item(c.Place); err == nil {
			c.Done = !with.OrderKeeper.Keep(c.Door, it)
		} else {
			c.Done = errors.Is(err, wal.ErrNotFound) || errors.Is(err, wal.ErrDamaged)
		}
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
		if it.Load && it.Place == (slicer.Place{}) {
			it.Request = with.OrderKeeper.Request(it.Order)
		} else if it.Load {
			it.Request = parcels.request(it.Place)
		}
	}
	return nil
}

// A parcelReader reads items from the write-ahead log. It keeps the last parcel.
type parcelReader struct {
	read   func(name mtc.Hash) ([]byte, error)
	policy *policy.Policy
	last   *seal.Parcel
}

func (r *parcelReader) item(at slicer.Place) (seal.Item, error) {
	if r.last == nil || r.last.Name != at.Parcel {
		raw, err := r.read(at.Parcel)
		if err != nil {
			return seal.Item{}, err
		}
		m, err := message.ParseSliced(r.policy, raw)
		if err != nil {
			return seal.Item{}, err
		}
		r.last = m.Body.(*seal.Parcel)
	}
	return r.last.Items[at.Item], nil
}

// request returns one that does not keep its parcel in memory, or nil.
func (r *parcelReader) request(at slicer.Place) (copied *request.Request) {
	if it, err := r.item(at); err == nil {
		copied, _ = request.Parse(it.Request.Append(nil)) // It has just been parsed.
	}
	return copied
}
