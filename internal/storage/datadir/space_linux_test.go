package datadir_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/lab/machine"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
)

func TestADiskThatRunsOutOfInodesIsFull(t *testing.T) {
	dir := t.TempDir()
	runtime.LockOSThread() // The thread and its mounts end with the test.
	err := unix.Unshare(unix.CLONE_NEWNS)
	if err == nil {
		err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
	}
	if err == nil {
		err = unix.Mount("tmpfs", dir, "tmpfs", 0, "size=100m,nr_inodes=100")
	}
	if err != nil {
		machine.Lacks(t, "a mount namespace: %v", err)
	}
	defer func() { _ = unix.Unmount(dir, 0) }()
	files := 1 // the directory
	for _, c := range []struct{ files, percentFree int }{{50, 100}, {95, 5}, {100, 0}} {
		for ; files < c.files; files++ {
			if err := os.WriteFile(filepath.Join(dir, strconv.Itoa(files)), nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if free, size, err := datadir.Space(dir); err != nil || free*100/size != uint64(c.percentFree) {
			t.Errorf("with %d of 100 inodes used, %d of %d bytes are free: %v", files, free, size, err)
		}
	}
}
