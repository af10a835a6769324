package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/mark"
)

// A twin is a second copy of one of Pebble's logs, manifests or tables, from which that is made good. Pebble takes
// damage to the first two for the last write before a crash, and goes on with older values. A twin's mark
// tells the two apart. The mark is true whenever it reaches the disk, so only a table's twin, which outlasts a restart, is synced.
//
//	twin    mark mark bytes
//
// The mark's number is how many bytes of the file were synced, and in its low 32 bits their checksum.
type twin struct {
	disk.File
	size     int64
	checksum uint32
}

const (
	twinPrefix = "twin-"
	twinStart  = 2 * mark.Size

	manifestPrefix = "MANIFEST-"
)

func hasTwin(path string) bool {
	return holdsKeys(path) || strings.HasPrefix(filepath.Base(path), manifestPrefix)
}

// twinOf returns a name that no pattern for Pebble's files matches.
func twinOf(path string) string {
	return filepath.Join(filepath.Dir(path), twinPrefix+strings.ReplaceAll(filepath.Base(path), ".", "_"))
}

// newTwin is for a file that has just been created. No power failure may leave the twin without that.
func newTwin(d disk.Disk, path string) (*twin, error) {
	if err := d.SyncDir(filepath.Dir(path)); err != nil {
		return nil, err
	}
	f, err := d.Open(twinOf(path), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &twin{File: f}, nil
}

// removeTwin comes before a file is removed or emptied.
func removeTwin(d disk.Disk, path string) error {
	if err := os.Remove(twinOf(path)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return d.SyncDir(filepath.Dir(path))
}

func (t *twin) append(p []byte) error {
	_, err := t.WriteAt(p, twinStart+t.size)
	t.size, t.checksum = t.size+int64(len(p)), crc32.Update(t.checksum, crc32.IEEETable, p)
	return err
}

// markSynced comes after the file has been synced.
func (t *twin) markSynced() error {
	_, err := t.WriteAt(t.marks(), 0)
	return err
}

func (t *twin) marks() []byte { return bytes.Repeat(mark.Encode(t.size<<32|int64(t.checksum)), 2) }

// dropStaleTwins returns the names in a directory, less any twins that a release which keeps none has left behind.
// Each opening makes a manifest, so the newest then has no twin. A table never changes, so its twin stays true.
func (g *guard) dropStaleTwins(dir string, names []string) []string {
	var newest, newestTwin string
	ofTables := map[string]bool{}
	for _, name := range names {
		if isTable(name) {
			ofTables[twinOf(name)] = true
		} else if strings.HasPrefix(name, manifestPrefix) {
			newest = later(newest, twinPrefix+name)
		} else if strings.HasPrefix(name, twinPrefix+manifestPrefix) {
			newestTwin = later(newestTwin, name)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool {
		stale := strings.HasPrefix(name, twinPrefix) && !ofTables[name] && later(newest, newestTwin) != newestTwin
		if stale {
			g.change(func() error { return errors.Join(os.Remove(filepath.Join(dir, name)), g.disk.SyncDir(dir)) })
		}
		return stale
	})
}

// tidy removes what a crash has left half written, and gives each table a twin if that is missing or short.
// A failure leaves that to the next opening.
func tidy(d disk.Disk, dir string, names []string) {
	for _, name := range names {
		path := filepath.Join(dir, name)
		if strings.HasPrefix(name, disk.TempPrefix) {
			_ = os.Remove(path)
		}
		table, err := os.Stat(path)
		if copied, _ := os.Stat(twinOf(path)); err != nil || !isTable(name) || copied != nil && copied.Size() >= twinStart+table.Size() {
			continue
		}
		if data, err := os.ReadFile(path); err == nil {
			whole := twin{size: int64(len(data)), checksum: crc32.ChecksumIEEE(data)}
			_ = d.Replace(twinOf(path), dir, 0o600, whole.marks(), data)
		}
	}
}

// later returns whichever of two names ends in the greater number.
func later(a, b string) string {
	if cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) > 0 {
		return a
	}
	return b
}

// checkTwins gives restore the twin's copy of each file in dir that does not begin with what was synced.
// If that is not whole either, it gives [wal.ErrDamaged], or leaves a table to its own checksums.
// Tables are large, and are read only if that is asked for.
func checkTwins(dir string, names []string, tables bool, restore func(name string, data []byte) error) error {
	for _, name := range names {
		of, ok := strings.CutPrefix(name, twinPrefix)
		if of = strings.ReplaceAll(of, "_", "."); !ok || isTable(of) && !tables {
			continue
		}
		copied, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			return err
		} else if len(copied) < twinStart {
			continue
		}
		data, err := os.ReadFile(filepath.Join(dir, of))
		marked, _ := mark.Latest(copied)
		isWhole := func(b []byte) bool {
			return int64(len(b)) >= marked>>32 && crc32.ChecksumIEEE(b[:marked>>32]) == uint32(marked)
		}
		switch {
		case err != nil && !errors.Is(err, os.ErrNotExist) && (!isTable(of) || !isUnreadable(err)):
			return err
		case isWhole(data):
		case isWhole(copied[twinStart:]):
			if err := restore(of, copied[twinStart:][:marked>>32]); err != nil {
				return err
			}
		case !isTable(of):
			return lacking(of)
		}
	}
	return nil
}

func lacking(name string) error {
	return damaged(fmt.Errorf("file %s lacks some of the bytes that were synced", name))
}

// restore puts data in the place of a file. On a disk that has failed, that is in memory.
func (g *guard) restore(dir string, names []string, name string, data []byte) error {
	if g.change(func() error { return g.disk.Replace(filepath.Join(dir, name), dir, 0o600, data) }) {
		return nil
	}
	if !slices.Contains(names, name) {
		g.unlisted = append(g.unlisted, name)
	}
	f, err := g.memory.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}
