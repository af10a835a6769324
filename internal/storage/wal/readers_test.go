package wal_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// countedFS counts the files that have been opened, and those that still are.
type countedFS struct {
	wal.FS
	opened, open int
}

type countedFile struct {
	wal.File
	fs *countedFS
}

func (fs *countedFS) Open(name string) (wal.File, error) {
	f, err := fs.FS.Open(name)
	fs.opened, fs.open = fs.opened+1, fs.open+1
	return countedFile{f, fs}, err
}

func (f countedFile) Close() error {
	f.fs.open--
	return f.File.Close()
}

func TestAFewFilesStayOpenForReading(t *testing.T) {
	const files = 40
	fs := &countedFS{FS: wal.Dir(t.TempDir())}
	log := open(t, fs)
	for id := range files {
		commit(t, log, uint64(id), id)
	}
	read := func(id int) {
		_, err := log.Read(key(id))
		must(t, err)
	}
	for i := range 10 * files {
		read(i / 10)
		read(0)
	}
	if fs.opened != files || fs.open != 16 {
		t.Errorf("%d files were opened, and %d still are", fs.opened, fs.open)
	}
	if must(t, log.Prune(1)); fs.open != 0 {
		t.Errorf("%d are open, and a pruned one would keep its space", fs.open)
	}
	read(1)
	must(t, log.Close())
	if read(2); fs.open != 0 {
		t.Errorf("%d outlast the log", fs.open)
	}
}

func TestLinkLeadsToAHiddenEntryUntilThatIsPruned(t *testing.T) {
	fs := newDisk(1)
	log := open(t, fs)
	commit(t, log, 1, 6, 7)
	link, _ := log.AppendLink(nil, key(7))
	must(t, log.Commit([]wal.Entry{{Batch: 2, Key: key(7)}}))
	log, err := wal.Open(fs, wal.Skip)
	must(t, err)
	if data, rest, err := log.Follow(append(link, "more"...), key(7)); err != nil || !bytes.Equal(data, entry(7, 1).Data) || string(rest) != "more" {
		t.Errorf("got %x and %q, %v", data, rest, err)
	}
	if _, _, err := log.Follow(link, key(6)); !errors.Is(err, wal.ErrDamaged) {
		t.Errorf("under another key: %v", err)
	}
	if _, _, err := log.Follow(binary.AppendUvarint([]byte{link[0], 0}, 1<<62), key(7)); !errors.Is(err, wal.ErrNotFound) {
		t.Errorf("with a size that no file has: %v", err)
	}
	must(t, log.Stage([]wal.Entry{entry(8, 2)}))
	if _, ok := log.AppendLink(nil, key(8)); ok {
		t.Error("a staged entry has a link")
	}
	must(t, log.Prune(2))
	if _, _, err := log.Follow(link, key(7)); !errors.Is(err, wal.ErrNotFound) {
		t.Errorf("once it is pruned: %v", err)
	}
}
