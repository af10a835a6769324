//go:build drill

package owner_test

import (
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// TestAfterARevocation reads a revocation from a mirror with each command, and renews.
func TestAfterARevocation(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: oftenClosing + "mirrors = 1\n"})
	u, mirror := user{t, lab, t.TempDir()}, lab.Mirrors[0].URL
	run := func(verb string, args ...string) string {
		out, err := u.command(verb, args...).CombinedOutput()
		if err != nil {
			return string(out) + " (failed)"
		}
		return string(out) + " (succeeded)"
	}
	requested := u.request(true, "--webroot", u.webRoot("stolen.test", 0), "stolen.test")
	logtest.Eventually(t, "the mirror can rebuild it", func() bool {
		return strings.Contains(run("rebuild", "--source", mirror, "--key", "stolen.test/key.pem", "--standalone"), "(succeeded)")
	})
	u.revoke(true, "--key", "stolen.test/key.pem", "--compromised", "stolen.test/cert.pem")
	logtest.Eventually(t, "the mirror has the list", func() bool {
		return strings.Contains(run("verify", "--source", mirror, "stolen.test/standalone.pem"), "lists its key as compromised")
	})
	u.want(u.lookUp(mirror, requested), "Its key was listed as compromised")
	u.want(run("watch", "--source", mirror, "stolen.test"), "revoked in batch")
	u.want(run("audit", "--sample", "5", mirror), "(succeeded)")
	u.want(run("renew", "stolen.test"), "1 renewed", "(succeeded)")
	u.want(run("verify", "stolen.test/server.pem"), "Not revoked as of", "(succeeded)")
}
