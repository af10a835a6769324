//go:build drill

package operator_test

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
)

// A core with no resolver loses one worker, and then the other.
func TestACoreTellsOfItsWorkers(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{
		Scenario: "consortium = { operators = 4, period = '1h', cores = 1, workers = 2 }",
		Configure: func(_ int, c *config.Config) {
			c.Validation.Resolver, c.Validation.AllowRanges = "", nil
		},
	})
	core, first, second := lab.Operator(1), lab.Workers[0], lab.Workers[1]
	health, metrics := core.Admin+api.PathHealth, core.Admin+"/metrics"
	run := func(succeeds bool, want string, args ...string) {
		t.Helper()
		if out, err := exec.Command(lab.Lantern, args...).CombinedOutput(); (err == nil) != succeeds || !strings.Contains(string(out), want) {
			t.Errorf("%v ends with %v, and must say %q:\n%s", args, err, want, out)
		}
	}
	const both = `"workers":[{"name":"worker-1","state":"ok","roles":["check","serve"]},{"name":"worker-2","state":"ok","roles":["check","serve"]}]`
	awaitAnswer(t, health, http.StatusOK, both)
	awaitAnswer(t, health, http.StatusOK, "validates sites in 127.") // which only the workers allow
	for number := 2; number <= 4; number++ {                         // Each has recovered, but may have yet to hear that its peers have.
		awaitAnswer(t, lab.Operator(number).Admin+api.PathHealth, http.StatusOK, both)
	}
	run(true, "it is connected, to check and serve", "worker", "doctor", "--config", first.Config)

	second.Kill()
	awaitAnswer(t, metrics, http.StatusOK, `lantern_worker_state{state="missing",worker="worker-2"} 1`)
	awaitAnswer(t, health, http.StatusOK, `{"name":"worker-2","state":"missing"}`)
	run(true, "operator 1's worker worker-2 is missing", "status", "--policy", lab.PolicyPath)
	run(true, "worker-2 is missing", "doctor", "--config", core.Config)

	// The lab reaches a core at its own listener, so that goes last.
	text, err := os.ReadFile(core.Config)
	text = regexp.MustCompile(`(?m)^public = .*`).ReplaceAll(text, nil)
	if err := errors.Join(err, os.WriteFile(core.Config, text, 0o600), core.Stop(), core.Start()); err != nil {
		t.Fatal(err)
	}
	awaitAnswer(t, first.URL+api.PathHealth, http.StatusOK, `{"name":"worker-1","state":"ok"`)
	if err := os.Remove(filepath.Join(filepath.Dir(core.Config), "workers", "worker-1.crt")); err != nil {
		t.Fatal(err)
	}
	awaitAnswer(t, health, http.StatusServiceUnavailable, `"failing":"checking of sites"`)
	awaitAnswer(t, metrics, http.StatusOK, `lantern_unhealthy{fault="failing"} 1`)
	run(false, "it relies on workers to serve, and none is connected", "doctor", "--config", core.Config)
	run(false, "still lists worker-1.crt", "worker", "doctor", "--config", first.Config)

	if err := second.Start(); err != nil {
		t.Fatal(err)
	}
	awaitAnswer(t, health, http.StatusOK, `"workers":[{"name":"worker-2","state":"ok","roles":["check","serve"]}]`)
}
