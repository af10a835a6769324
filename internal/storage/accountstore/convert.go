package accountstore

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/request"
)

// OldFile is the B-tree in which earlier releases kept the accounts.
const OldFile = "accounts.db"

// Its tables. Each value follows the checksum of its key and itself.
const (
	recordTable  = "records" // thumbprint: record
	cursorTable  = "cursors" // peer(1) 1: change(8) life(8); peer 0 marks that the feed has the endings too
	feedTable    = "keys"    // change(8): life(8) thumbprint
	endingsTable = "endings" // the same, for the keys that have ended
)

// The tables of the first release that still matter. They have no checksums.
const (
	firstAccounts = "accounts" // thumbprint: 1 key deactivated contacts
	firstRelayed  = "relayed"  // thumbprint door(1): nothing; deactivated at another front door
)

const base64URL = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz"

// convert puts a store in the place of an old file. The file goes only once the store is whole, so a store
// beside it is half made, and is made again. Of a damaged file it takes what it can, sets that aside, and returns the damage.
func convert(d disk.Disk, dir string) (damage, _ error) {
	old, path := filepath.Join(dir, OldFile), filepath.Join(dir, Folder)
	if _, err := os.Stat(old); errors.Is(err, os.ErrNotExist) {
		return nil, nil // Opening the store syncs dir, in case that was cut short.
	} else if err != nil {
		return nil, err
	}
	if err := os.RemoveAll(path); err != nil {
		return nil, err
	}
	s, err := open(d, path, nil)
	if err != nil {
		return nil, err
	}
	var next draft
	var unwritten error
	unread := readOld(old, func(add func(*draft)) error {
		add(&next)
		unwritten = next.commit(s.db)
		return unwritten
	})
	switch err := errors.Join(unwritten, s.Close()); {
	case err != nil:
		return nil, err
	case errors.Is(unread, ErrDamaged):
		return unread, setAside(d, old)
	case unread != nil:
		return nil, unread
	}
	return nil, os.Remove(old)
}

// A keeper stores a part of an old file, which add puts in a commit.
type keeper func(add func(*draft)) error

// readOld gives keep all that can be read of an old file. It returns keep's first error, or else the first damage.
func readOld(path string, keep keeper) error {
	f, err := openBTree(path)
	if err != nil {
		return err
	}
	defer f.Close()
	var isFirst bool
	err = f.view(func(tx *bbolt.Tx) error {
		isFirst = tx.Bucket([]byte(firstAccounts)) != nil
		return nil
	})
	if err != nil {
		return err
	} else if isFirst {
		return f.readFirstRelease(keep)
	}
	return f.readLaterRelease(keep)
}

// readLaterRelease stops at damage. The feeds number every record that was ever written, so one that damage has hidden is missed.
// The feed keeps its numbers and lives, so peers go on from their cursors. This operator's own come last:
// after damage it has none, and copies its peers' feeds again.
func (f *btree) readLaterRelease(keep keeper) error {
	var cursors map[int]account.Cursor
	err := f.view(func(tx *bbolt.Tx) error {
		cursors = map[int]account.Cursor{}
		for peer := range 1 << 8 {
			if value := f.get(tx, cursorTable, []byte{byte(peer), 1}); value != nil {
				r := wire.NewReader(value)
				cursors[peer] = account.Cursor{Change: r.U64(), Life: r.U64()}
			}
		}
		return f.checkFrame(tx)
	})
	_, endingsAreFed := cursors[0]
	delete(cursors, 0)
	newLife := rand.Uint64()
	if err == nil {
		err = f.readFeed(feedTable, keep, func(d *draft, l line) { d.addRecord(l.life, l.id, l.record) })
	}
	if err == nil {
		err = f.readFeed(endingsTable, keep, func(d *draft, l line) {
			if d.batch.Set([]byte(endedKind+l.id), nil); !endingsAreFed { // Its registration may be listed nowhere else.
				d.addRecord(newLife, l.id, l.record)
			}
		})
	}
	if err != nil {
		return err
	}
	return keep(func(d *draft) {
		for peer, c := range cursors {
			d.setCursor(peer, c)
		}
	})
}

// A line is a change in a feed, with the record as it is now.
type line struct {
	life   uint64
	id     string
	record []byte
}

func (f *btree) readFeed(table string, keep keeper, add func(*draft, line)) error {
	for n, ended := uint64(1), false; !ended; {
		var lines []line
		err := f.view(func(tx *bbolt.Tx) error {
			for last := tableIn(tx, table).Sequence(); len(lines) < scrubStep; n++ {
				r := wire.NewReader(f.get(tx, table, number(n)))
				l := line{life: r.U64(), id: string(r.Raw(ending.IDSize))}
				if ended = n > last; ended && l.id != "" {
					panic("a feed is longer than its count")
				} else if ended {
					break
				}
				if l.record = bytes.Clone(f.get(tx, recordTable, []byte(l.id))); l.record == nil {
					panic("an account is missing")
				}
				lines = append(lines, l)
			}
			return nil
		})
		if err = cmp.Or(keep(func(d *draft) {
			for _, l := range lines {
				add(d, l)
			}
		}), err); err != nil {
			return err
		}
	}
	return nil
}

// readFirstRelease reads on past damage, since each of that release's accounts may be the only copy.
func (f *btree) readFirstRelease(keep keeper) error {
	damage := f.view(func(tx *bbolt.Tx) error {
		for _, table := range []string{firstAccounts, firstRelayed} {
			_ = tableIn(tx, table).ForEach(func(key, _ []byte) error { // it returns only this function's errors
				if _, ok := ending.IDOf(ending.PathAccount + string(key[:ending.IDSize:len(key)])); !ok {
					panic("a key is not a thumbprint")
				}
				return nil
			})
		}
		return f.checkFrame(tx)
	})
	read := func(table string, prefix []byte, each func(key, value []byte)) {
		f.damage = nil // one bad page need not spoil the next
		damage = cmp.Or(damage, f.view(func(tx *bbolt.Tx) error {
			c := tableIn(tx, table).Cursor()
			for key, value := c.Seek(prefix); key != nil && bytes.Compare(key[:min(len(key), 1)], prefix) <= 0; key, value = c.Next() {
				each(key, value)
			}
			return nil
		}))
	}
	life := rand.Uint64()
	for _, first := range []byte(base64URL) {
		var records []account.Record
		read(firstAccounts, []byte{first}, func(id, value []byte) { records = append(records, firstRecord(id, value)) })
		known := len(records)
		read(firstRelayed, []byte{first}, func(key, _ []byte) {
			id := string(key[:ending.IDSize:len(key)])
			i, found := slices.BinarySearchFunc(records[:known], id, func(r account.Record, id string) int { return cmp.Compare(r.ID, id) })
			if found {
				records[i].Old = &account.Old{Closed: true}
			} else {
				records = append(records, account.Record{ID: id, Old: &account.Old{Closed: true}})
			}
		})
		for part := range slices.Chunk(records, scrubStep) {
			err := keep(func(d *draft) {
				for _, r := range part {
					if d.addRecord(life, r.ID, r.Marshal()); r.Old.HasEnded() {
						d.batch.Set([]byte(endedKind+r.ID), nil)
					}
				}
			})
			if err != nil {
				return err
			}
		}
	}
	return damage
}

// firstRecord panics for the guard.
func firstRecord(id, value []byte) account.Record {
	in := wire.NewReader(value)
	version := in.U8()
	r := account.Record{ID: string(id), Key: slices.Clone(in.Bytes()), Contacts: account.Contacts{Revision: 1}, Local: true}
	if in.Bool() {
		r.Old = &account.Old{Closed: true}
	}
	for range in.Count(account.MaxContacts) {
		r.Contacts.URLs = append(r.Contacts.URLs, string(in.Raw(in.Count(account.MaxContactSize))))
	}
	if thumbprint, _ := request.Thumbprint(r.Key); in.Done() != nil || version != 1 || thumbprint != r.ID {
		panic("an account does not match its key")
	}
	return r
}

// HasEnded reports whether the store in a folder, of any release, has an earlier release's ending of a key. It changes nothing.
func HasEnded(dir, id string) (ended bool, _ error) {
	isEnded := func(stored []byte) bool { return stored != nil && account.Unmarshal(stored).Old.HasEnded() }
	f, err := openBTree(filepath.Join(dir, OldFile))
	if errors.Is(err, os.ErrNotExist) {
		if _, err := os.Stat(filepath.Join(dir, Folder)); errors.Is(err, os.ErrNotExist) {
			return false, nil
		}
		stored, err := kv.Peek(filepath.Join(dir, Folder), []byte(recordKind+id))
		return isEnded(stored), err
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	err = f.view(func(tx *bbolt.Tx) error {
		if accounts := tx.Bucket([]byte(firstAccounts)); accounts == nil {
			ended = isEnded(f.get(tx, recordTable, []byte(id)))
		} else if relayed, _ := tableIn(tx, firstRelayed).Cursor().Seek([]byte(id)); bytes.HasPrefix(relayed, []byte(id)) {
			ended = true
		} else if value := accounts.Get([]byte(id)); value != nil {
			ended = firstRecord([]byte(id), value).Old.HasEnded()
		}
		return nil
	})
	return ended, err
}
