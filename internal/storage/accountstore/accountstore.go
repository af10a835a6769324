// Package accountstore keeps one operator's copy of the ACME accounts, in a [kv.DB]. There may be tens of
// millions, and they rarely change. Damage is made good, or is [ErrDamaged], and never an account that is missing.
package accountstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/kv"
)

// Folder is the name of the store in the folder that it is opened in.
const Folder = "accounts"

// memory is for the filters of some millions of accounts. The kernel caches the rest.
const memory = 24 << 20

// Each key begins with its kind.
const (
	cursorKind = "c" // peer(1): change(8) life(8)
	endedKind  = "e" // thumbprint: nothing; an earlier release has ended that key
	lineKind   = "l" // change(8): life(8) thumbprint; the feed
	lastKind   = "n" // nothing: the feed's last change(8)
	recordKind = "r" // thumbprint: record
)

func cursorKey(peer int) []byte    { return append([]byte(cursorKind), byte(peer)) }
func lineKey(change uint64) []byte { return append([]byte(lineKind), number(change)...) }
func number(n uint64) []byte       { return binary.BigEndian.AppendUint64(nil, n) }
func after(kind string) []byte     { return []byte{kind[0] + 1} }

// A Store is an [account.Storage]. One goroutine may write to it while any number read. They see only what is synced.
type Store struct {
	// OldDamage, unless it is nil, kept [Open] from converting all of an earlier release's file.
	OldDamage error

	path   string
	db     *kv.DB
	life   uint64
	last   atomic.Uint64 // the feed's last change
	cache  cache
	damage atomic.Pointer[error]

	present    atomic.Pointer[filter] // nil until the first [Store.Scrub] has made it
	scrubbing  sync.Mutex
	committing sync.Mutex
	coming     *filter // is being made; it needs committing
}

// Open opens the store in a folder. It creates one if there is none, and converts that of an earlier release.
// mended is that of [kv.Open]. If the error is [ErrDamaged], see [SetAside].
func Open(d disk.Disk, dir string, mended func(damage error)) (*Store, error) {
	damage, err := convert(d, dir)
	if err != nil {
		return nil, fmt.Errorf("converting %s: %w", filepath.Join(dir, OldFile), err)
	}
	s, err := open(d, filepath.Join(dir, Folder), mended)
	if err == nil {
		s.OldDamage = damage
	}
	return s, err
}

// OpenSnapshot opens the store in a folder as [kv.OpenSnapshot] does, to read its records.
func OpenSnapshot(dir string) (_ *Store, err error) {
	s := &Store{path: filepath.Join(dir, Folder)}
	if s.db, err = kv.OpenSnapshot(s.path); err != nil {
		return nil, err
	}
	return s, nil
}

func open(d disk.Disk, path string, mended func(error)) (_ *Store, err error) {
	s := &Store{path: path, life: rand.Uint64()}
	if s.db, err = kv.OpenSized(d, path, memory, mended); err != nil {
		return nil, s.judge(err)
	}
	last, err := s.db.Get([]byte(lastKind))
	if err != nil {
		return nil, errors.Join(s.judge(err), s.Close())
	}
	s.last.Store(wire.NewReader(last).U64())
	return s, nil
}

// Close waits for the calls in progress, and refuses later ones.
func (s *Store) Close() error { return s.db.Close() }

// Record implements [account.Records].
func (s *Store) Record(id string) (account.Record, error) {
	if s.present.Load().rulesOut(id) {
		return account.Record{ID: id}, nil
	}
	cached := s.cache.of(id)
	r, ok, changes := cached.get(id)
	if ok {
		return r, nil
	}
	value, err := s.db.Get([]byte(recordKind + id))
	if err != nil {
		return account.Record{}, s.judge(err)
	}
	if r = (account.Record{ID: id}); value != nil {
		r = account.Unmarshal(value)
	}
	return cached.add(r, changes), nil
}

// Cursor implements [account.Storage].
func (s *Store) Cursor(peer int) (account.Cursor, error) {
	value, err := s.db.Get(cursorKey(peer))
	r := wire.NewReader(value)
	return account.Cursor{Change: r.U64(), Life: r.U64()}, s.judge(err)
}

// Changes implements [account.Storage].
func (s *Store) Changes(from account.Cursor) (records []account.Record, at account.Cursor, err error) {
	last := s.last.Load()
	if from.Change > last || from.Change == 0 {
		from = account.Cursor{}
	}
	var ids []string
	known := true
	err = s.db.Scan(lineKey(from.Change), lineKey(last+1), func(key, line []byte) bool {
		at = account.Cursor{Change: binary.BigEndian.Uint64(key[1:]), Life: binary.BigEndian.Uint64(line)}
		if at.Change == from.Change {
			known = at == from
			return known
		}
		ids = append(ids, string(line[8:]))
		return len(ids) < account.PageRecords
	})
	if !known {
		return s.Changes(account.Cursor{})
	}
	for i := 0; i < len(ids) && err == nil; i++ {
		var r account.Record
		r, err = s.Record(ids[i])
		records = append(records, r)
	}
	return records, at, s.judge(err)
}

// Commit writes and syncs records and cursors, all or none. After an error it may be
// called again with the same ones.
func (s *Store) Commit(records []account.Record, cursors map[int]account.Cursor) error {
	if len(records)+len(cursors) == 0 {
		return nil
	}
	s.committing.Lock()
	defer s.committing.Unlock()
	d := draft{last: s.last.Load()}
	stored := make([]account.Record, len(records))
	for i, r := range records {
		old, err := s.Record(r.ID)
		if err != nil {
			return err
		}
		s.cache.of(r.ID).beginChange(old)
		s.present.Load().add(r.ID)
		s.coming.add(r.ID)
		value := r.Marshal()
		stored[i] = account.Unmarshal(value)
		d.addRecord(s.life, r.ID, value)
	}
	for peer, c := range cursors {
		d.setCursor(peer, c)
	}
	if err := d.commit(s.db); err != nil {
		return s.judge(err)
	}
	for _, r := range stored {
		s.cache.of(r.ID).endChange(r)
	}
	s.last.Store(d.last)
	return nil
}

// A draft is the next commit.
type draft struct {
	batch kv.Batch
	last  uint64 // the feed's last change
}

// addRecord stores a record, and lists it in the feed.
func (d *draft) addRecord(life uint64, id string, value []byte) {
	d.last++
	d.batch.Set([]byte(recordKind+id), value)
	d.batch.Set(lineKey(d.last), append(number(life), id...))
}

func (d *draft) setCursor(peer int, c account.Cursor) {
	d.batch.Set(cursorKey(peer), append(number(c.Change), number(c.Life)...))
}

// commit leaves the draft empty, for the commit after.
func (d *draft) commit(db *kv.DB) error {
	d.batch.Set([]byte(lastKind), number(d.last))
	err := db.Commit(&d.batch)
	d.batch = kv.Batch{}
	return err
}

// OldEndings returns the thumbprints of the keys that earlier releases have ended, in order.
func (s *Store) OldEndings() (ids []string, err error) {
	err = s.db.Scan([]byte(endedKind), after(endedKind), func(key, _ []byte) bool {
		ids = append(ids, string(key[1:]))
		return true
	})
	return ids, s.judge(err)
}
