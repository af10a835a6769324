//go:build drill

package owner_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/cli/owner"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
)

// TestStolenKeySteps runs the manual's lines on a site whose server still has its old key.
func TestStolenKeySteps(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: oftenClosing})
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
	t.Parallel()
	revokesDroppedKey(t, func(user) {})
}

// Earlier releases left only next.key.
func TestAStolenSiteHasAKeyWithNoRecordOfItsRequestRevoked(t *testing.T) {
	t.Parallel()
	revokesDroppedKey(t, func(u user) { u.check(os.Remove(filepath.Join(u.dir, "site.test/pending.json"))) })
}

func revokesDroppedKey(t *testing.T, afterInterruption func(user)) {
	lab := labtest.Start(t, labtest.Options{Scenario: oftenClosing})
	u := user{t, lab, t.TempDir()}
	root, interrupt := u.stallingRoot("site.test")
	u.request(true, "--webroot", root, "site.test")
	interrupt(u.command("request", "--new-key", "--webroot", root, "site.test"), os.Kill)
	// A copy sees the request through, and the site never hears of its certificate.
	u.check(os.CopyFS(filepath.Join(u.dir, "copy"), os.DirFS(filepath.Join(u.dir, "site.test"))))
	u.want(u.request(true, "--new-key", "--webroot", root, "--out", "copy", "site.test"), "Resuming")
	afterInterruption(u)
	u.check(os.CopyFS(filepath.Join(u.dir, "loot"), os.DirFS(filepath.Join(u.dir, "site.test"))))
	u.request(true, "--webroot", root, "site.test")
	u.check(u.command("revoke", "--compromised", "site.test").Run())
	out, _ := u.command("rebuild", "--key", "loot/next.key").CombinedOutput()
	u.want(string(out), "lists its key as compromised")
}

// TestStolenKeyStepsForSitesThatShareIt runs the manual's first line for both sites, replaces the key, and runs the rest.
func TestStolenKeyStepsForSitesThatShareIt(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Scenario: oftenClosing})
	for name, together := range map[string]bool{"together": true, "apart": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, sites := user{t, lab, t.TempDir()}, []string{"a." + name + ".test", "b." + name + ".test"}
			replaceKey := func() {
				key, err := userfile.EncodePrivateKey(issuertest.NewKey())
				u.check(errors.Join(err, os.WriteFile(filepath.Join(u.dir, "shared.key"), key, 0o600)))
			}
			shell := func(lines string) *exec.Cmd {
				cmd := exec.CommandContext(t.Context(), "sh", "-ec", lines)
				cmd.Dir, cmd.Stderr = u.dir, t.Output()
				cmd.Env = []string{"PATH=" + filepath.Dir(lab.Lantern) + ":" + os.Getenv("PATH"), "TMPDIR=" + t.TempDir()}
				return cmd
			}
			replaceKey()
			var steps []*exec.Cmd
			for _, site := range sites {
				u.request(true, "--key", "shared.key", "--webroot", u.webRoot(site, 0), site)
				u.check(os.CopyFS(filepath.Join(u.dir, "loot", site), os.DirFS(filepath.Join(u.dir, site))))
				first, rest, _ := strings.Cut(strings.ReplaceAll(owner.StolenKeySteps(site, lab.PolicyPath), " --new-key", ""), "\n")
				state, err := shell(first + `; echo "cd $PWD; stolen=$stolen"`).Output()
				u.check(err)
				steps = append(steps, shell(string(state)+rest))
			}
			replaceKey()

			if together {
				u.check(steps[0].Start())
				u.check(errors.Join(steps[1].Run(), steps[0].Wait()))
			} else {
				u.check(steps[0].Run())
				u.check(u.command("renew", sites[1]).Run()) // which puts the new key in its directory
				u.check(steps[1].Run())
			}
			for _, site := range sites {
				out, _ := u.command("verify", filepath.Join("loot", site, "server.pem")).CombinedOutput()
				u.want(string(out), "lists its key as compromised")
				if out, err := u.command("verify", "--name", site, filepath.Join(site, "server.pem")).CombinedOutput(); err != nil {
					t.Errorf("%s is down: %s", site, out)
				}
			}
		})
	}
}
