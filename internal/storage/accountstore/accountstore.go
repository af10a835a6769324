// Package accountstore keeps one operator's copy of the ACME accounts. There may
// be tens of millions, and they rarely change, so they are in a B-tree on disk.
//
// bbolt trusts its file: it has no checksums, and panics or faults on a bad page.
// So every value here carries a checksum, every access is guarded, and Scrub looks
// up every account. After that, damage is [ErrDamaged], and never an account that is missing.
package accountstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"go.etcd.io/bbolt"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// FileName is the name of the store in its folder.
const FileName = "accounts.db"

// The tables. Each value follows the checksum of its key and itself.
const (
	recordTable = "records" // thumbprint: record
	cursorTable = "cursors" // peer(1) 1: change(8) life(8); peer 0 marks that the feed has the old endings too
	feedTable   = "keys"    // change(8): life(8) thumbprint
	// endingsTable, in the same form, lists the keys that earlier releases have ended. It grows no more.
	endingsTable = "endings"
)

func tables() []string { return []string{recordTable, cursorTable, endingsTable, feedTable} }

// A Store is an [account.Storage]. One goroutine may write to it while any number read.
type Store struct {
	*file
	life  uint64
	cache cache
}

// Open opens the store in a folder. It creates the file if there is none, and
// converts one of the first release. If the error is [ErrDamaged], see [SetAside].
// It reads no records, so until Scrub has returned, one may be missing unnoticed.
func Open(d disk.Disk, dir string) (*Store, error) {
	path := filepath.Join(dir, FileName)
	_, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		err = create(d, path, func(*Store) error { return nil })
	} else if err == nil {
		err = d.SyncDir(dir) // in case create was cut short
	}
	if err != nil {
		return nil, fmt.Errorf("creating %s: %w", path, err)
	}
	f, err := openFile(path, false)
	if err != nil {
		return nil, err
	}
	if f.isReleased() {
		if err := errors.Join(convert(d, f), f.Close()); err != nil {
			return nil, fmt.Errorf("converting %s: %w", path, err)
		}
		return Open(d, dir)
	}
	if err := f.view(f.checkFrame); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	s := &Store{file: f, life: rand.Uint64()}
	if err := s.feedOldEndings(); err != nil {
		return nil, errors.Join(fmt.Errorf("converting %s: %w", path, err), f.Close())
	}
	return s, nil
}

// create makes the file under another name, since bbolt can never again open
// one whose first write was cut short.
func create(d disk.Disk, path string, fill func(*Store) error) error {
	temp := filepath.Join(filepath.Dir(path), disk.TempPrefix+filepath.Base(path))
	if err := os.RemoveAll(temp); err != nil {
		return err
	}
	f, err := openFile(temp, false)
	if err != nil {
		return err
	}
	f.db.NoSync = true
	err = f.update(func(tx *bbolt.Tx) error {
		for _, name := range tables() {
			if _, err := tx.CreateBucket([]byte(name)); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = fill(&Store{file: f, life: rand.Uint64()})
	}
	if err := errors.Join(err, f.Close()); err != nil {
		return err
	}
	made, err := d.Open(temp, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(d.Install(made, path), made.Close())
}

// Record implements [account.Records].
func (s *Store) Record(id string) (account.Record, error) {
	r, ok, commits := s.cache.get(id)
	if ok {
		return r, nil
	}
	err := s.view(func(tx *bbolt.Tx) error {
		r = s.readRecord(tx, id)
		return nil
	})
	if err == nil {
		s.cache.add(r, commits)
	}
	return r, err
}

func (f *file) readRecord(tx *bbolt.Tx, id string) account.Record {
	if value := f.get(tx, recordTable, []byte(id)); value != nil {
		return account.Unmarshal(value)
	}
	return account.Record{ID: id}
}

// Cursor implements [account.Storage].
func (s *Store) Cursor(peer int) (c account.Cursor, err error) {
	err = s.view(func(tx *bbolt.Tx) error {
		r := wire.NewReader(s.get(tx, cursorTable, cursorKey(peer)))
		c = account.Cursor{Change: r.U64(), Life: r.U64()}
		return nil
	})
	return c, err
}

func cursorKey(peer int) []byte { return []byte{byte(peer), 1} }

func number(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// line returns change n of a feed, or no ID.
func (f *file) line(tx *bbolt.Tx, table string, n uint64) (life uint64, id string) {
	r := wire.NewReader(f.get(tx, table, number(n)))
	return r.U64(), string(r.Raw(ending.IDSize))
}

// Changes implements [account.Storage].
func (s *Store) Changes(after account.Cursor) (records []account.Record, at account.Cursor, err error) {
	err = s.view(func(tx *bbolt.Tx) error {
		if life, id := s.line(tx, feedTable, after.Change); id != "" && life == after.Life {
			at = after
		}
		for len(records) < account.PageRecords {
			life, id := s.line(tx, feedTable, at.Change+1)
			if id == "" {
				break
			}
			records, at = append(records, s.readRecord(tx, id)), account.Cursor{Change: at.Change + 1, Life: life}
		}
		return nil
	})
	return records, at, err
}

// Commit writes and syncs records and cursors, all or none. After an error it may be
// called again with the same ones.
func (s *Store) Commit(records []account.Record, cursors map[int]account.Cursor) error {
	if len(records)+len(cursors) == 0 {
		return nil
	}
	defer s.cache.drop(records)
	return s.update(func(tx *bbolt.Tx) error {
		for _, r := range records {
			if err := errors.Join(s.put(tx, recordTable, []byte(r.ID), r.Marshal()), s.addLine(tx, feedTable, r.ID)); err != nil {
				return err
			}
		}
		for peer, c := range cursors {
			if err := s.putCursor(tx, peer, c); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *Store) putCursor(tx *bbolt.Tx, peer int, c account.Cursor) error {
	return s.put(tx, cursorTable, cursorKey(peer), append(number(c.Change), number(c.Life)...))
}

func (s *Store) addLine(tx *bbolt.Tx, table, id string) error {
	lines := tableIn(tx, table)
	lines.FillPercent = 1 // it only grows at its end
	change, err := lines.NextSequence()
	return errors.Join(err, s.put(tx, table, number(change), append(number(s.life), id...)))
}
