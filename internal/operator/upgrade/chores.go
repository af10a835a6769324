package upgrade

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// flag durably calls for a chore, which [Upgrade.finishChores] does now or after a crash.
func (u *Upgrade) flag(name string) error { return u.Disk.Replace(u.path(name), u.path(""), 0o600) }

func (u *Upgrade) finishChores() error {
	return errors.Join(
		u.finish(earlierFolder+comingSuffix, u.moveEarlier),
		u.finish(earlierFolder+goingSuffix, func() error { return os.RemoveAll(u.path(earlierFolder)) }),
		u.finish(heldFolder+goingSuffix, func() error { return os.RemoveAll(u.path(heldFolder)) }),
	)
}

func (u *Upgrade) finish(flag string, chore func() error) error {
	if due, err := exists(u.path(flag)); !due {
		return err
	}
	if err := errors.Join(chore(), u.Disk.SyncDir(u.path(""))); err != nil {
		return err
	}
	return errors.Join(os.Remove(u.path(flag)), u.Disk.SyncDir(u.path("")))
}

// moveEarlier goes file by file, since the write-ahead log's folder may be a mount point.
func (u *Upgrade) moveEarlier() error {
	to := u.path(earlierFolder)
	names, err := wal.Dir(u.path("")).List()
	err = errors.Join(err, u.Disk.MakeDir(to, 0o700))
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, ".wal") {
			err = os.Rename(u.path(name), filepath.Join(to, name))
		}
	}
	return errors.Join(err, u.Disk.SyncDir(to))
}

func exists(path string) (bool, error) {
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
