package owner

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

const aclAttribute = "system.posix_acl_access"

// An access says who may use a file. With an ACL, the group's bits of the mode are
// only the most that its entries give, and say nothing of the group.
type access struct {
	fs.FileInfo
	acl []byte // or nil
}

func (f *folder) accessOf(file string) (*access, error) {
	info, err := os.Stat(f.path(file))
	if err != nil {
		return nil, err
	}
	return &access{info, aclOf(f.path(file))}, nil
}

func aclOf(path string) []byte {
	if _, err := unix.Getxattr(path, aclAttribute, nil); err != nil {
		return nil
	}
	const largest = 64 << 10
	acl := make([]byte, largest)
	size, err := unix.Getxattr(path, aclAttribute, acl)
	if err != nil {
		return nil
	}
	return acl[:size]
}

// copyACL also takes away one that a new file has from its folder.
func (a *access) copyACL(to *os.File) error {
	switch {
	case a.acl != nil:
		return unix.Fsetxattr(int(to.Fd()), aclAttribute, a.acl, 0)
	case aclOf(to.Name()) != nil:
		return unix.Fremovexattr(int(to.Fd()), aclAttribute)
	}
	return nil
}

// writeSecret is write for a file with the certificate's key. Whoever may read
// key.pem may read it too: that is how an owner lets a server in. If there is no key.pem, or it
// leads into a closed folder, the owner does that with server.pem.
func (f *folder) writeSecret(file string, data []byte) error {
	if err := f.spare(file); err != nil {
		return err
	}
	source := keyFile
	model, err := f.accessOf(keyFile)
	if err != nil || f.shutAway(keyFile, groupOf(model)) && f.isGivenAway(serverFile) {
		source = serverFile
		model, err = f.accessOf(serverFile)
		if err == nil && model.Mode()&0o004 != 0 { // a public file says nothing of who may have a key
			if old, _ := os.ReadFile(f.path(serverFile)); !endOfKey.Match(old) {
				model = nil
			}
		}
	}
	if err != nil || file == accountFile {
		model = nil
	}
	if model != nil && f.shutAway(source, groupOf(model)) {
		return f.writeLike(file, data, model, 0)
	}
	return f.writeLike(file, data, model, 0o040)
}

// shutAway reports whether a file leads into a folder that a group may not enter,
// and that the directory is not in. The group cannot read it, whatever its mode says. With an
// ACL on either, the modes do not say who can, so only a folder that is open to all will do.
func (f *folder) shutAway(file string, group uint32) bool {
	target, err := realPath(f.path(file))
	home, homeErr := realPath(f.dir)
	if err != nil || homeErr != nil {
		return false
	}
	for dir := filepath.Dir(target); dir != "/" && !strings.HasPrefix(home+"/", dir+"/"); dir = filepath.Dir(dir) {
		info, err := os.Stat(dir)
		if err == nil && (!letsIn(info, group) || info.Mode()&0o001 == 0 && (aclOf(dir) != nil || aclOf(target) != nil)) {
			return true
		}
	}
	return false
}

// letsIn reports whether being in a group is enough to enter a folder.
func letsIn(dir fs.FileInfo, group uint32) bool {
	if groupOf(dir) == group {
		return dir.Mode()&0o010 != 0
	}
	return dir.Mode()&0o001 != 0
}

func groupOf(file fs.FileInfo) uint32 { return file.Sys().(*syscall.Stat_t).Gid }

// realPath returns an absolute path with no links in it.
func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}

// givenTo reports whether the owner has let a group read a file.
func (f *folder) givenTo(group uint32, file string) bool {
	info, err := os.Stat(f.path(file))
	return err == nil && groupOf(info) == group && info.Mode()&0o044 == 0o040
}

// isGivenAway is givenTo for whatever group a file has.
func (f *folder) isGivenAway(file string) bool {
	info, err := os.Stat(f.path(file))
	return err == nil && f.givenTo(groupOf(info), file)
}

func errLockOut(group uint32, path string) error {
	return fmt.Errorf("this would lock group %d out of %s: add this user to that group", group, path)
}

// shareNewest has key.pem's group read the newest kept certificate, if it reads an older one, as a Go
// server does. A user outside that group has kept it private, sooner than lose it.
func (s *site) shareNewest(all []*kept) error {
	key, err := os.Stat(s.path(keyFile))
	if err != nil {
		return nil //nolint:nilerr // there is no group to let in
	}
	k, group := all[0], groupOf(key)
	given := func(k *kept) bool {
		return s.givenTo(group, k.file(k.suffix())) || s.givenTo(group, k.file(k.suffix()+asideSuffix))
	}
	if k.revoked || len(k.key) == 0 || given(k) || !s.givenTo(group, keyFile) || s.shutAway(keyFile, group) || !slices.ContainsFunc(all, given) {
		return nil
	}
	if err = s.storeForms(k); err == nil && !given(k) {
		return errLockOut(group, s.path(k.file(k.suffix())))
	}
	return err
}

// lastShared returns the newest file in keptDir that key.pem's group can read, if it is locked out of a newer one.
func (f *folder) lastShared() string {
	key, err := os.Stat(f.path(keyFile))
	if err != nil || !f.givenTo(groupOf(key), keyFile) || f.shutAway(keyFile, groupOf(key)) {
		return ""
	}
	files, _ := fs.Glob(os.DirFS(f.dir), keptDir+"/*[0-9]"+compactSuffix) // The pattern is sound, and names begin with the date.
	for i, file := range slices.Backward(files) {
		if f.givenTo(groupOf(key), file) {
			if i == len(files)-1 {
				break
			}
			return file
		}
	}
	return ""
}

// birthplace returns the folder to make a file in. A setgid directory is the one place where a
// user outside its group can give a file that group, and the folders in it may not be setgid.
func (f *folder) birthplace(path string, model *access) string {
	home, err := os.Stat(f.dir)
	if model != nil && err == nil && home.Mode()&fs.ModeSetgid != 0 && groupOf(home) == groupOf(model) && sameMount(f.dir, filepath.Dir(path)) {
		return f.dir
	}
	return filepath.Dir(path)
}

// sameMount reports whether a file can be renamed from one folder to another. The kernel
// checks that before it looks for the file.
func sameMount(from, to string) bool {
	const none = ".no-such-file"
	return !errors.Is(syscall.Rename(filepath.Join(from, none), filepath.Join(to, none)), syscall.EXDEV)
}

// writeLike writes a file with the owner, group and ACL of model, and those of its
// permissions that are in mask. With no model, the file is ours alone.
func (f *folder) writeLike(file string, data []byte, model *access, mask fs.FileMode) error {
	path := f.path(file)
	out, err := renameio.NewPendingFile(path, renameio.WithTempDir(f.birthplace(path, model)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = out.Cleanup() }()
	if model != nil {
		owner := model.Sys().(*syscall.Stat_t)
		if out.Chown(int(owner.Uid), int(owner.Gid)) != nil && model.Mode()&mask&0o004 == 0 {
			if model.Mode()&mask&0o040 == 0 || out.Chown(-1, int(owner.Gid)) != nil {
				if replaced := filepath.Base(file); mask&0o040 != 0 && f.givenTo(owner.Gid, replaced) { // it may be staged in switchDir
					return errLockOut(owner.Gid, f.path(replaced))
				}
				mask = 0 // without the right to give the file away, it stays ours alone
			}
		}
		if mask != 0 && model.copyACL(out.File) != nil {
			mask = 0
		}
		_ = out.Chmod(model.Mode()&mask | 0o600)
	}
	if _, err := out.Write(data); err != nil {
		return err
	}
	return out.CloseAtomicallyReplace()
}
