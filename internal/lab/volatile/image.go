package volatile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// An Image is what is synced of a tree. It can travel as JSON, since the process
// that wrote the tree must be dead before [Image.Restore].
type Image struct {
	Root    string
	Folders map[string]listing // by relative path; one that was never synced is empty
	Files   map[inode]*content // one that is absent was never synced
}

// An inode identifies a file, whatever its name. That of every folder is 0.
type inode uint64

func inodeOf(info fs.FileInfo) inode {
	if info.IsDir() {
		return 0
	}
	return inode(info.Sys().(*syscall.Stat_t).Ino)
}

type listing map[string]inode

// content is a file's first Size bytes, without the overwrites since.
type content struct {
	Pin         string
	Size        int64
	Overwritten []overwrite // oldest first
	writes      int
}

type overwrite struct {
	Offset int64
	Old    []byte
	number int
}

func (m *Image) pinDir() string { return m.Root + ".pins" }

func (m *Image) relative(path string) string {
	return filepath.Join(".", strings.TrimPrefix(filepath.Clean(path), m.Root))
}

// Folder returns the first part of a relative path.
func Folder(path string) string {
	folder, _, _ := strings.Cut(path, string(filepath.Separator))
	return folder
}

// An Outage says what a power cut spares.
type Outage struct {
	// KeepMetadata keeps all names and lengths, so that lost bytes read as zeros.
	KeepMetadata bool
	// SelfSynced lists the relative paths of files that a library syncs with
	// system calls of its own. Their bytes are left as they are.
	SelfSynced []string
}

// A Loss is what a power cut took, by [Folder].
type Loss map[string]Taken

// Taken counts unsynced bytes, and unsynced creations, renames and removals.
type Taken struct {
	Bytes int64
	Names int
}

func (l Loss) add(path string, bytes int64, names int) {
	if t := l[Folder(path)]; bytes > 0 || names > 0 {
		l[Folder(path)] = Taken{t.Bytes + bytes, t.Names + names}
	}
}

func (l Loss) String() string {
	var parts []string
	for _, folder := range slices.Sorted(maps.Keys(l)) {
		parts = append(parts, fmt.Sprintf("%s: %d bytes and %d names", folder, l[folder].Bytes, l[folder].Names))
	}
	return cmp.Or(strings.Join(parts, "; "), "nothing")
}

// Restore takes back all that was not synced, except that in each file half of
// what was appended stays, and so does half of the oldest overwrite.
func (m *Image) Restore(o Outage) (Loss, error) {
	loss := Loss{}
	// A folder is read after its own turn, so the walk sees the restored names.
	err := filepath.WalkDir(m.Root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || entry.IsDir() && o.KeepMetadata || slices.Contains(o.SelfSynced, m.relative(path)):
			return err
		case entry.IsDir():
			return m.restoreNames(path, loss)
		}
		lost, err := m.restoreBytes(path, o.KeepMetadata)
		loss.add(m.relative(path), lost, 0)
		return err
	})
	return loss, errors.Join(err, os.RemoveAll(m.pinDir()))
}

func (m *Image) restoreNames(dir string, loss Loss) error {
	missing := maps.Clone(m.Folders[m.relative(dir)])
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if id, ok := missing[entry.Name()]; ok && id == inodeOf(info) {
			delete(missing, entry.Name())
			continue
		}
		path := filepath.Join(dir, entry.Name())
		loss.add(m.relative(path), 0, 1)
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	for name, id := range missing {
		path := filepath.Join(dir, name)
		loss.add(m.relative(path), 0, 1)
		if id == 0 {
			err = errors.Join(err, os.Mkdir(path, 0o700))
		} else {
			err = errors.Join(err, os.Link(m.Files[id].Pin, path))
		}
	}
	return err
}

func (m *Image) restoreBytes(path string, keepLength bool) (lost int64, err error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	c := cmp.Or(m.Files[inodeOf(info)], new(content))
	kept := min(info.Size(), (c.Size+info.Size())/2)
	if lost = info.Size() - kept; lost == 0 && len(c.Overwritten) == 0 {
		return 0, nil
	}
	for i, w := range slices.Backward(c.Overwritten) {
		if half := len(w.Old) / 2; i == 0 {
			w.Offset, w.Old = w.Offset+int64(half), w.Old[half:]
		}
		if _, err := f.WriteAt(w.Old, w.Offset); err != nil {
			return 0, err
		}
		lost += int64(len(w.Old))
	}
	if err := f.Truncate(kept); err != nil || !keepLength {
		return lost, err
	}
	return lost, f.Truncate(info.Size())
}
