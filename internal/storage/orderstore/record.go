package orderstore

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An entry under an order's ID is one of these. No order's encoding begins with a mark.
//
//	order                      all of it
//	changeMark link order      what has changed since the linked entry
//	receiptMark hash order     all but the holds of its receipt
//
// Holds are most of a receipt, and are the same for all requests of a parcel. A commit has
// them once, under their hash:
//
//	holdsMark hold...          each after its length
const (
	holdsMark   = 0
	changeMark  = 0xff
	receiptMark = 0xfe
)

// A draft is the entries of a commit. Its memory serves the next.
type draft struct {
	entries []wal.Entry
	data    wire.Writer
	holds   map[*request.Hold]mtc.Hash // by the first
}

// add appends the entry that makes o of old, which is nil if the log lacks it.
//
// An order with a request or a receipt is written whole. It is then read in one piece after the
// close, and a client that repeats its finalize cannot make the chain of changes longer.
func (d *draft) add(log *wal.Log, old, o *order.Order) {
	e, start := wal.Entry{Batch: o.Batch, Key: o.ID, Tag: tagOf(o)}, len(d.data)
	var base *order.Order
	switch {
	case o.Receipt != nil:
		key := d.addHolds(o.Batch, o.Receipt.Holds)
		start = len(d.data)
		d.data.U8(receiptMark)
		d.data.Hash(key)
	case old != nil && old.IsOwn() == o.IsOwn() && len(o.Unsent) == 0 && e.Tag != placed:
		if linked, ok := log.AppendLink(append(d.data, changeMark), o.ID); ok {
			d.data, base = linked, old
		}
	}
	d.data = o.Append(d.data, base)
	e.Data = d.data[start:]
	d.entries = append(d.entries, e)
}

func (d *draft) addHolds(batch uint64, holds []request.Hold) mtc.Hash {
	var first *request.Hold
	if len(holds) > 0 {
		first = &holds[0]
	}
	key, ok := d.holds[first]
	if ok {
		return key
	}
	start := len(d.data)
	d.data.U8(holdsMark)
	for i := range holds {
		d.data.Bytes(holds[i].Append(nil))
	}
	key = sha256.Sum256(d.data[start:])
	d.entries, d.holds[first] = append(d.entries, wal.Entry{Batch: batch, Key: key, Data: d.data[start:]}), key
	return key
}

func (d *draft) reset() {
	const mostKept = 8 << 20
	clear(d.entries)
	clear(d.holds)
	if d.entries, d.data = d.entries[:0], d.data[:0]; cap(d.data) > mostKept {
		d.entries, d.data = nil, nil
	}
}

// read returns an order from the disk. If its first entry has been pruned, the error is [wal.ErrNotFound].
// So it is if one is damaged: the order is then as on a lost disk, and peers and its seals bring it back.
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
	var holds []request.Hold
	switch data[0] {
	case holdsMark:
		return nil, wal.ErrNotFound
	case receiptMark:
		r := wire.NewReader(data[1:])
		if holds, err = s.holds.read(log, r.Hash()); err != nil {
			return nil, err
		}
		data = r.Raw(r.Len())
	}
	versions = append(versions, data)
	slices.Reverse(versions)
	o, err := order.Unmarshal(id, versions...)
	if err == nil && holds != nil {
		o.Receipt.Holds = holds
	}
	return o, err
}

// recentHolds has those that were last read, since the owners of one parcel come back together.
// It is safe for concurrent use.
type recentHolds [512]atomic.Pointer[keyedHolds]

type keyedHolds struct {
	key   mtc.Hash
	holds []request.Hold
}

func (c *recentHolds) read(log *wal.Log, key mtc.Hash) (holds []request.Hold, _ error) {
	slot := &c[int(binary.BigEndian.Uint16(key[:]))%len(c)]
	if known := slot.Load(); known != nil && known.key == key {
		return known.holds, nil
	}
	data, err := log.Read(key)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(data[1:])
	for r.More() && len(holds) < policy.MaxOperator {
		hold, bad := request.ParseHold(r.Bytes())
		holds, err = append(holds, hold), cmp.Or(err, bad)
	}
	if err := cmp.Or(err, r.Done()); err != nil {
		return nil, fmt.Errorf("stored holds %v: %w", key, err)
	}
	slot.Store(&keyedHolds{key, holds})
	return holds, nil
}
