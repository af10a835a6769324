package owner

import (
	"os"
	"path/filepath"
	"testing"
)

func TestALinkedKeyIsNoEasierToRead(t *testing.T) {
	for folderMode, want := range map[os.FileMode]os.FileMode{0o700: 0o600, 0o710: 0o640} {
		f, closed := &folder{dir: t.TempDir()}, t.TempDir()
		key := filepath.Join(closed, "key")
		put(newKeyText(), key)
		must(0, os.Chmod(key, 0o644))
		must(0, os.Chmod(closed, folderMode))
		must(0, os.Symlink(key, f.path(keyFile)))
		must(0, f.stage(map[string][]byte{keyFile: []byte(newKeyText())}))
		if old := filepath.Join(switchOld, keyFile); !f.same(old, key) || must(os.Lstat(f.path(old))).Mode().IsRegular() {
			t.Error("the old key can be read outside its folder")
		}
		must(0, f.writeSecret(serverFile, must(os.ReadFile(key))))
		if mode := must(os.Stat(f.path(serverFile))).Mode(); mode != want {
			t.Errorf("from a folder of mode %v, server.pem has mode %v", folderMode, mode)
		}
	}
}

func TestAFolderLetsInOnlyItsOwnGroup(t *testing.T) {
	for mode, want := range map[os.FileMode][2]bool{0o710: {false, true}, 0o701: {true, false}} {
		closed := t.TempDir()
		f, key := &folder{dir: t.TempDir()}, filepath.Join(closed, "key")
		put(newKeyText(), key)
		must(0, os.Chmod(closed, mode))
		must(0, os.Symlink(key, f.path(keyFile)))
		own := groupOf(must(os.Stat(closed)))
		if got := [2]bool{f.shutAway(keyFile, own), f.shutAway(keyFile, own+1)}; got != want {
			t.Errorf("mode %v shuts out its own group, and another: %v", mode, got)
		}
	}
}
