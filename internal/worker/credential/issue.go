package credential

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

// Unchanged, as an owner, leaves files to the user that makes them.
const Unchanged = -1

// Check reports what is wrong with a new worker's name or roles.
func (m Member) Check() error {
	if !regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{0,62}$`).MatchString(m.Name) {
		return fmt.Errorf("the name %q is not up to 63 lower-case letters, digits, dots and hyphens", m.Name)
	}
	if len(m.Roles) == 0 || slices.ContainsFunc(m.Roles, func(r Role) bool { return r != Check && r != Serve }) {
		return fmt.Errorf("a worker may %s, %s or both, and not %q", Check, Serve, m.Roles)
	}
	return nil
}

// Issue lists a new worker in the core's folder, which it makes if need be, and writes its
// credential to out. It replaces no file. The folder, and what it adds there, go to owner.
//
// The caller may be root, and the core's user can change the folder, so no link leads out of it.
func Issue(dir string, m Member, out string, owner int) error {
	if err := m.Check(); err != nil {
		return err
	}
	outside, err := os.OpenRoot(filepath.Dir(out))
	if err != nil {
		return fmt.Errorf("writing %s: %w", out, err)
	}
	defer outside.Close()
	folder, err := openFolder(filepath.Clean(dir), owner)
	if err != nil {
		return err
	}
	defer folder.Close()
	core, err := ensureCore(folder, owner)
	if err != nil {
		return err
	}
	certificate, key, err := newPair(m)
	if err != nil {
		return err
	}
	listed := m.Name + Suffix
	if err := create(folder, listed, certificate, owner); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("there is a worker named %s; to dismiss it, delete %s", m.Name, filepath.Join(dir, listed))
	} else if err != nil {
		return err
	}
	if err := create(outside, filepath.Base(out), slices.Concat(certificate, encodeCertificate(core), key), Unchanged); err != nil {
		return errors.Join(err, folder.Remove(listed))
	}
	return nil
}

func openFolder(dir string, owner int) (*os.Root, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	opened, errOpened := folder.Stat(".")
	named, errNamed := os.Lstat(dir)
	if err = errors.Join(errOpened, errNamed); err == nil && !os.SameFile(opened, named) {
		err = fmt.Errorf("%s is a symbolic link; set workers.credentials to the folder itself", dir)
	}
	if err == nil {
		err = folder.Lchown(".", owner, Unchanged)
	}
	if err != nil {
		return nil, errors.Join(err, folder.Close())
	}
	return folder, nil
}

// ensureCore returns the core's certificate.
func ensureCore(folder *os.Root, owner int) ([]byte, error) {
	certificate, key, err := newPair(Member{Name: "core"})
	if err != nil {
		return nil, err
	}
	if err := create(folder, coreFile, append(certificate, key...), owner); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	pair, errRead := folder.ReadFile(coreFile)
	core, err := parsePair(pair)
	if err = cmp.Or(errRead, err); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(folder.Name(), coreFile), err)
	}
	return core.Certificate[0], nil
}

// create writes a private file that must not exist. Nobody sees a part of it.
func create(in *os.Root, name string, data []byte, owner int) error {
	path, temporary := filepath.Join(in.Name(), name), ".new-"+rand.Text()
	f, err := in.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("writing %s: %w", path, err)
	}
	defer func() { _ = in.Remove(temporary) }() // It does no harm if it stays.
	_, err = f.Write(data)
	if err = errors.Join(err, f.Chown(owner, Unchanged), f.Sync(), f.Close()); err != nil {
		return err
	}
	if err = in.Link(temporary, name); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	return err
}
