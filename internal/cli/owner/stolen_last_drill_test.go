//go:build drill

package owner_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
)

// TestStolenKeyStepsRevokeAKeyThatTheSiteNeverTookIn runs all of the section's commands in one shell.
// Another client has had a certificate for the name, and its key is added to the loop, as the manual says.
func TestStolenKeyStepsRevokeAKeyThatTheSiteNeverTookIn(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: oftenClosing})
	u := user{t, lab, t.TempDir()}
	root := u.webRoot("site.test", 0)
	u.request(true, "--new-key", "--webroot", root, "site.test")
	u.saveKey("privkey1.pem", issuertest.NewKey())
	u.request(true, "--out", "client", "--key", "privkey1.pem", "--webroot", root, "site.test")

	manual, err := os.ReadFile("../../../docs/owners/site-owner.md")
	u.check(err)
	_, section, _ := strings.Cut(string(manual), "### If a key is stolen")
	section, _, _ = strings.Cut(section, "\n## ")
	var steps string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		steps += block[1]
	}
	steps = strings.NewReplacer("; do", " ../privkey1.pem; do", "/etc/lantern/sites/", "", "example.com", "site.test", "/etc/lantern/policy.toml", lab.PolicyPath).Replace(steps)
	shell := exec.CommandContext(t.Context(), "sh", "-c", steps)
	shell.Dir, shell.Stderr = u.dir, t.Output()
	shell.Env = []string{"PATH=" + filepath.Dir(lab.Lantern) + ":" + os.Getenv("PATH"), "TMPDIR=" + t.TempDir()}
	out, _ := shell.Output() // watch exits with 1 for a revoked entry too

	verdict, _ := u.command("verify", "client/cert.pem").CombinedOutput()
	u.want(string(verdict), "lists its key as compromised")
	u.verify("site.test", "site.test")
	u.check(u.command("verify", "--name", "site.test", "site.test/server.pem").Run())
	if marked := regexp.MustCompile(`(?m)^UNKNOWN KEY .* revoked in batch \d+$`).FindAll(out, -1); len(marked) != 2 {
		t.Errorf("watch must mark the site's old entry and the client's, both revoked:\n%s", out)
	}
}
