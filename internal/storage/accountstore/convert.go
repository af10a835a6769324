package accountstore

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/bbolt"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/request"
)

// The tables of the first release that still matter.
const (
	releasedAccounts = "accounts" // thumbprint: 1 key deactivated contacts
	releasedRelayed  = "relayed"  // thumbprint door(1): nothing; deactivated at another front door
)

const base64URL = "-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ_abcdefghijklmnopqrstuvwxyz"

func (f *file) isReleased() (released bool) {
	_ = f.view(func(tx *bbolt.Tx) error { // damage is remembered
		released = tx.Bucket([]byte(releasedAccounts)) != nil
		return nil
	})
	return released
}

// convert replaces a file of the first release. Each of its accounts may be the only
// copy, so of a damaged file it takes what it can, and sets the rest aside.
func convert(d disk.Disk, old *file) error {
	return create(d, old.path, func(s *Store) error {
		err := old.readReleased(func(records []account.Record) error { return errors.Join(s.Commit(records, nil), s.listEnded(records)) })
		if errors.Is(err, ErrDamaged) {
			return SetAside(d, filepath.Dir(old.path))
		}
		return err
	})
}

func (s *Store) listEnded(records []account.Record) error {
	return s.update(func(tx *bbolt.Tx) (err error) {
		for _, r := range records {
			if r.Old.HasEnded() {
				err = cmp.Or(err, s.addLine(tx, endingsTable, r.ID))
			}
		}
		return err
	})
}

// OldEndings returns the thumbprints of the keys that earlier releases have ended.
func (s *Store) OldEndings() (ids []string, err error) {
	err = s.view(func(tx *bbolt.Tx) error {
		for n := range tableIn(tx, endingsTable).Sequence() {
			_, id := s.line(tx, endingsTable, n+1)
			if id == "" {
				panic("an account is missing")
			}
			ids = append(ids, id)
		}
		return nil
	})
	slices.Sort(ids)
	return slices.Compact(ids), err
}

// feedOldEndings puts those keys in the feed, once. An earlier release may have listed their registrations nowhere else.
func (s *Store) feedOldEndings() error {
	if fed, err := s.Cursor(0); err != nil || fed.Change > 0 {
		return err
	}
	ids, err := s.OldEndings()
	if err != nil || len(ids) == 0 {
		return err
	}
	return s.update(func(tx *bbolt.Tx) (err error) {
		for _, id := range ids {
			err = cmp.Or(err, s.addLine(tx, feedTable, id))
		}
		return cmp.Or(err, s.putCursor(tx, 0, account.Cursor{Change: uint64(len(ids))}))
	})
}

// readReleased gives keep, which may be nil, all the records that can be read, a part at
// a time. It returns keep's first error, or else the first damage.
func (f *file) readReleased(keep func([]account.Record) error) error {
	damage := f.view(func(tx *bbolt.Tx) error {
		for _, table := range []string{releasedAccounts, releasedRelayed} {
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
		f.damage.Store(nil) // one bad page need not spoil the next
		damage = cmp.Or(damage, f.view(func(tx *bbolt.Tx) error {
			c := tableIn(tx, table).Cursor()
			for key, value := c.Seek(prefix); key != nil && bytes.Compare(key[:min(len(key), 1)], prefix) <= 0; key, value = c.Next() {
				each(key, value)
			}
			return nil
		}))
	}
	for _, first := range []byte(base64URL) {
		var records []account.Record
		read(releasedAccounts, []byte{first}, func(id, value []byte) { records = append(records, releasedRecord(id, value)) })
		known := len(records)
		read(releasedRelayed, []byte{first}, func(key, _ []byte) {
			id := string(key[:ending.IDSize:len(key)])
			i, found := slices.BinarySearchFunc(records[:known], id, func(r account.Record, id string) int { return cmp.Compare(r.ID, id) })
			if found {
				records[i].Old = &account.Old{Closed: true}
			} else {
				records = append(records, account.Record{ID: id, Old: &account.Old{Closed: true}})
			}
		})
		if keep == nil {
			continue
		}
		for part := range slices.Chunk(records, scrubStep) {
			if err := keep(part); err != nil {
				return err
			}
		}
	}
	return damage
}

// releasedRecord panics for the guard.
func releasedRecord(id, value []byte) account.Record {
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
	f, err := openFile(filepath.Join(dir, FileName), true)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	err = f.view(func(tx *bbolt.Tx) error {
		if accounts := tx.Bucket([]byte(releasedAccounts)); accounts == nil {
			ended = f.readRecord(tx, id).Old.HasEnded()
		} else if relayed, _ := tableIn(tx, releasedRelayed).Cursor().Seek([]byte(id)); bytes.HasPrefix(relayed, []byte(id)) {
			ended = true
		} else if value := accounts.Get([]byte(id)); value != nil {
			ended = releasedRecord([]byte(id), value).Old.HasEnded()
		}
		return nil
	})
	return ended, err
}
