package orderstore

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	// salvagedSuffix ends the name of the folder that is to take a damaged one's place.
	salvagedSuffix = ".salvaged"
	// salvageStep is about the bytes in each of its commits.
	salvageStep = 4 << 20
)

// setAside goes on with a copy of what can still be read. Each order is then as it was last stored, or absent.
func (s *Store) setAside(cause error) (unsent []*order.Order, _ error) {
	s.Logger.Error("setting the ACME orders aside, and copying those that can still be read", "folder", s.Dir, "error", cause)
	s.damage.CompareAndSwap(nil, &cause)
	if db := s.db.Load(); db != nil {
		db.Freeze()
	}
	if _, err := os.Stat(s.Dir); err == nil { // or an earlier try has come so far
		if err := s.salvage(); err != nil {
			return nil, err
		}
		s.Close()
		aside := s.Dir + damagedSuffix
		if _, err := os.Stat(aside); err == nil { // The first stays. To keep them all would let a failing disk fill itself.
			aside = filepath.Join(aside, "latest")
		}
		if err := errors.Join(os.RemoveAll(aside), os.Rename(s.Dir, aside)); err != nil {
			return nil, err
		}
	}
	if s.cache.forget(); s.Salvaged != nil {
		s.Salvaged()
	}
	s.shrinker = shrinker{}
	unsent, err := s.open()
	if err == nil {
		s.damage.Store(nil)
	}
	return unsent, err
}

// adoptSalvaged puts the copy in the place of a folder that has been set aside.
func (s *Store) adoptSalvaged() error {
	err := os.Rename(s.Dir+salvagedSuffix, s.Dir)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, os.ErrExist) {
		return nil
	}
	return errors.Join(err, s.Disk.SyncDir(filepath.Dir(s.Dir)))
}

// salvage makes the copy. It works out the count and the marks of unsent orders afresh, since those may be what was lost.
// If the commit numbers are, the peers will show that, and the front door must then be in a later run than all its orders.
func (s *Store) salvage() error {
	if err := os.RemoveAll(s.Dir + salvagedSuffix); err != nil {
		return err
	}
	db, err := kv.Open(s.Disk, s.Dir+salvagedSuffix, nil)
	if err != nil {
		return err
	}
	defer db.Close()
	b, size, placed := new(kv.Batch), 0, uint64(0)
	commits, lastRun := s.commits, uint64(0)
	err = kv.Salvage(s.Dir, func(key, value []byte) error {
		if string(key) == commitsKey && commits == nil {
			commits = value
		}
		if key[0] == placedKey[0] {
			return nil
		}
		sh, k, name := shelf(binary.BigEndian.Uint64(key)), kind(key[8]), key[9:]
		if k == listKind {
			placed = max(placed, binary.BigEndian.Uint64(name[len(name)-8:]))
		}
		if k == orderKind {
			if o, err := unmarshal(mtc.Hash(name), value); err == nil {
				if lastRun = max(lastRun, o.Run); len(o.Unsent) > 0 {
					b.Set(sh.key(unsentKind, name), name)
				}
			}
		}
		b.Set(key, value)
		if size += len(key) + len(value); size < salvageStep {
			return nil
		}
		full := b
		b, size = new(kv.Batch), 0
		return db.Commit(full)
	})
	if err != nil {
		return err
	}
	if commits == nil {
		commits = (&order.Commits{Run: lastRun}).Marshal()
	}
	b.Set([]byte(commitsKey), commits)
	b.Set([]byte(placedKey), binary.BigEndian.AppendUint64(nil, placed))
	return db.Commit(b)
}
