package owner

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/machine"
	"golang.org/x/sys/unix"
)

func TestALinkedKeyIsNoEasierToRead(t *testing.T) {
	for folderMode, want := range map[os.FileMode]os.FileMode{0o700: 0o600, 0o710: 0o640} {
		f, closed := &folder{dir: t.TempDir()}, t.TempDir()
		key := filepath.Join(closed, "key")
		put(newKeyText(), key)
		must(0, os.Chmod(key, 0o644))
		must(0, os.Chmod(closed, folderMode))
		must(0, os.Symlink(must(filepath.Rel(f.dir, key)), f.path(keyFile)))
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

func TestAKeysACLIsKept(t *testing.T) {
	// The owner has rw, user 1234 r, the group and others nothing, and the mask is r.
	acl := must(hex.DecodeString("02000000" + "01000600ffffffff" + "02000400d2040000" + "04000000ffffffff" + "10000400ffffffff" + "20000000ffffffff"))
	f := &folder{dir: t.TempDir()}
	put(newKeyText(), f.path(keyFile))
	if err := unix.Setxattr(f.path(keyFile), aclAttribute, acl, 0); err != nil {
		machine.Lacks(t, "a file system with ACLs: %v", err)
	}
	if must(0, f.writeSecret(serverFile, []byte(newKeyText()))); !bytes.Equal(aclOf(f.path(serverFile)), acl) {
		t.Errorf("server.pem has the ACL %x", aclOf(f.path(serverFile)))
	}
	linked := &folder{dir: t.TempDir()}
	must(0, os.Chmod(f.dir, 0o710))
	must(0, os.Symlink(f.path(keyFile), linked.path(keyFile)))
	isShutAway := func() bool { return linked.shutAway(keyFile, groupOf(must(os.Stat(f.dir)))) }
	if !isShutAway() {
		t.Error("the key's ACL counts, though its folder keeps that user out")
	}
	must(0, unix.Removexattr(f.path(keyFile), aclAttribute))
	acl[6] |= 1 // Only root can enter a folder of its own without x.
	must(0, unix.Setxattr(f.dir, "system.posix_acl_default", acl, 0))
	must(0, unix.Setxattr(f.dir, aclAttribute, acl, 0))
	if must(0, os.Chmod(f.dir, 0o710)); !isShutAway() {
		t.Error("a folder's mask is taken for its group's rights")
	}
	if must(0, f.writeSecret(serverFile, []byte(newKeyText()))); aclOf(f.path(serverFile)) != nil {
		t.Error("the folder's default lets in a user who cannot read key.pem")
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

func TestAGroupKeepsServerPEMBesideALinkedKey(t *testing.T) {
	f, key := &folder{dir: t.TempDir()}, filepath.Join(t.TempDir(), "key")
	put(newKeyText(), key)
	must(0, errors.Join(os.Chmod(key, 0o640), os.Chmod(filepath.Dir(key), 0o700), os.Symlink(key, f.path(keyFile))))
	must(0, f.writeSecret(serverFile, must(os.ReadFile(key))))
	must(0, os.Chmod(f.path(serverFile), 0o640)) // The owner lets the server in.
	must(0, f.writeSecret(serverFile, must(os.ReadFile(key))))
	if mode := must(os.Stat(f.path(serverFile))).Mode(); mode != 0o640 {
		t.Errorf("server.pem has mode %v", mode)
	}
}
