package slicehost_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// heal starts an operator, and again whenever its Run asks for that.
func (o *owner) heal(number int) {
	o.Helper()
	o.start(number)
	o.await("it has recovered", func() bool {
		if o.node(number).ended.Load() {
			if err := o.halt(number); !errors.Is(err, slicehost.ErrReopen) {
				o.Fatalf("its Run gave %v", err)
			}
			o.start(number)
		}
		return !o.node(number).View().Recovering
	})
}

func TestAnyOneFolderHealsWhenItIsLostOrOld(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o, backup := &owner{cluster: newCluster(t, 4*period)}, t.TempDir()
		first := o.requests(1)[0]
		_, err := o.certify(1, o.up(), first)
		o.stop(7)
		logtest.Must(t, errors.Join(err, os.CopyFS(backup, os.DirFS(o.dirs[7]))))
		o.start(7)
		c := o.obtain(1, 300)
		o.passSnapshot()
		o.awaitClose() // A start now repeats the end of a batch whose middle the backup lacks.
		o.rely(7)
		for _, old := range []bool{true, false} {
			for _, folder := range []string{"log", "recent", "requests", "wal"} {
				what, path := fmt.Sprintf("%s (old: %t) has healed", folder, old), filepath.Join(o.dirs[7], folder)
				o.stop(7)
				if logtest.Must(t, os.RemoveAll(path)); old {
					logtest.Must(t, os.CopyFS(path, os.DirFS(filepath.Join(backup, folder))))
				}
				t.Log("next:", what)
				o.heal(7)
				o.rely(7)
				o.await(what, func() bool {
					status, err := o.node(7).status(first.ID(o.policy))
					return err == nil && status.Certificate != nil
				})
			}
		}
		o.awaitClose()
		logtest.Must(t, o.verifyCompact(7, c))
	})
}

func TestFetchingTheIndexAgainForgetsNoPromise(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		promises := func() (count int) {
			log, err := wal.Open(wal.Dir(filepath.Join(o.dirs[7], "wal")), func(wal.Entry, func() ([]byte, error)) error { count++; return nil })
			logtest.Must(t, errors.Join(err, log.Close()))
			return count
		}
		o.passSnapshot()
		o.stop(7)
		before := promises()
		logtest.Must(t, os.RemoveAll(filepath.Join(o.dirs[7], "recent")))
		o.start(7)
		o.await("the index has caught up", func() bool {
			if v := o.node(7).View(); !v.Recovering || v.Serves {
				t.Fatal("it takes part with an index that is behind")
			}
			return o.node(7).ended.Load()
		})
		if err := o.halt(7); !errors.Is(err, slicehost.ErrReopen) || promises() != before {
			t.Errorf("its write-ahead log has gone from %d entries to %d: %v", before, promises(), err)
		}
	})
}

// The start repeats the end of batch 0, whose middle the old log lacks.
func TestAnOldLogTakesTheSlicesThatAStartRepeats(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		o := &owner{cluster: newCluster(t, 4*period)}
		c := o.obtain(1, 1)
		o.stop(7)
		log, backup := filepath.Join(o.dirs[7], "log"), t.TempDir()
		logtest.Must(t, os.CopyFS(backup, os.DirFS(log)))
		o.start(7)
		o.passSnapshot()
		for range 3 {
			o.awaitClose()
		}
		o.stop(7)
		logtest.Must(t, errors.Join(os.RemoveAll(log), os.CopyFS(log, os.DirFS(backup))))
		o.slowCopy.Store(true)
		o.heal(7)
		o.rely(7)
		o.slowCopy.Store(false)
		o.awaitClose()
		logtest.Must(t, o.verifyCompact(7, c))
	})
}

// A backup that is slow to copy its files can miss both the old snapshot and the new one.
func TestAWriteAheadLogWithoutItsSnapshotIsDamaged(t *testing.T) {
	inCluster(t, func(t *testing.T, o *owner) {
		o.passSnapshot()
		o.stop(7)
		whole, cut := filepath.Join(o.dirs[7], "wal"), t.TempDir()
		var newest []wal.Entry
		log, err := wal.Open(wal.Dir(whole), func(e wal.Entry, load func() ([]byte, error)) (err error) {
			e.Data, err = load()
			if newest = append(newest, e); message.Kind(e.Tag) == message.SliceSnapshot {
				newest = nil
			}
			return err
		})
		logtest.Must(t, errors.Join(err, log.Close(), slicedriver.Check(whole, o.policy)))
		log, err = wal.Open(wal.Dir(cut), wal.Skip)
		logtest.Must(t, errors.Join(err, log.Commit(newest), log.Close()))

		_, _, err = slicedriver.Open(slicer.Config{Policy: o.policy, Self: 7}, wal.Dir(cut), time.Now())
		if checked := slicedriver.Check(cut, o.policy); !errors.Is(err, wal.ErrDamaged) || !errors.Is(checked, wal.ErrDamaged) {
			t.Errorf("a start says %v, and a check %v", err, checked)
		}
	})
}

func TestAStoppedSlicerDoesNotWaitForAnotherStoresDisk(t *testing.T) {
	inCluster(t, func(_ *testing.T, o *owner) {
		o.obtain(1, 1)
		mended := make(chan struct{})
		defer close(mended)
		o.failingDesks[1].Store(&mended)
		o.obtain(2, 1)
		o.mute.Store(1)
		o.obtain(2, 1)
		o.await("its Run has ended", o.node(1).ended.Load)
		_ = o.halt(1) // It could not sign.
		o.heal(1)
	})
}
