// Package account keeps a front door's ACME accounts. There may be tens of
// millions, so they stay on disk, found by the thumbprint of their key.
package account

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/bbolt"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// ErrUnknown means that there is no such account.
var ErrUnknown = errors.New("no such account")

// MaxContacts is the most contact URLs that an account can have.
const MaxContacts = 10

const (
	bucket  = "accounts"
	version = 1
)

// An Account is the holder of one key.
type Account struct {
	Key         []byte // as SubjectPublicKeyInfo DER
	Contacts    []string
	Deactivated bool
}

// A Store is safe for concurrent use.
type Store struct {
	db         *bbolt.DB
	maxRelayed uint32
}

// Open opens the store in the file at path, and creates it if need be.
func Open(d disk.Disk, path string) (*Store, error) {
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = create(d, path)
	} else if err == nil {
		err = d.SyncDir(filepath.Dir(path)) // in case create was cut short
	}
	if err != nil {
		return nil, fmt.Errorf("creating %s: %w", path, err)
	}
	db, err := openDB(path)
	if err != nil {
		return nil, fmt.Errorf("opening %s: %w", path, err)
	}
	db.MaxBatchDelay = 50 * time.Millisecond // a sync costs far more than an account
	err = db.View(func(tx *bbolt.Tx) error {
		for _, name := range buckets() {
			if tx.Bucket([]byte(name)) == nil {
				return fmt.Errorf("it has no table %q", name)
			}
		}
		return nil
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening %s: %w", path, err), db.Close())
	}
	return &Store{db: db, maxRelayed: maxRelayed}, nil
}

func buckets() []string { return []string{bucket, relayedBucket, ringBucket} }

func openDB(path string) (*bbolt.DB, error) {
	return bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second, FreelistType: bbolt.FreelistMapType})
}

// create makes the file under another name, since bbolt can never again open
// one whose first write was cut short.
func create(d disk.Disk, path string) error {
	temp := filepath.Join(filepath.Dir(path), disk.TempPrefix+filepath.Base(path))
	if err := os.RemoveAll(temp); err != nil {
		return err
	}
	db, err := openDB(temp)
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bbolt.Tx) error {
		for _, name := range buckets() {
			if _, err := tx.CreateBucket([]byte(name)); err != nil {
				return err
			}
		}
		return nil
	})
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	f, err := d.Open(temp, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(d.Install(f, path), f.Close())
}

// Close waits for the calls in progress, and closes the file.
func (s *Store) Close() error { return s.db.Close() }

// Get returns the account with the given thumbprint, or ErrUnknown. One that is
// known only to be deactivated has no key.
func (s *Store) Get(thumbprint string) (a Account, err error) {
	err = s.db.View(func(tx *bbolt.Tx) error {
		if isRelayed(tx, thumbprint) {
			a.Deactivated = true
			return nil
		}
		a, err = read(tx, thumbprint)
		return err
	})
	return a, err
}

// Update durably applies change to an account, which is zero if it does not
// exist yet. It may call change more than once.
func (s *Store) Update(thumbprint string, change func(*Account)) (a Account, err error) {
	err = s.db.Batch(func(tx *bbolt.Tx) error {
		if a, err = read(tx, thumbprint); err != nil && !errors.Is(err, ErrUnknown) {
			return err
		}
		change(&a)
		return write(tx, thumbprint, a)
	})
	return a, err
}

func write(tx *bbolt.Tx, thumbprint string, a Account) error {
	w := wire.Writer{version}
	w.Bytes(a.Key)
	w.Bool(a.Deactivated)
	w.U32(len(a.Contacts))
	for _, contact := range a.Contacts {
		w.Bytes([]byte(contact))
	}
	return tx.Bucket([]byte(bucket)).Put([]byte(thumbprint), w)
}

func read(tx *bbolt.Tx, thumbprint string) (Account, error) {
	stored := tx.Bucket([]byte(bucket)).Get([]byte(thumbprint))
	if stored == nil {
		return Account{}, ErrUnknown
	}
	r := wire.NewReader(stored)
	if v := r.U8(); v != version {
		r.Fail("it has version %d, not %d", v, version)
	}
	a := Account{Key: slices.Clone(r.Bytes()), Deactivated: r.Bool()}
	for range r.Count(MaxContacts) {
		a.Contacts = append(a.Contacts, string(r.Bytes()))
	}
	if err := r.Done(); err != nil {
		return Account{}, fmt.Errorf("stored account %s: %w", thumbprint, err)
	}
	return a, nil
}
