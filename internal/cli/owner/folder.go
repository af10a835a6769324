package owner

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// The files in a site's directory.
const (
	accountFile  = "account.key"
	keyFile      = "key.pem"
	nextKeyFile  = "next.key" // becomes keyFile when it has its certificate
	settingsFile = "renewal.toml"
	pendingFile  = "pending.json"
	wishFile     = "renewal-due"  // a renewal that was asked for by hand has yet to succeed
	cleanupFile  = "cleanup-due"  // a request that has its certificate, and may still have DNS records
	reloadFile   = "reload-due"   // the server has yet to hear of a change
	reloadedFile = "reloaded"     // the commands that have run since the last change
	ordinaryFile = "ordinary.pem" // another CA's certificate, which was in one of derivedFiles

	keptDir = "certs" // every unexpired certificate, with its key
	keysDir = "keys"  // every key that the directory has had

	// These are derived from keptDir.
	certificateFile = "cert.pem"
	standaloneFile  = "standalone.pem"
	previousFile    = "previous.pem"
	serverFile      = "server.pem"
)

var errBusy = errors.New("another lantern request, install or renew is using it")

// leftover matches the temporary files of writes that were cut off.
var leftover = regexp.MustCompile(`^\.([\w.-]+\.(pem|key|toml|json|revoked|leaving|dropped|retired|displaced|old)|reloaded|renewal-due|cleanup-due)\d+$`)

// A folder is a site's directory, from which other runs are kept out. Two at
// once could each make a key, or drop the other's request.
type folder struct {
	dir   string
	lock  *os.File
	theft *theftNote // as loadTheft last found it
	notes *printer   // is told of the owner's files that move; may be nil
}

func openFolder(dir string) (*folder, error) {
	lock, err := datadir.Lock(dir)
	if errors.Is(err, datadir.ErrLocked) {
		return nil, errBusy
	} else if err != nil {
		return nil, err
	}
	f := &folder{dir: dir, lock: lock}
	for _, sub := range []string{"", keptDir, keysDir} {
		files, _ := os.ReadDir(f.path(sub)) // whoever needs it reports the error
		for _, file := range files {
			if leftover.MatchString(file.Name()) {
				_ = os.RemoveAll(f.path(filepath.Join(sub, file.Name()))) // it is only untidy
			}
		}
	}
	return f, nil
}

func (f *folder) Close() error { return f.lock.Close() }

func (f *folder) path(file string) string {
	if filepath.IsAbs(file) {
		return file
	}
	return filepath.Join(f.dir, file)
}

func (f *folder) has(file string) bool {
	_, err := os.Lstat(f.path(file))
	return !errors.Is(err, fs.ErrNotExist)
}

func (f *folder) holds(file string, data []byte) bool {
	old, err := os.ReadFile(f.path(file))
	return err == nil && bytes.Equal(old, data)
}

// list returns the files in a folder of the directory, if there is one, whose names have a suffix.
func (f *folder) list(sub, suffix string) (files []string, _ error) {
	entries, err := os.ReadDir(f.path(sub))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), suffix) {
			files = append(files, filepath.Join(sub, entry.Name()))
		}
	}
	return files, err
}

// same reports whether two paths lead to one file.
func (f *folder) same(file, other string) bool {
	a, _ := os.Stat(f.path(file))
	b, _ := os.Stat(f.path(other))
	return os.SameFile(a, b)
}

func (f *folder) remove(file string) error {
	if err := f.spare(file); err != nil {
		return err
	}
	if err := os.Remove(f.path(file)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// load parses a file, and returns nil if there is none.
func load[T any](f *folder, file string, parse func([]byte) (*T, error)) (*T, error) {
	if !f.has(file) {
		return nil, nil
	}
	return userfile.Load(f.path(file), parse)
}

// write replaces a file in one step, so a web server never loads half of it.
// The new file is on disk, but a power cut before sync may bring the old back.
func (f *folder) write(file string, data []byte) error {
	if err := f.spare(file); err != nil {
		return err
	}
	path := f.path(file)
	return renameio.WriteFile(path, data, 0o644, renameio.WithTempDir(filepath.Dir(path)))
}

// sync makes the renames in the directory, or in one below it, last.
func (f *folder) sync(sub string) error { return disk.Disk(nil).SyncDir(f.path(sub)) }

// checkTrusted refuses a directory in which another user could name the
// programs that a renewal runs.
func (f *folder) checkTrusted() error {
	for _, file := range []string{"", settingsFile, pendingFile} {
		info, err := os.Stat(f.path(file))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		if user := int(info.Sys().(*syscall.Stat_t).Uid); user != 0 && user != os.Geteuid() {
			return fmt.Errorf("%s belongs to user %d, who could choose the programs that a renewal runs: renew as that user", f.path(file), user)
		}
		if info.Mode()&0o002 != 0 {
			return fmt.Errorf("anyone may write to %s, and so choose the programs that a renewal runs: use chmod o-w", f.path(file))
		}
	}
	return nil
}
