//go:build drill

package owner_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

// A revoked certificate leaves certs/, and its entry stays in the log.
func TestTheManualsWatchKnowsASitesOwnEntries(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: oftenClosing})
	u := user{t, lab, t.TempDir()}
	root := u.webRoot("site.test", 0)
	u.request(true, "--new-key", "--webroot", root, "site.test")
	u.check(exec.CommandContext(t.Context(), "cp", filepath.Join(u.dir, "site.test/key.pem"), filepath.Join(u.dir, "stolen.key")).Run())
	u.check(u.command("renew", "--force", "site.test").Run())
	u.check(u.command("revoke", "--key", "site.test/account.key", "site.test/previous.pem").Run())
	u.check(u.command("renew", "site.test").Run())

	manual, err := os.ReadFile("../../../docs/owners/site-owner.md")
	u.check(err)
	line := regexp.MustCompile(`(?m)^lantern watch .* --site .*`).FindString(string(manual))
	line = strings.NewReplacer("/etc/lantern/sites/", "", "example.com", "site.test", "policy.toml", lab.PolicyPath).Replace(line)
	watch := func() (string, error) {
		shell := exec.CommandContext(t.Context(), "sh", "-c", line)
		shell.Dir, shell.Env = u.dir, []string{"PATH=" + filepath.Dir(lab.Lantern) + ":" + os.Getenv("PATH")}
		out, err := shell.CombinedOutput()
		return string(out), err
	}
	out, err := watch()
	if u.want(out, "revoked in batch"); err != nil {
		t.Errorf("%s: %v\n%s", line, err, out)
	}

	u.request(true, "--key", "stolen.key", "--out", "thief", "--webroot", root, "site.test")
	out, _ = watch()
	u.want(out, "1 entries have a key that you did not list")
}

func TestAWatchThatFollowsKnowsASitesNewKey(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: oftenClosing})
	u := user{t, lab, t.TempDir()}
	u.request(true, "--new-key", "--webroot", u.webRoot("site.test", 0), "site.test")
	watch := u.command("watch", "--follow", "--site", "site.test", "site.test")
	out, err := watch.StdoutPipe()
	u.check(err)
	u.check(watch.Start())
	defer func() { _, _ = watch.Process.Kill(), watch.Wait() }()
	lines := bufio.NewScanner(out)
	for _, renew := range []bool{false, true} {
		if renew {
			u.check(u.command("renew", "--force", "site.test").Run())
		}
		if !lines.Scan() || !strings.HasPrefix(lines.Text(), "known key") {
			t.Fatalf("got %q", lines.Text())
		}
	}
}

func TestAWatchKnowsADroppedRequestsEntryAndNoThiefs(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: oftenClosing})
	u := user{t, lab, t.TempDir()}
	root, blocker := u.webRoot("site.test", 0), filepath.Join(u.dir, "site.test", "certs")
	u.check(os.Mkdir(filepath.Dir(blocker), 0o755))
	u.check(os.Symlink("nowhere", blocker)) // so that the certificate is issued, and cannot be kept
	u.request(false, "--webroot", root, "site.test")
	u.check(os.Remove(blocker))
	u.check(os.Rename(filepath.Join(u.dir, "site.test/key.pem"), filepath.Join(u.dir, "stolen.key")))
	u.request(true, "--new", "--webroot", root, "site.test")
	out, err := u.command("watch", "--site", "site.test", "site.test").CombinedOutput()
	if err != nil || len(regexp.MustCompile(`(?m)^known key`).FindAll(out, -1)) != 2 {
		t.Errorf("%v\n%s", err, out)
	}
	u.request(true, "--key", "stolen.key", "--out", "thief", "--webroot", root, "site.test")
	out, _ = u.command("watch", "--site", "site.test", "site.test").CombinedOutput()
	u.want(string(out), "1 entries have a key that you did not list")
}
