package hook_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/hook"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestAChildMayWriteAfterItsCommandHasEnded(t *testing.T) {
	var out strings.Builder
	cmd := exec.CommandContext(t.Context(), "/bin/sh", "-c", "mkfifo go; (read -r line <go; echo late; touch alive) & echo early >&2")
	cmd.Dir = t.TempDir()
	logtest.Must(t, hook.Run(cmd, &out))
	logtest.Must(t, os.WriteFile(filepath.Join(cmd.Dir, "go"), []byte("\n"), 0o600))
	logtest.Eventually(t, "the child has lived through its write", func() bool {
		_, err := os.Stat(filepath.Join(cmd.Dir, "alive"))
		return err == nil
	})
	if out.String() != "early\n" {
		t.Errorf("the output is %q", &out)
	}
}
