//go:build drill

package owner_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/cli/owner"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/process"
)

// TestStolenKeySteps runs the manual's lines on a site whose server still has its old key.
func TestStolenKeySteps(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{})
	u := user{t, lab, t.TempDir()}
	u.request(true, "--new-key", "--webroot", u.webRoot("site.test", 0), "site.test")
	u.check(u.command("renew", "--force", "site.test").Run())
	u.check(os.CopyFS(filepath.Join(u.dir, "loot"), os.DirFS(filepath.Join(u.dir, "site.test"))))

	shell := exec.CommandContext(t.Context(), "sh", "-ec", owner.StolenKeySteps("site.test", lab.PolicyPath))
	shell.Dir, shell.Stdout, shell.Stderr = u.dir, t.Output(), t.Output()
	shell.Env = []string{"PATH=" + filepath.Dir(lab.Lantern) + ":" + os.Getenv("PATH"), "TMPDIR=" + t.TempDir()}
	u.check(shell.Run())

	for _, file := range []string{"loot/server.pem", "loot/cert.pem"} {
		out, _ := u.command("verify", file).CombinedOutput()
		u.want(string(out), "lists its key as compromised")
	}
	if out, err := u.command("revoke", "--key", "loot/account.key", "site.test/cert.pem").CombinedOutput(); err == nil {
		t.Errorf("the thief revokes the new certificate: %s", out)
	}
	u.check(u.command("verify", "--name", "site.test", "site.test/server.pem").Run())
}

func TestAStolenSiteHasTheKeyOfADroppedRequestRevoked(t *testing.T) {
	revokesDroppedKey(t, func(user) {})
}

// Earlier releases left only next.key.
func TestAStolenSiteHasAKeyWithNoRecordOfItsRequestRevoked(t *testing.T) {
	revokesDroppedKey(t, func(u user) { u.check(os.Remove(filepath.Join(u.dir, "site.test/pending.json"))) })
}

func revokesDroppedKey(t *testing.T, afterInterruption func(user)) {
	lab := labtest.Start(t, labtest.Options{})
	u := user{t, lab, t.TempDir()}
	root := u.webRoot("site.test", 0)
	u.request(true, "--webroot", root, "site.test")
	time.Sleep(time.Until(lab.Policy.Close(lab.Policy.OpenBatch(time.Now()))))
	interrupted, err := process.Start(u.command("request", "--new-key", "--webroot", root, "site.test"), nil)
	u.check(err)
	for ; interrupted.Running(); time.Sleep(time.Millisecond) {
		if pending, _ := os.ReadFile(filepath.Join(u.dir, "site.test/pending.json")); bytes.Contains(pending, []byte("receipt")) {
			interrupted.Kill()
		}
	}
	afterInterruption(u)
	u.check(os.CopyFS(filepath.Join(u.dir, "loot"), os.DirFS(filepath.Join(u.dir, "site.test"))))
	u.request(true, "--webroot", root, "site.test")
	u.check(u.command("revoke", "--compromised", "site.test").Run())
	out, _ := u.command("rebuild", "--key", "loot/next.key").CombinedOutput()
	u.want(string(out), "lists its key as compromised")
}
