package orderstore

import (
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// An entry under an order's ID is one of these. No order's encoding begins with a mark.
//
//	order                      all of it
//	changeMark link order      what has changed since the linked entry
//	receiptMark hash order     all of it, from a release that had receipts
//
// The hash is the key of an entry that begins with holdsMark, and is not read.
const (
	holdsMark   = 0
	changeMark  = 0xff
	receiptMark = 0xfe
)

// A draft is the entries of a commit. Its memory serves the next.
type draft struct {
	entries []wal.Entry
	data    wire.Writer
}

// add appends the entry that makes o of old, which is nil if the log lacks it.
//
// An order with a request is written whole, so a client that repeats its finalize cannot make the chain of changes longer.
func (d *draft) add(log *wal.Log, old, o *order.Order) {
	e, start := wal.Entry{Batch: o.Batch, Key: o.ID, Tag: tagOf(o)}, len(d.data)
	var base *order.Order
	if old != nil && old.IsOwn() == o.IsOwn() && len(o.Unsent) == 0 && e.Tag != placed {
		if linked, ok := log.AppendLink(append(d.data, changeMark), o.ID); ok {
			d.data, base = linked, old
		}
	}
	d.data = o.Append(d.data, base)
	e.Data = d.data[start:]
	d.entries = append(d.entries, e)
}

func (d *draft) reset() {
	const mostKept = 8 << 20
	clear(d.entries)
	if d.entries, d.data = d.entries[:0], d.data[:0]; cap(d.data) > mostKept {
		d.entries, d.data = nil, nil
	}
}

// read returns an order from the disk. If its first entry has been pruned, the error is [wal.ErrNotFound].
// So it is if one is damaged: the order is then as on a lost disk, and peers and its passes bring it back.
func (s *Store) read(id mtc.Hash) (*order.Order, error) {
	o, err := s.readVersions(id)
	if errors.Is(err, wal.ErrDamaged) {
		s.damage.Store(&damage{err, time.Now()})
		return nil, wal.ErrNotFound
	}
	return o, err
}

func (s *Store) readVersions(id mtc.Hash) (*order.Order, error) {
	log, versions := s.log.Load(), make([][]byte, 0, 8)
	data, err := log.Read(id)
	for err == nil && data[0] == changeMark {
		var change []byte
		data, change, err = log.Follow(data[1:], id)
		versions = append(versions, change)
	}
	if err != nil {
		return nil, err
	}
	switch data[0] {
	case holdsMark:
		return nil, wal.ErrNotFound
	case receiptMark:
		r := wire.NewReader(data[1:])
		r.Hash()
		data = r.Raw(r.Len())
	}
	versions = append(versions, data)
	slices.Reverse(versions)
	return order.Unmarshal(id, versions...)
}
