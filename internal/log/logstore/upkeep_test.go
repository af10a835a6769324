package logstore_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

func unpaced(int) error { return nil }

// full is a disk with no room for another file.
func full(path string, flag int, perm fs.FileMode) (disk.File, error) {
	if flag&os.O_CREATE != 0 {
		return nil, syscall.ENOSPC
	}
	return disk.Disk(nil).Open(path, flag, perm)
}

func TestPruningNeedsNoSpaceAndIsNoDamageToASnapshot(t *testing.T) {
	l := logtest.New(t, slices.Repeat([]int{600}, logtest.WindowLength+4)...)
	linked := filepath.Join(t.TempDir(), "copy")
	logtest.Must(t, os.Link(l.BatchFile(3), linked))
	snapshot, err := logstore.OpenSnapshot(l.Dir, l.Policy(), logtest.Logger(t))
	logtest.Must(t, err)
	reading, err := snapshot.OpenBatch(2)
	logtest.Must(t, err)
	defer reading.Close()
	whole, err := os.Stat(l.BatchFile(0))
	logtest.Must(t, err)

	pruning := logtest.Open(t, l.Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength, Disk: full})
	logtest.Must(t, pruning.Prune())
	if left, err := os.Stat(l.BatchFile(0)); err != nil || left.Size() > whole.Size()/2 {
		t.Fatalf("no space was freed: %v", err)
	}

	if kept, err := os.Stat(linked); err != nil || kept.Size() < whole.Size()/2 {
		t.Errorf("a linked copy was cut: %v", err)
	}

	_, err = snapshot.Outline(0)
	logtest.Must(t, err)
	_, opening := snapshot.OpenBatch(1)
	if _, midway := reading.Append(nil, 1); !errors.Is(opening, logstore.ErrPruned) || !errors.Is(midway, logstore.ErrPruned) {
		t.Errorf("the snapshot says %v, and %v", opening, midway)
	}
}

func TestAFullDiskIsPrunedPastAMissingFile(t *testing.T) {
	l := logtest.New(t, slices.Repeat([]int{600}, logtest.WindowLength+4)...)
	pruning := logtest.Open(t, l.Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength, Disk: full})
	_, err := pruning.Outline(0) // which it then has in memory
	logtest.Must(t, errors.Join(err, os.Remove(l.BatchFile(0))))
	logtest.Must(t, pruning.Prune())
	if _, err := pruning.OpenBatch(1); !errors.Is(err, logstore.ErrPruned) {
		t.Errorf("the next batch is not pruned: %v", err)
	}
}

func TestTheScrubMendsARecord(t *testing.T) {
	l := logtest.New(t, 1)
	l.Amend(policytest.Rotate(3))
	logtest.FlipBit(t, filepath.Join(l.Dir, "amendments", "001"), 100)
	for n := range l.Count() {
		logtest.Must(t, l.Scrub(n, unpaced))
	}
	if got := logstore.ReadPolicy(l.Dir, l.Policy().Founding()).Revision(); got != 1 {
		t.Errorf("%d records can be read", got)
	}
}

func TestAnyFolderMayBeClearedAway(t *testing.T) {
	l := logtest.New(t, 3)
	c := logtest.NewCopy(t, l.Policy(), logstore.Config{})
	logtest.Must(t, os.RemoveAll(filepath.Join(c.Dir, "windows")))
	logtest.Must(t, c.Publish(l.Latest()))
	gap, _ := c.Gap(0)
	outline, err := l.Outline(0)
	logtest.Must(t, err)
	batch, err := l.OpenBatch(0)
	logtest.Must(t, err)
	defer batch.Close()
	data, err := batch.Append(nil, 0)
	logtest.Must(t, err)
	copying, err := c.BeginCopy(gap, outline)
	logtest.Must(t, err)
	defer copying.Close()
	logtest.Must(t, copying.Add(0, data))
	logtest.Must(t, os.RemoveAll(filepath.Join(c.Dir, "batches")))
	logtest.Must(t, copying.Commit())
}

func TestARecordWithOtherSignaturesIsNotDamaged(t *testing.T) {
	l := logtest.New(t, 1)
	other, a := l.Fork(), policytest.Amendment(l.Policy(), policytest.Rotate(3))
	l.Enact(a, 0b00111110)
	other.Enact(a, 0b11111000)
	sound, err := other.Record(1)
	path := filepath.Join(l.Dir, "amendments", "001")
	logtest.Must(t, errors.Join(err, os.WriteFile(path, sound, 0o644)))
	for n := range l.Count() {
		logtest.Must(t, l.Scrub(n, unpaced))
	}
	if now, _ := os.ReadFile(path); !bytes.Equal(now, sound) {
		t.Error("it was written again")
	}
}
