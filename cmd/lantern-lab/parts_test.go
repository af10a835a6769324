package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

const partsScenario = `
class = [
  { behavior = "caa-forbid", share = 0.2, expect = "rejected" },
  { behavior = "not-found", share = 0.2, expect = "issued", to_random = 1 },
]
consortium = { operators = 4, period = "2s", lifetime = 30, mirrors = 1 }
load = { sizes = [0, 40], spread = [0, 0.2], providers = 0.5, bulk = 5, drain = "1m" }
`

func runPart(ctx context.Context, args ...string) error {
	root := newRootCommand()
	root.SetArgs(args)
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	return root.ExecuteContext(ctx)
}

func TestPartsRunByThemselves(t *testing.T) {
	lab, dir := labtest.Start(t, labtest.Options{Scenario: partsScenario}), t.TempDir()
	file := func(name string) string { return filepath.Join(dir, name) }
	if err := os.WriteFile(file("s.toml"), []byte(partsScenario), 0o600); err != nil {
		t.Fatal(err)
	}
	var parts errgroup.Group
	for _, args := range [][]string{
		{"load", "--sites", lab.Sites.URL(), "--shard", "1/2", "--findings", file("1.json")},
		{"load", "--sites", lab.Sites.URL(), "--shard", "2/2", "--findings", file("2.json")},
		{"observe", "--sites", lab.Sites.URL(), "--mirrors", lab.MirrorURLs()[0], "--extra-batches", "1", "--findings", file("seen.json")},
	} {
		parts.Go(func() error {
			return runPart(t.Context(), append(args, file("s.toml"), "--policy", lab.PolicyPath, "--record", file("record"))...)
		})
	}
	if err := parts.Wait(); err != nil {
		t.Fatal(err)
	}

	judging := []string{"judge", "--report", file("report.json"), file("s.toml"), file("seen.json"), file("1.json")}
	if err := runPart(t.Context(), judging...); err == nil {
		t.Error("a run passed without the findings of one shard")
	}
	var report judge.Report
	err := runPart(t.Context(), append(judging, file("2.json"))...)
	if err != nil || judge.ReadJSON(file("report.json"), &report) != nil || report.Issued != 40 || report.Rejected != 10 {
		t.Errorf("%v; the report is %+v", err, report)
	}
	lines := countLines(t, file("record"))
	if lines["run"] != 3 || lines["end"] != 3 || lines["request"] != 50 || lines["ack"] != 50 || lines["status"] < 50 || lines["window"] < 3 {
		t.Errorf("the record has %v", lines)
	}
}

// countLines returns the number of lines of each type in a record.
func countLines(t *testing.T, dir string) map[string]int {
	counts := make(map[string]int)
	paths, _ := filepath.Glob(filepath.Join(dir, "*.jsonl"))
	for _, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for text := range bytes.Lines(data) {
			var line struct{ Type string }
			if err := json.Unmarshal(text, &line); err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			counts[line.Type]++
		}
	}
	return counts
}

func TestUsersSetNames(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Scenario: "consortium.operators = 4"})
	if _, err := lab.WriteManifest(); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		command string
		qtype   uint16
		answers int
	}{
		{"point a.test 127.0.0.1:8080", dns.TypeA, 1},
		{"dns -- present a.test. -value", dns.TypeTXT, 1},
		{"dns add a.test TXT other", dns.TypeTXT, 2},
		{"dns -- cleanup a.test. -value", dns.TypeTXT, 1},
		{"point a.test", dns.TypeA, 0},
	} {
		words := strings.Fields(c.command)
		if err := runPart(t.Context(), append([]string{words[0], "--dir", lab.Dir}, words[1:]...)...); err != nil {
			t.Fatalf("%s: %v", c.command, err)
		}
		reply, err := dns.Exchange(new(dns.Msg).SetQuestion("a.test.", c.qtype), lab.Sites.Validation(1).Resolver)
		if err != nil || len(reply.Answer) != c.answers {
			t.Errorf("after %s: got %v, %v; want %d answers", c.command, reply, err, c.answers)
		}
	}
}
