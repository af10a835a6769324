package upgrade

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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

// moveEarlier goes file by file, since the write-ahead log's folder may be a mount point. After a
// power cut a file may have both names, and a rename would then do nothing.
func (u *Upgrade) moveEarlier() error {
	to := u.path(earlierFolder)
	names, err := wal.Dir(u.path("")).List()
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".wal") })
	if err := errors.Join(err, u.Disk.MakeDir(to, 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Link(u.path(name), filepath.Join(to, name)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	if err := u.Disk.SyncDir(to); err != nil {
		return err
	}
	for _, name := range names {
		err = errors.Join(err, os.Remove(u.path(name)))
	}
	return err
}

func exists(path string) (bool, error) {
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
