package main

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/tomlfile"
	"github.com/lantern-trust/lantern/internal/cli/survey"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/config"
)

// TestWatchingACluster follows the runbooks for a wrong clock, a liar and a
// lost quorum, on real processes.
func TestWatchingACluster(t *testing.T) {
	c := labtest.Start(t, labtest.Options{Hooks: true, Scenario: `
		liar = [{ operator = 7, lies = ["equivocate"] }]
		consortium = { period = "1s" }`,
		Configure: func(_ int, c *config.Config) { c.Workers.Listen = "127.0.0.1:0" },
	})
	first := c.Operator(1)
	expectRun(t, "worker credential --name idle --may check --config "+first.Config+" --out "+filepath.Join(t.TempDir(), "idle.pem"), true, "")
	await := func(text string, present bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			r, err := survey.Take(t.Context(), c.Policy, nil)
			if err == nil && r.Healthy && strings.Contains(strings.Join(r.Warnings, "\n"), text) == present {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("want %q: %t; got %+v, %v", text, present, r, err)
			}
		}
	}

	undo, err := c.Strike(scenario.Event{Action: scenario.ClockOffset, Operators: []int{2}, Offset: tomlfile.Duration{Duration: time.Hour}})
	if err != nil {
		t.Fatal(err)
	}
	await("operator 2 has a clock", true)
	if err := undo(); err != nil {
		t.Fatal(err)
	}
	await("operator 2", false)

	await("operator 1's worker idle is missing", true)
	await("operator 7 signed conflicting", true)
	expectRun(t, "status --config "+first.Config, true, "has the proof, and it holds")
	expectRun(t, "doctor --config "+first.Config, true, "6 of 6 peers answer")
	resp, err := http.Get(c.Policy.Operators[0].URL + "/acme/directory") // A count of answers appears with the first.
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	expectAlertsHaveMetrics(t, first.Admin)

	for _, number := range []int{5, 6, 7} {
		c.Operator(number).Kill()
	}
	expectRun(t, "doctor --config "+first.Config, false, "3 of 6 peers answer, and it takes 4")
	var r survey.Report
	if err := json.Unmarshal(expectRun(t, "status --json --policy "+c.PolicyPath, false, "no quorum"), &r); err != nil || r.Operators[4].State != survey.Unreachable {
		t.Errorf("got %+v, %v", r, err)
	}
}

// expectAlertsHaveMetrics keeps a renamed metric from silencing an alert.
func expectAlertsHaveMetrics(t *testing.T, admin string) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	resp, err := http.Get(admin + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	metrics, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range regexp.MustCompile(`lantern_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(string(metrics), "# TYPE "+name+" ") {
			t.Errorf("an alert uses %s, which the operator does not export", name)
		}
	}
}
