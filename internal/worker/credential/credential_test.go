package credential

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func issue(t *testing.T, dir, name string, roles ...Role) (path string, _ *Credential) {
	path = filepath.Join(t.TempDir(), "credential.pem")
	check(t, Issue(dir, Member{name, roles}, path, Unchanged))
	c, err := Load(path)
	check(t, err)
	return path, c
}

func admits(r *Roster, c *Credential) bool {
	_, listed := r.Identify(&tls.ConnectionState{PeerCertificates: []*x509.Certificate{c.own.Leaf}})
	return listed
}

func TestANameAdmitsNobody(t *testing.T) {
	dir := t.TempDir()
	_, first := issue(t, dir, "w1", Check)
	_, strangers := issue(t, t.TempDir(), "w1", Check)
	check(t, os.Remove(filepath.Join(dir, "w1"+Suffix)))
	_, second := issue(t, dir, "w1", Serve)
	r, err := ReadRoster(dir)
	check(t, err)
	if admits(r, first) || admits(r, strangers) || !admits(r, second) {
		t.Errorf("it admits the dismissed: %t, another core's: %t, its own: %t", admits(r, first), admits(r, strangers), admits(r, second))
	}
	if _, listed := r.Identify(new(tls.ConnectionState)); listed {
		t.Error("it admits one with no certificate")
	}
	if m := r.Members()[0]; m.May(Check) || !m.May(Serve) || !slices.Equal(first.core, second.core) {
		t.Errorf("the new worker is %+v, or the core's key has changed", m)
	}
}

func TestIssueRefusesAndLeavesNothing(t *testing.T) {
	dir := t.TempDir()
	taken, own := issue(t, dir, "w1", Check)
	fresh := filepath.Join(t.TempDir(), "fresh")
	for want, c := range map[string]struct {
		Member
		out string
	}{
		`"../w2" is not`:          {Member{"../w2", []Role{Check}}, fresh},
		`"" is not`:               {Member{"", []Role{Check}}, fresh},
		`and not []`:              {Member{"w2", nil}, fresh},
		`and not ["sign"]`:        {Member{"w2", []Role{"sign"}}, fresh},
		"there is a worker named": {Member{"w1", []Role{Serve}}, fresh},
		"file already exists":     {Member{"w2", []Role{Check}}, taken},
		"no such file":            {Member{"w2", []Role{Check}}, filepath.Join(fresh, "below")},
	} {
		if err := Issue(dir, c.Member, c.out, Unchanged); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	r, err := ReadRoster(dir)
	kept, errKept := Load(taken)
	check(t, errors.Join(err, errKept))
	if _, err := os.Stat(fresh); err == nil || len(r.Members()) != 1 || !admits(r, own) || !admits(r, kept) {
		t.Errorf("the roster is %v, or a file was written", r.Members())
	}
}

func TestKeysArePrivate(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "workers")
	out, _ := issue(t, dir, "w1", Check)
	for _, path := range []string{out, filepath.Join(dir, coreFile)} {
		if info, err := os.Stat(path); err != nil || info.Mode()&0o077 != 0 {
			t.Errorf("%s: %v, %v", path, info, err)
		}
	}
	// Only the worker has its key, and only the core has its own.
	for path, want := range map[string]int{out: 1, filepath.Join(dir, "w1"+Suffix): 0} {
		if text, err := os.ReadFile(path); err != nil || strings.Count(string(text), "BEGIN PRIVATE KEY") != want {
			t.Errorf("%s has other than %d keys: %v", path, want, err)
		}
	}
}

func TestADamagedFileDismissesOnlyItsWorker(t *testing.T) {
	dir := t.TempDir()
	_, damaged := issue(t, dir, "a", Check)
	_, whole := issue(t, dir, "b", Check)
	check(t, os.Truncate(filepath.Join(dir, "a"+Suffix), 100))
	r, err := ReadRoster(dir)
	if err == nil || !strings.Contains(err.Error(), "a.crt") || admits(r, damaged) || !admits(r, whole) {
		t.Errorf("the roster is %v, with %v", r.Members(), err)
	}
}

func TestTheCoresFilesAreNoCredential(t *testing.T) {
	dir := t.TempDir()
	issue(t, dir, "w1", Check)
	for _, name := range []string{coreFile, "w1" + Suffix} {
		if _, err := Load(filepath.Join(dir, name)); err == nil || !strings.Contains(err.Error(), "not a file from") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestACoreThatIsOutOfFilesKeepsItsWorkersAndStillDismisses(t *testing.T) {
	dir := t.TempDir()
	_, kept := issue(t, dir, "kept", Check)
	_, deleted := issue(t, dir, "deleted", Check)
	_, emptied := issue(t, dir, "emptied", Check)
	r, err := ReadRoster(dir)
	check(t, errors.Join(err, os.Remove(filepath.Join(dir, "deleted"+Suffix)), os.Truncate(filepath.Join(dir, "emptied"+Suffix), 0)))

	var files syscall.Rlimit
	check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files))
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: files.Max}))
	r, err = r.Reread(dir)
	check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &files))
	if !errors.Is(err, syscall.EMFILE) || r.Core == nil || !admits(r, kept) || admits(r, deleted) || admits(r, emptied) {
		t.Errorf("the roster is %v, with %v", r.Members(), err)
	}
}

func TestIssueFollowsNoLinkOfTheCores(t *testing.T) {
	owner := os.Getuid()
	if owner == 0 {
		owner = 65534
	}
	ownerOf := func(path string) int {
		info, err := os.Stat(path)
		check(t, err)
		return int(info.Sys().(*syscall.Stat_t).Uid)
	}
	elsewhere := t.TempDir()
	issue(t, elsewhere, "theirs", Check)
	secret := filepath.Join(elsewhere, coreFile)
	linked, linking, plain := filepath.Join(t.TempDir(), "workers"), t.TempDir(), filepath.Join(t.TempDir(), "workers")
	check(t, errors.Join(os.Symlink(elsewhere, linked), os.Symlink(secret, filepath.Join(linking, coreFile))))
	for dir, want := range map[string]bool{linked: false, linked + "/": false, linking: false, plain: true} {
		if err := Issue(dir, Member{"w1", []Role{Check}}, filepath.Join(t.TempDir(), "out"), owner); (err == nil) != want {
			t.Errorf("%s: %v", dir, err)
		}
	}
	if ownerOf(elsewhere) != os.Getuid() || ownerOf(secret) != os.Getuid() {
		t.Error("it gave away what a link led to")
	}
	for _, name := range []string{".", coreFile, "w1" + Suffix} {
		if ownerOf(filepath.Join(plain, name)) != owner {
			t.Errorf("the core does not own %s", name)
		}
	}
}
