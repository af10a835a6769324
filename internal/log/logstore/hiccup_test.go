package logstore_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// A hiccup is a file whose reads or syncs fail for now.
type hiccup struct {
	disk.File
	failing *string
}

func (h hiccup) ReadAt(b []byte, at int64) (int, error) {
	if *h.failing == "read" {
		return 0, syscall.EIO
	}
	return h.File.ReadAt(b, at)
}

func (h hiccup) Sync() error {
	if *h.failing == "sync" {
		return syscall.EIO
	}
	return h.File.Sync()
}

func TestAPassingFaultErasesNoExpiredBatch(t *testing.T) {
	l := logtest.New(t, slices.Concat([]int{600}, make([]int, logtest.WindowLength+1))...)
	outline, err := l.Outline(0)
	logtest.Must(t, err)
	for _, fault := range []string{"read", "sync", "rename"} {
		var failing string
		c := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{Disk: func(path string, flag int, perm fs.FileMode) (disk.File, error) {
			f, err := os.OpenFile(path, flag, perm)
			return hiccup{f, &failing}, err
		}})
		file := c.BatchFile(0)
		c.Damage(0, int(sizeOf(t, file))) // Its outline, so that no bundle is lost.
		if obstacle := filepath.Join(c.Dir, "incoming", filepath.Base(file)); fault == "rename" {
			logtest.Must(t, os.Mkdir(obstacle, 0o700))
			logtest.Must(t, c.Scrub(0, unpaced))
			logtest.Must(t, os.Remove(obstacle))
		}
		logtest.Must(t, c.Scrub(0, unpaced))
		gap, _ := c.Gap(0)
		failing = fault
		_, _ = c.Salvage(gap, outline) // So may this.
		failing = ""
		_, unread := c.Outline(0)
		if unread != nil {
			_, unread = c.Salvage(gap, outline)
		}
		if _, open := c.Gap(0); errors.Join(unread, c.Scrub(0, unpaced)) != nil || open {
			t.Errorf("after a failed %s the batch is gone: %v", fault, unread)
		}
	}
}

func sizeOf(t *testing.T, path string) int64 {
	info, err := os.Stat(path)
	logtest.Must(t, err)
	return info.Size()
}

func TestABatchThatWasAwayIsTakenBack(t *testing.T) {
	l := logtest.New(t, slices.Concat([]int{600}, make([]int, logtest.WindowLength+1))...)
	outline, err := l.Outline(0)
	logtest.Must(t, err)
	file, away := l.BatchFile(0), filepath.Join(t.TempDir(), "away")
	logtest.Must(t, os.Rename(file, away))
	logtest.Must(t, l.Scrub(0, unpaced))
	gap, _ := l.Gap(0)
	logtest.Must(t, os.Rename(away, file))
	logtest.Must(t, l.KeepOutline(gap, outline))
	whole, err := l.Salvage(gap, outline)
	if _, open := l.Gap(0); !whole || open || err != nil {
		t.Errorf("it is salvaged: %t, and still a gap: %t: %v", whole, open, err)
	}
}

// A growing file gets more bytes just after its size was taken.
type growing struct {
	disk.File
	rest func()
}

func (g growing) Stat() (fs.FileInfo, error) {
	defer g.rest()
	return g.File.Stat()
}

func TestABatchThatIsBeingPutBackIsNotCutOff(t *testing.T) {
	l := logtest.New(t, slices.Concat([]int{600}, make([]int, logtest.WindowLength+1))...)
	outline, err := l.Outline(0)
	logtest.Must(t, err)
	backup, err := os.ReadFile(l.BatchFile(0))
	logtest.Must(t, err)
	c := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{Disk: func(path string, flag int, perm fs.FileMode) (disk.File, error) {
		f, err := os.OpenFile(path, flag, perm)
		return growing{f, func() { logtest.Must(t, os.WriteFile(path, backup, 0o644)) }}, err
	}})
	logtest.Must(t, os.Truncate(c.BatchFile(0), 0))
	logtest.Must(t, c.Scrub(0, unpaced))
	gap, _ := c.Gap(0)
	whole, err := c.Salvage(gap, outline)
	logtest.Must(t, errors.Join(err, c.Scrub(0, unpaced)))
	if _, open := c.Gap(0); !whole || open {
		t.Errorf("it is salvaged: %t, and still a gap: %t", whole, open)
	}
}
