package owner

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// StolenKeySteps returns the manual's lines for a stolen key, for a site and a policy.
func StolenKeySteps(site, policy string) string {
	_, steps, _ := strings.Cut(string(must(os.ReadFile("../../../docs/owners/site-owner.md"))), "### If a key is stolen")
	_, steps, _ = strings.Cut(steps, "```sh\n")
	steps, _, _ = strings.Cut(steps, "```")
	return strings.NewReplacer("/etc/lantern/sites/example.com", site, "/etc/lantern/policy.toml", policy).Replace(steps)
}

func TestStolenKeyStepsGoOnAfterRevokeFails(t *testing.T) {
	const lantern = `lantern() { [ "$1" = renew ] && echo "$*"; }` + "\n"
	shell := exec.CommandContext(t.Context(), "sh", "-c", lantern+StolenKeySteps(t.TempDir(), "policy"))
	shell.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	if out, err := shell.Output(); err == nil || !strings.HasSuffix(string(out), "renew --policy policy .\n") {
		t.Errorf("the steps must renew last, and fail: they ran %q and ended with %v", out, err)
	}
}
