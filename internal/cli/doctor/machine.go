package doctor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/storage/datadir"
)

const (
	gib = 1 << 30
	// Below minFree, one full batch may not fit. Below lowShare of the disk, it
	// is time to make room.
	minFree  = 1 * gib
	lowShare = 0.1
	// slowSync delays every receipt and every vote noticeably.
	slowSync = 250 * time.Millisecond
	// minFiles covers the default numbers of checks and of waiting clients.
	minFiles = 65536
)

func (e *exam) machine(context.Context) {
	if err := datadir.Check(e.config.Data, e.Policy, e.Number); err != nil {
		e.note(Fail, "data", err, "")
	} else {
		e.ok("data", "%s", e.config.Data)
		e.space()
		e.sync()
	}
	e.openFiles("operator", "lantern.service")
}

func (e *exam) openFiles(who, unit string) {
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err == nil && files.Max < minFiles {
		e.note(Warn, "open files", fmt.Sprintf("this shell allows %d", files.Max),
			fmt.Sprintf("give the %s at least %d, as LimitNOFILE in %s does", who, minFiles, unit))
	}
}

func (e *exam) space() {
	const fix = "grow the disk (df -i shows if it lacks inodes), or delete observations/*.notes.*, but nothing in wal/; see \"Full disk\" in docs/operators/runbooks.md"
	free, size, err := datadir.Space(e.config.Data)
	room := fmt.Sprintf("%.1f of %.1f GiB free", float64(free)/gib, float64(size)/gib)
	switch {
	case err != nil:
		e.note(Fail, "disk", err, "")
	case free < minFree:
		e.note(Fail, "disk", room, fix)
	case float64(free) < lowShare*float64(size):
		e.note(Warn, "disk", room, fix)
	default:
		e.ok("disk", "%s", room)
	}
}

// sync makes one small write durable, as the operator does before every vote.
func (e *exam) sync() {
	f, err := os.CreateTemp(e.config.Data, "doctor-")
	var took time.Duration
	if err == nil {
		start := time.Now()
		_, err = f.Write(make([]byte, 4096))
		err = errors.Join(err, f.Sync())
		took = time.Since(start).Round(10 * time.Microsecond)
		err = errors.Join(err, f.Close(), os.Remove(f.Name()))
	}
	switch {
	case err != nil:
		e.note(Fail, "disk", err, "the directory must belong to the operator's user, on a writable disk with room")
	case took > slowSync:
		e.note(Warn, "disk", fmt.Sprintf("a synced write took %v", took), "use a local SSD that nothing else keeps busy")
	default:
		e.ok("disk", "a synced write took %v", took)
	}
}
