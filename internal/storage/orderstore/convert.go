package orderstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// Earlier releases kept the orders in a write-ahead log, in the same folder. An entry under an order's ID is one of these:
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

	// convertedKey says that the map has all of that log, whose files may then be partly removed.
	convertedKey = "\xffconverted"
	convertStep  = 4096 // orders in a commit
)

// convert moves the orders of such a log into the map. After a crash it starts again, and writes the same keys.
func (s *Store) convert() error {
	files, err := logFiles(s.Dir)
	if len(files) == 0 {
		return err
	}
	done, err := s.db.Load().Get([]byte(convertedKey))
	if done == nil && err == nil {
		err = s.copyLog()
	}
	for i := 0; i < len(files) && err == nil; i++ {
		err = os.Remove(filepath.Join(s.Dir, files[i]))
	}
	return err
}

func logFiles(dir string) ([]string, error) {
	files, err := wal.Dir(dir).List()
	return slices.DeleteFunc(files, func(name string) bool { return !strings.HasSuffix(name, ".wal") }), err
}

func (s *Store) copyLog() error {
	var ids []mtc.Hash // as they were placed
	seen := map[mtc.Hash]bool{}
	log, err := wal.Open(wal.DirOn(s.Disk, s.Dir), func(e wal.Entry, _ func() ([]byte, error)) error {
		if !seen[e.Key] {
			ids, seen[e.Key] = append(ids, e.Key), true
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer log.Close()
	d := s.newDraft(0)
	for some := range slices.Chunk(ids, convertStep) {
		for _, id := range some {
			if o, err := readLogged(log, id); err == nil {
				d.add(nil, o)
			} else if !errors.Is(err, wal.ErrNotFound) && !errors.Is(err, wal.ErrDamaged) { // as those releases did
				return err
			}
		}
		if err := d.write(); err != nil {
			return err
		}
	}
	d.batch.Set([]byte(convertedKey), []byte{1})
	return d.write()
}

// readLogged fails with [wal.ErrNotFound] if the order's first entry has been pruned.
func readLogged(log *wal.Log, id mtc.Hash) (*order.Order, error) {
	var versions [][]byte
	data, err := log.Read(id)
	for err == nil && data[0] == changeMark {
		var change []byte
		data, change, err = log.Follow(data[1:], id)
		versions = append(versions, change)
	}
	switch {
	case err != nil:
		return nil, err
	case data[0] == holdsMark:
		return nil, wal.ErrNotFound
	case data[0] == receiptMark:
		data = data[min(len(data), 1+mtc.HashSize):]
	}
	versions = append(versions, data)
	slices.Reverse(versions)
	return order.Unmarshal(id, versions...)
}

// undoHalfADowngrade puts the orders back if an earlier release's `lantern downgrade` ended between its two renames.
func undoHalfADowngrade(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(path+".replaced", path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
