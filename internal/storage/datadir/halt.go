package datadir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/request"
)

// haltFile exists while the operator is halted, and has the reason. Changing it takes no lock.
const haltFile = "halt"

// Halt durably notes in dir that its operator is halted. The reason must pass [request.CheckReason].
func Halt(dir, reason string) error {
	return disk.Disk(nil).Replace(filepath.Join(dir, haltFile), dir, 0o644, []byte(reason+"\n")) // The operator can read one that root wrote.
}

// Resume durably ends a halt.
func Resume(dir string) error {
	if err := os.Remove(filepath.Join(dir, haltFile)); err != nil {
		return err
	}
	return disk.Disk(nil).SyncDir(dir)
}

// Halted returns the reason for a halt, or "" if there is none. A damaged file still halts.
func Halted(dir string) (reason string, _ error) {
	path := filepath.Join(dir, haltFile)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) { // This needs no file descriptor.
		return "", nil
	} else if err != nil {
		return "", err
	}
	text, err := userfile.Read(path)
	if reason = strings.TrimSuffix(string(text), "\n"); err != nil || request.CheckReason(reason) != nil {
		return "its reason cannot be read", nil //nolint:nilerr // The halt holds.
	}
	return reason, nil
}
