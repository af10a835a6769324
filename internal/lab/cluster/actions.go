package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/faulty"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// Defaults of an event's delay, and of its share of the CPU.
const (
	slowShare      = 0.5
	slowSync       = 200 * time.Millisecond
	slowValidation = 20 * time.Second
)

// needsHooks reports whether e can strike only `lantern-lab operator`.
func needsHooks(e scenario.Event) bool {
	switch e.Action {
	case scenario.PowerCut, scenario.FullDisk, scenario.FullFolder, scenario.SlowDisk, scenario.SlowValidation, scenario.ClockOffset:
		return true
	default:
		return e.Triggered()
	}
}

// strike does to one operator what e says, and returns how to undo that.
func (n *Node) strike(e scenario.Event) (undo func() error, err error) {
	switch e.Action {
	case scenario.Kill:
		n.Kill()
		return n.Start, nil
	case scenario.Stop:
		return n.Start, n.Stop()
	case scenario.Restart:
		return n.Start, n.stop()
	case scenario.PowerCut:
		return n.Start, n.cutPower(e.KeepMetadata)
	case scenario.SaveDisk:
		return func() error { return nil }, n.saveDisk()
	case scenario.OldDisk:
		return n.Start, n.replaceDisk(func() error { return errors.Join(copyTree(n.savedDisk(), n.Data), n.givePolicy()) })
	case scenario.EmptyDisk:
		return n.Start, n.replaceDisk(n.initData)
	case scenario.FullDisk, scenario.FullFolder:
		return infallible(n.fillDisk(e.Folder)), nil
	case scenario.Pause:
		return infallible(n.pause()), nil
	case scenario.SlowCPU:
		return infallible(n.slowCPU(cmp.Or(e.CPU, slowShare))), nil
	case scenario.SlowDisk:
		return n.add(&n.settings.SyncDelay, cmp.Or(e.Delay.Duration, slowSync)), nil
	case scenario.SlowValidation:
		return n.add(&n.settings.ValidationDelay, cmp.Or(e.Delay.Duration, slowValidation)), nil
	case scenario.ClockOffset:
		return n.add(&n.settings.ClockOffset, e.Offset.Duration), nil
	case scenario.BrokenResolver:
		set := n.cluster.options.BreakResolver
		return func() error { return set(n.Number, false) }, set(n.Number, true)
	case scenario.Partition, scenario.Degrade:
		return infallible(n.cluster.network.impair(n.Number, e)), nil
	}
	return nil, fmt.Errorf("unknown action %q", e.Action)
}

func infallible(f func()) func() error {
	return func() error {
		f()
		return nil
	}
}

// add adds to one of the node's settings, so that events may overlap.
func (n *Node) add(setting *time.Duration, d time.Duration) (undo func() error) {
	n.adjust(func(*faulty.Settings) { *setting += d })
	return infallible(func() { n.adjust(func(*faulty.Settings) { *setting -= d }) })
}

func (n *Node) pause() (resume func()) {
	if l := n.current(); l != nil {
		return l.Pause()
	}
	return func() {}
}

func (n *Node) slowCPU(share float64) (undo func()) {
	ctx, cancel := context.WithCancel(n.cluster.alive)
	n.cluster.background.Go(func() {
		for ctx.Err() == nil {
			if n.cluster.options.Consortium.Cores == 1 {
				n.current().Ration(share)
			} else {
				n.current().Stutter(share)
			}
		}
	})
	return cancel
}

func (n *Node) fillDisk(folder string) (undo func()) {
	n.adjust(func(s *faulty.Settings) { s.FullFolders = append(s.FullFolders, folder) })
	return func() {
		n.adjust(func(s *faulty.Settings) {
			i := slices.Index(s.FullFolders, folder) // Another event may be filling it too.
			s.FullFolders = slices.Delete(s.FullFolders, i, i+1)
		})
	}
}

// SetFree makes an operator that has hooks find so many bytes free on its disk.
func (n *Node) SetFree(bytes uint64) { n.adjust(func(s *faulty.Settings) { s.Free = bytes }) }

// SetSyncDelay makes each of the operator's syncs take so much longer.
func (n *Node) SetSyncDelay(d time.Duration) { n.adjust(func(s *faulty.Settings) { s.SyncDelay = d }) }

func (n *Node) savedDisk() string { return n.Data + ".saved" }

// saveDisk takes a snapshot of the data directory, as a backup of the volume would.
func (n *Node) saveDisk() error {
	n.cutting.Lock()
	defer n.cutting.Unlock()
	defer n.pause()()
	if err := os.RemoveAll(n.savedDisk()); err != nil {
		return err
	}
	return copyTree(n.Data, n.savedDisk())
}

func (n *Node) replaceDisk(fill func() error) error {
	n.cutting.Lock()
	defer n.cutting.Unlock()
	n.Kill()
	if err := os.RemoveAll(n.Data); err != nil {
		return err
	}
	return fill()
}

// copyTree skips files that vanish: a system call that was under way when the
// process was paused may still finish.
func copyTree(from, to string) error {
	if _, err := os.Stat(from); err != nil {
		return fmt.Errorf("no disk to copy (old-disk needs an earlier save-disk): %w", err)
	}
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(to, path[len(from):])
		if err != nil || entry.IsDir() {
			return cmp.Or(err, os.Mkdir(target, 0o700))
		}
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return cmp.Or(err, os.WriteFile(target, data, 0o600))
	})
}
