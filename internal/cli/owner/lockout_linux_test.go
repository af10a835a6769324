package owner

import (
	"errors"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAUserOutsideTheServersGroupDoesNotLockItOut(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	const user, servers = 54321, 54322
	f, key := &folder{dir: must(os.MkdirTemp("/tmp", "site"))}, newKeyText()
	t.Cleanup(func() { _ = os.RemoveAll(f.dir) })
	must(0, errors.Join(f.makeDir(keptDir), os.Chown(f.dir, user, -1), os.Chown(f.path(keptDir), user, -1)))
	for _, file := range []string{keyFile, serverFile} {
		put(key, f.path(file))
		must(0, errors.Join(os.Chown(f.path(file), user, servers), os.Chmod(f.path(file), 0o640)))
	}
	runtime.LockOSThread() // for good, so that the thread ends with the test
	must(0, unix.Setfsuid(user))
	defer func() { _ = unix.Setfsuid(0) }()
	if err := f.writeSecret(serverFile, []byte(key)); err == nil || !strings.Contains(err.Error(), "54322") {
		t.Errorf("got %v", err)
	}
	if info := must(os.Stat(f.path(serverFile))); info.Mode() != 0o640 || groupOf(info) != servers {
		t.Errorf("server.pem has mode %v and group %d", info.Mode(), groupOf(info))
	}
	if err := f.writeSecret(keptDir+"/new.pem", []byte(key)); err != nil {
		t.Errorf("a new certificate is lost: %v", err)
	}
}
