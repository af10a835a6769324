//go:build drill

package owner_test

import (
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

func TestATimeoutSaysHowFarTheCommandCame(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Scenario: `consortium = { period = "1h" }`})
	const acknowledged = "the revocation is acknowledged, and takes effect when batch"
	for site, c := range map[string]struct {
		args   []string
		status int
		says   string
	}{
		"file.test":   {[]string{"revoke", "--key", "file.test/key.pem", "file.test/cert.pem"}, 3, acknowledged},
		"folder.test": {[]string{"revoke", "--compromised", "folder.test"}, 3, acknowledged},
		"theft.test":  {[]string{"stolen", "theft.test"}, 3, acknowledged},
		"hook.test":   {[]string{"request", "--dns-hook", "true", "--dns-wait", "1h", "hook.test"}, 1, "again to resume"},
	} {
		t.Run(site, func(t *testing.T) {
			t.Parallel()
			u := user{t, lab, t.TempDir()}
			u.request(true, "--webroot", u.webRoot(site, 0), site)
			cmd := u.command(c.args[0], append(c.args[1:], "--timeout", "15s")...)
			out, _ := cmd.CombinedOutput()
			if u.want(string(out), c.says, "--timeout 15s has run out"); cmd.ProcessState.ExitCode() != c.status || strings.Contains(string(out), "context deadline") {
				t.Errorf("it exits with %d:\n%s", cmd.ProcessState.ExitCode(), out)
			}
		})
	}
}
