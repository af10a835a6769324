package orderstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// A key is shelf(8) kind(1) name, but for these, which follow them all.
const placedKey, commitsKey = "\xffplaced", "\xffcommits"

// A kind of key. The numbers are stored.
type kind uint8

const (
	orderKind    kind = iota // ID: the whole order and then each change, all after their lengths
	unsentKind               // ID: the same ID, while the order has an unsent request
	listKind                 // digest of an account, and a count: an ID
	replacesKind             // digest of an account and a certificate: an ID
	keptKind                 // dae14858 marked another door's unsent request so. Such a mark stays until its shelf is dropped.
	_                        // An earlier release marked deactivations so.
)

// A shelf has the orders of one batch, or of shelfTime if that is longer. It is named by its first batch.
// New keys so fall among few others, and old ones are dropped at once.
type shelf uint64

const shelfTime = 2 * time.Minute

func (s *Store) shelfOf(batch uint64) shelf {
	return shelf(batch - batch%uint64(max(1, shelfTime/s.Period)))
}

func (sh shelf) key(k kind, name []byte) []byte {
	key := binary.BigEndian.AppendUint64(make([]byte, 0, 8+1+mtc.HashSize), uint64(sh))
	return append(append(key, byte(k)), name...)
}

func digest(text string) []byte {
	sum := sha256.Sum256([]byte(text))
	return sum[:16]
}

func (s *Store) findShelves() (err error) {
	var found []shelf
	for next, more := shelf(0), true; more && err == nil; {
		more = false
		err = s.db.Load().Scan(next.key(0, nil), []byte(placedKey[:1]), func(key, _ []byte) bool {
			sh := shelf(binary.BigEndian.Uint64(key))
			found, next, more = append(found, sh), sh+1, true
			return false
		})
	}
	s.shelves.Store(&found)
	return err
}

// A draft is the changes of a commit.
type draft struct {
	*Store
	placed  uint64
	commits []byte // nil if they stay
	value   []byte // its memory serves the next
}

// newDraft drops what an earlier one has not written.
func (s *Store) newDraft(placed uint64) draft {
	s.batch.Reset()
	return draft{Store: s, placed: placed}
}

// add makes o of old, which is nil if the store lacks it.
//
// After its first request, an order whose request changes is written anew, so a client that repeats its finalize
// cannot make it longer. If that request has gone and the log has its entry, only the remnant is written.
func (d *draft) add(old, o *order.Order) (isRemnant bool) {
	sh, shelves := d.shelfOf(o.Batch), *d.shelves.Load()
	if i, found := slices.BinarySearch(shelves, sh); !found {
		if i == len(shelves) {
			d.sieve.Store(&sieve{shelf: sh})
		}
		d.shelves.Store(new(slices.Insert(slices.Clone(shelves), i, sh)))
	}
	d.sieve.Load().add(sh, o.ID)
	had, has := old != nil && len(old.Unsent) > 0, len(o.Unsent) > 0
	switch isRemnant = had && !has && d.HasEntry(o.Batch, o.ID, o.KeyHash); {
	case isRemnant:
		d.batch.Set(sh.key(orderKind, o.ID[:]), d.framed(o.AppendRemnant(d.frame())))
	case old != nil && old.IsOwn() == o.IsOwn() && (bytes.Equal(old.Unsent, o.Unsent) || !had && !old.IsFinalized()):
		d.batch.Append(sh.key(orderKind, o.ID[:]), d.framed(o.Append(d.frame(), old)))
	default:
		d.batch.Set(sh.key(orderKind, o.ID[:]), d.framed(o.Append(d.frame(), nil)))
	}
	if has && !had {
		d.batch.Set(sh.key(unsentKind, o.ID[:]), o.ID[:])
	} else if had && !has {
		d.batch.Delete(sh.key(unsentKind, o.ID[:]))
	}
	if o.IsOwn() && old == nil {
		d.placed++
		d.batch.Set(binary.BigEndian.AppendUint64(sh.key(listKind, digest(o.Owner)), d.placed), o.ID[:])
		if o.Replaces != "" {
			d.batch.Set(sh.key(replacesKind, digest(o.Owner+" "+o.Replaces)), o.ID[:])
		}
	}
	return isRemnant
}

// frame returns room for a length, and framed fills that in.
func (d *draft) frame() []byte { return append(d.value[:0], 0, 0, 0, 0) }

func (d *draft) framed(value []byte) []byte {
	binary.BigEndian.PutUint32(value, uint32(len(value)-4))
	d.value = value
	return value
}

func (d *draft) write() error {
	if d.placed != d.Store.placed {
		d.batch.Set([]byte(placedKey), binary.BigEndian.AppendUint64(nil, d.placed))
	}
	if d.commits != nil {
		d.batch.Set([]byte(commitsKey), d.commits)
	}
	err := d.db.Load().Commit(&d.batch)
	if err == nil && d.commits != nil {
		d.Store.commits = d.commits
	}
	if err == nil {
		d.Store.placed = d.placed
		d.batch.Reset()
	}
	return err
}

// newest returns the value of a key on the newest of some shelves that has it, or nil. Damage is as a lost disk:
// the log, the peers and an order's passes bring it back.
func (s *Store) newest(k kind, name []byte, shelves []shelf) ([]byte, error) {
	for _, sh := range slices.Backward(shelves) {
		if k == orderKind && s.sieve.Load().rulesOut(sh, mtc.Hash(name)) {
			continue
		}
		value, err := s.db.Load().Get(sh.key(k, name))
		if errors.Is(err, wal.ErrDamaged) {
			s.damage.CompareAndSwap(nil, new(err))
		} else if err != nil {
			s.complaints.Do(func() { s.Logger.Error("cannot read the ACME orders", "folder", s.Dir, "error", err) })
			return nil, order.ErrUnsure
		}
		if value != nil {
			return value, nil
		}
	}
	return nil, nil
}

// read returns an order from the disk, or nil.
func (s *Store) read(id mtc.Hash, shelves []shelf) (*order.Order, error) {
	value, err := s.newest(orderKind, id[:], shelves)
	if value == nil {
		return nil, err
	}
	o, err := unmarshal(id, value)
	if err != nil || !o.Shrunk {
		return o, err
	}
	entered, err := s.Entered(id, o.Batch)
	if err != nil { // The log had it, and so is behind.
		return nil, order.ErrUnsure
	}
	o.Restore(entered)
	return o, nil
}

func unmarshal(id mtc.Hash, value []byte) (*order.Order, error) {
	var versions [][]byte
	for r := wire.NewReader(value); r.More(); {
		versions = append(versions, r.Bytes())
	}
	return order.Unmarshal(id, versions...)
}
