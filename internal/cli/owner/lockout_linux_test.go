package owner

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/machine"
	"golang.org/x/sys/unix"
)

func TestAUserOutsideTheServersGroupDoesNotLockItOut(t *testing.T) {
	if os.Geteuid() != 0 {
		machine.Lacks(t, "root, to give files away")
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
	must(0, os.Remove(f.path(serverFile)))
	if err := f.writeTogether(map[string][]byte{keyFile: []byte(newKeyText())}); err == nil || !f.holds(keyFile, []byte(key)) {
		t.Errorf("a change of key locks the group out of key.pem: %v", err)
	}
}

func TestAGoServerIsNotLockedOutInSilence(t *testing.T) {
	if os.Geteuid() != 0 {
		machine.Lacks(t, "root, to give files away")
	}
	const user, servers = 54321, 54322
	simulateDays(t, "of the newest certificate", func(w *world) {
		w.twoCertificates()
		s := &site{session: must(newSession(w.Context(), w.Options)), folder: &folder{dir: must(os.MkdirTemp("/tmp", "site"))}}
		defer os.RemoveAll(s.dir)
		must(0, os.CopyFS(s.dir, os.DirFS(w.Dir)))
		all := must(s.certificates(w.Context()))
		must(0, filepath.WalkDir(s.dir, func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, user, -1) }))
		for _, file := range append(all[0].forms(), serverFile) {
			must(0, os.Chmod(s.path(file), 0o600))
		}
		for _, file := range append(all[1].forms(), keyFile) {
			must(0, errors.Join(os.Chown(s.path(file), user, servers), os.Chmod(s.path(file), 0o640)))
		}
		runtime.LockOSThread() // for good, so that the thread ends with the test
		must(0, unix.Setfsuid(user))
		defer func() { _ = unix.Setfsuid(0) }()
		if err := s.publish(w.Context(), all); err == nil || !strings.Contains(err.Error(), "54322") {
			w.Errorf("got %v", err)
		}
		time.Sleep(time.Until(all[1].NotAfter) - all[1].lag()/2)
		_ = s.publish(w.Context(), all) // which moves server.pem on
		if alarm := s.alarm(w.Context()); !strings.Contains(alarm, "group") {
			w.Errorf("on the last day of what the server can read, the alarm is %q", alarm)
		}
		must(0, unix.Setfsgid(servers)) // as the error advises
		must(0, s.publish(w.Context(), all))
		for _, file := range all[0].forms() {
			if info := must(os.Stat(s.path(file))); info.Mode() != 0o640 || groupOf(info) != servers {
				w.Errorf("%s has mode %v and group %d", file, info.Mode(), groupOf(info))
			}
		}
	})
}

func TestASetgidDirectoryGivesItsGroupEveryFile(t *testing.T) {
	if os.Geteuid() != 0 {
		machine.Lacks(t, "root, to give files away")
	}
	const user, servers = 54321, 54322
	f, key := &folder{dir: must(os.MkdirTemp("/tmp", "site"))}, newKeyText()
	t.Cleanup(func() { _ = os.RemoveAll(f.dir) })
	put(key, f.path(keyFile))
	must(0, f.makeDir(keptDir))
	for _, file := range []string{"", keptDir, keyFile} {
		must(0, os.Chown(f.path(file), user, servers))
	}
	must(0, errors.Join(os.Chmod(f.dir, fs.ModeSetgid|0o750), os.Chmod(f.path(keyFile), 0o640)))
	runtime.LockOSThread() // for good, so that the thread ends with the test
	must(0, unix.Setfsuid(user))
	defer func() { _ = unix.Setfsuid(0) }()
	if err := errors.Join(f.writeSecret(keptDir+"/new.pem", []byte(key)), f.writeTogether(map[string][]byte{keyFile: []byte(newKeyText())})); err != nil {
		t.Error(err)
	}
	for _, file := range []string{keptDir + "/new.pem", keyFile} {
		if !f.givenTo(servers, file) {
			t.Errorf("the group cannot read %s", file)
		}
	}
}
