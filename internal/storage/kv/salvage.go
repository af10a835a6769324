package kv

import (
	"bytes"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// Salvage visits the keys of a damaged map whose values can still be read, in no order and perhaps more than once.
// It never gives an earlier value in place of a lost one, and so gives nothing if one of Pebble's logs or
// manifests is damaged, and its twin too, or if its commits have a gap. It changes nothing.
func Salvage(dir string, visit func(key, value []byte) error) error {
	db := &DB{dir: dir, salvaging: true, suspect: true}
	defer db.Close()
	if db.open(errors.ErrUnsupported); db.down != nil {
		return unlessDamage(db.down)
	}
	stored, err := db.fs.List(dir)
	replayed, _ := db.fs.memory.List("/") // which is always there
	for _, name := range slices.Concat(stored, replayed) {
		if err != nil || !isTable(name) {
			continue
		}
		// A table only names keys. The whole map knows whether another has, or may have had, a later value.
		err = unlessDamage(db.keysIn(name, func(key []byte) error {
			value, err := db.Get(key)
			if value == nil || bytes.HasPrefix(key, commitKeys) {
				return unlessDamage(err)
			}
			return visit(key, value)
		}))
	}
	return err
}

// disguise has a guard that has failed show Pebble a directory that it can open.
func (g *guard) disguise(names []string) {
	// A marker is an empty file, whose name has its value.
	markers := map[string]string{"marker.format-version.": formatVersion.String()}
	for _, name := range slices.Sorted(slices.Values(slices.Concat(names, g.unlisted))) {
		if strings.HasPrefix(name, manifestPrefix) {
			markers["marker.manifest."] = name
		} else if strings.HasPrefix(name, "OPTIONS-") { // Pebble only compares its settings with those.
			g.hidden = append(g.hidden, name)
		}
	}
	for marker, value := range markers {
		if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, marker) }) {
			g.unlisted = append(g.unlisted, marker+"000001."+value)
		}
	}
}

// keysIn reads a table from each end up to its damage.
func (db *DB) keysIn(name string, visit func(key []byte) error) error {
	f, err := db.fs.Open(filepath.Join(db.dir, name))
	if err != nil {
		return err
	}
	file, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	var o pebble.Options
	o.EnsureDefaults()
	table, err := sstable.NewReader(context.Background(), file, o.MakeReaderOptions())
	if err != nil {
		_ = file.Close() // It was only read.
		return err
	}
	defer table.Close()
	it, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer it.Close()
	for pair := it.First(); pair != nil && err == nil; pair = it.Next() {
		err = visit(pair.K.UserKey)
	}
	if err != nil || !pebble.IsCorruptionError(it.Error()) {
		return errors.Join(err, it.Error())
	}
	for pair := it.Last(); pair != nil && err == nil; pair = it.Prev() {
		err = visit(pair.K.UserKey)
	}
	return errors.Join(err, unlessDamage(it.Error()))
}

func unlessDamage(err error) error {
	if errors.Is(err, wal.ErrDamaged) || pebble.IsCorruptionError(err) {
		return nil
	}
	return err
}
