//go:build drill

package owner_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

// A revoked certificate leaves certs/, and its entry stays in the log.
func TestKnownBugTheManualsWatchCallsAnOwnKeyUnknown(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{})
	u := user{t, lab, t.TempDir()}
	u.request(true, "--new-key", "--webroot", u.webRoot("site.test", 0), "site.test")
	u.check(u.command("renew", "--force", "site.test").Run())
	u.check(u.command("revoke", "--key", "site.test/account.key", "site.test/previous.pem").Run())
	u.check(u.command("renew", "site.test").Run())

	manual, err := os.ReadFile("../../../docs/site-owner.md")
	u.check(err)
	line := regexp.MustCompile(`(?m)^cat .* \| lantern watch .*`).FindString(string(manual))
	line = strings.NewReplacer("/etc/lantern/sites/", "", "example.com", "site.test", "policy.toml", lab.PolicyPath).Replace(line)
	shell := exec.CommandContext(t.Context(), "sh", "-c", line)
	shell.Dir, shell.Env = u.dir, []string{"PATH=" + filepath.Dir(lab.Lantern) + ":" + os.Getenv("PATH")}
	out, err := shell.CombinedOutput()
	u.want(string(out), "revoked in batch")
	if err != nil {
		u.want(string(out), "1 entries have a key that you did not list")
		err = fmt.Errorf("%s: %w\n%s", line, err, out)
	}
	knownbug.Shows(t, err)
}
