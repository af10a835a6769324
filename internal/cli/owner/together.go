package owner

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A key and its certificate are two files, and one rename changes only one. So
// for a moment they are links, through one link that a rename turns from their
// old contents to their new. Before and after, they are plain files.
const (
	switchDir  = ".switch"
	switchOld  = switchDir + "/old"
	switchNew  = switchDir + "/new"
	switchLink = switchDir + "/now"
	switchTemp = switchDir + "/link"
	switchExit = "../../" // from switchOld to the site's directory
)

// pairedFiles are those that change together with the key.
var pairedFiles = []string{keyFile, certificateFile, standaloneFile}

// writeTogether gives pairedFiles new contents at one moment, and removes those that have none.
func (f *folder) writeTogether(contents map[string][]byte) error {
	for _, step := range f.switchSteps(contents) {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// switchSteps returns the steps of writeTogether, after any of which a run may be cut off.
func (f *folder) switchSteps(contents map[string][]byte) []func() error {
	point := func(link, target string) func() error { return func() error { return f.point(link, target) } }
	sync := func(dir string) func() error { return func() error { return f.sync(dir) } }
	steps := []func() error{func() error { return f.stage(contents) }}
	for _, file := range pairedFiles {
		steps = append(steps, point(file, filepath.Join(switchLink, file)))
	}
	return append(steps, sync(""), point(switchLink, filepath.Base(switchNew)), sync(switchDir), f.endSwitch)
}

// point replaces a file by a link, in one step.
func (f *folder) point(link, target string) error {
	_ = os.Remove(f.path(switchTemp)) // If one is left, the next line says so.
	if err := os.Symlink(target, f.path(switchTemp)); err != nil {
		return err
	}
	return os.Rename(f.path(switchTemp), f.path(link))
}

// stage writes the old contents and the new, each in its folder, and points switchLink at the old.
func (f *folder) stage(contents map[string][]byte) error {
	for _, dir := range []string{switchDir, switchOld, switchNew} {
		if err := errors.Join(f.addDir(dir), os.Chmod(f.path(dir), 0o755)); err != nil { // servers read through it
			return err
		}
	}
	for _, file := range pairedFiles {
		model, err := f.accessOf(file)
		if err == nil {
			err = errors.Join(f.spare(file), f.stageOld(file, model))
		} else if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		if err != nil {
			return err
		}
		switch staged, data := filepath.Join(switchNew, file), contents[file]; {
		case data == nil:
		case file == keyFile:
			err = f.writeSecret(staged, data)
		case model != nil:
			err = f.writeLike(staged, data, model, 0o066)
		default:
			err = f.write(staged, data)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(f.point(switchLink, filepath.Base(switchOld)), f.sync(switchOld), f.sync(switchNew), f.sync(switchDir), f.sync(""))
}

// stageOld puts a file in switchOld. A link stays a link, since it may be the folder
// that it leads to that keeps others from reading a key.
func (f *folder) stageOld(file string, model *access) error {
	staged := filepath.Join(switchOld, file)
	if target, err := os.Readlink(f.path(file)); err == nil {
		if !filepath.IsAbs(target) {
			target = switchExit + target
		}
		return f.point(staged, target)
	}
	if os.Link(f.path(file), f.path(staged)) == nil { // Some file systems refuse, and so does Linux for another user's file.
		return nil
	}
	old, err := os.ReadFile(f.path(file))
	if err != nil {
		return err
	}
	return f.writeLike(staged, old, model, 0o066)
}

// endSwitch makes the links plain files again, with the contents that they have.
func (f *folder) endSwitch() error {
	if !f.has(switchDir) {
		return nil
	}
	for _, file := range pairedFiles {
		staged := filepath.Join(switchLink, file)
		if target, _ := os.Readlink(f.path(file)); target != staged {
			continue
		}
		target, err := os.Readlink(f.path(staged))
		if err == nil { // the owner's own link
			err = f.point(file, strings.TrimPrefix(target, switchExit))
		} else if err = os.Rename(f.path(staged), f.path(file)); errors.Is(err, fs.ErrNotExist) {
			err = os.Remove(f.path(file))
		}
		if err != nil {
			return err
		}
	}
	if err := f.sync(""); err != nil {
		return err
	}
	return os.RemoveAll(f.path(switchDir))
}
