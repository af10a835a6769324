//go:build drill

package owner_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

func TestADecisionThatIsAcknowledgedAndInterruptedExitsWith3(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: `consortium = { period = "1h" }`})
	u := user{t, lab, t.TempDir()}
	u.check(os.Symlink(lab.PolicyPath, filepath.Join(u.dir, "policy.toml")))
	u.request(true, "--webroot", u.webRoot("site.test", 0), "site.test")
	u.as(1, true, fmt.Sprintf(`lantern revoke draft --policy policy.toml --data "$DATA" --index %d --reason "A drill" --out revoke.decision`, u.index("site.test")))
	for operator := 1; operator <= 5; operator++ {
		u.as(operator, true, `lantern revoke sign --policy policy.toml --key "$KEY" revoke.decision`)
	}
	cmd := exec.CommandContext(t.Context(), lab.Lantern, "revoke", "submit", "--policy", lab.PolicyPath, filepath.Join(u.dir, "revoke.decision"))
	stderr, err := cmd.StderrPipe()
	u.check(err)
	u.check(cmd.Start())
	var said strings.Builder
	for lines := bufio.NewScanner(stderr); lines.Scan(); {
		if fmt.Fprintln(&said, lines.Text()); strings.HasPrefix(lines.Text(), "Acknowledged.") {
			u.check(cmd.Process.Signal(os.Interrupt))
		}
	}
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != 3 {
		t.Errorf("it ends with %v:\n%s", err, &said)
	}
	u.want(said.String(), "the revocation is acknowledged, and takes effect when batch")
}
