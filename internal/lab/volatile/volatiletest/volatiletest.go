// Package volatiletest strikes a store at each of its writes and syncs in turn.
package volatiletest

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/volatile"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// A Trial is some work on a store, with a memory of what the store has promised.
type Trial struct {
	// Work opens the store in dir, and changes it until the first error. It may
	// be called again, as after a restart, and then does the same work.
	Work func(dir string, d disk.Disk) error
	// Check fails the test unless dir has all that Work was promised.
	Check func(dir string)
}

// Strike runs new trials, in which the disk fails from its first call on, then
// from its second, and so on. Either the power goes at that moment, or there is
// no room, and the power goes once a second try at the work has succeeded.
func Strike(t *testing.T, newTrial func(*testing.T) Trial) {
	for _, keepMetadata := range []bool{false, true} {
		for _, full := range []bool{false, true} {
			outage := volatile.Outage{KeepMetadata: keepMetadata}
			for call, struck := 0, true; struck && !t.Failed(); call++ {
				struck = false
				t.Run(fmt.Sprintf("metadata=%v,full=%v,call=%d", keepMetadata, full, call), func(t *testing.T) {
					struck = strike(t, newTrial(t), call, full, outage)
				})
			}
		}
	}
}

func strike(t *testing.T, trial Trial, call int, full bool, outage volatile.Outage) bool {
	dir := t.TempDir()
	var calls atomic.Int64 // A store may write from several goroutines.
	var struck, mended atomic.Bool
	var tree *volatile.Tree
	tree, err := volatile.New(dir, func(volatile.Op, string) error {
		if calls.Add(1) <= int64(call) || mended.Load() {
			return nil
		}
		if struck.Store(true); !full {
			tree.Cut()
		}
		return syscall.ENOSPC
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := trial.Work(dir, tree.Open); (err != nil) != struck.Load() {
		t.Fatalf("struck is %v, and the work ended with: %v", struck.Load(), err)
	}
	if mended.Store(true); full {
		if err := trial.Work(dir, tree.Open); err != nil {
			t.Fatalf("with room again: %v", err)
		}
	}
	if _, err := tree.Cut().Restore(outage); err != nil {
		t.Fatal(err)
	}
	trial.Check(dir)
	if err := trial.Work(dir, nil); err != nil {
		t.Fatalf("after the power cut: %v", err)
	}
	trial.Check(dir)
	return struck.Load()
}
