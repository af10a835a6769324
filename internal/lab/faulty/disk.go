package faulty

import (
	"slices"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/volatile"
)

// diskFault makes the disk slow, or leaves no room for a file to grow.
func (f *faults) diskFault(op volatile.Op, path string) error {
	s := f.settings()
	if op == volatile.Sync {
		time.Sleep(s.SyncDelay)
	} else if s.allFull() || slices.Contains(s.FullFolders, volatile.Folder(path)) {
		return syscall.ENOSPC
	}
	return nil
}

func (s Settings) allFull() bool { return slices.Contains(s.FullFolders, "") }

// limitFiles makes every write to any file fail, or lifts that. It reaches the
// files that are not opened through the operator's disk, and overwrites too.
func limitFiles(full bool) error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if limit.Cur = limit.Max; full {
		limit.Cur = 0
	}
	return syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit)
}

// cutPower dies, and leaves it to the supervisor to take back what was not synced.
func (f *faults) cutPower() error {
	f.confess()
	synced := f.disk.Cut()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.notify(Notice{Synced: synced})
	return syscall.Kill(syscall.Getpid(), syscall.SIGKILL)
}
