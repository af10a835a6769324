//go:build drill

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/policy"
)

// TestUp runs the commands that up prints, as they stand but for the port and
// the browser's window. Two operators are killed just before certbot's.
func TestUp(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, tour := t.TempDir(), filepath.Join(t.TempDir(), "tour")
	lab, err := process.Find(ctx, "lantern-lab", t.TempDir())
	check(err)
	out, err := os.Create(tour)
	check(err)
	defer out.Close()
	up := exec.CommandContext(ctx, lab, "up", "--dir", dir, "--period", "10s")
	up.Stdout, up.Stderr = out, t.Output()
	check(up.Start())

	var text []byte
	pace.Poll(ctx, 50*time.Millisecond, func() bool {
		text, _ = os.ReadFile(tour)
		return bytes.Contains(text, []byte("ACME directory"))
	})
	var manifest struct {
		Operators, Mirrors []struct {
			PID int
			URL string
		}
	}
	data, err := os.ReadFile(filepath.Join(dir, rig.ManifestName))
	check(err)
	check(json.Unmarshal(data, &manifest))
	if len(manifest.Operators) != 7 || len(manifest.Mirrors) != 2 {
		t.Fatalf("cluster.json: %s", data)
	}

	var ports process.Ports
	defer ports.Close()
	address, err := ports.Reserve()
	check(err)
	data, err = os.ReadFile(filepath.Join(dir, "policy.toml"))
	check(err)
	p, err := policy.Parse(data)
	check(err)
	var transcript string
	var closing uint64 // the batch that was open after the last command
	_, port, _ := strings.Cut(address, ":")
	for line := range strings.Lines(strings.NewReplacer("127.0.0.1:8080", address, "-port 8080", "-port "+port).Replace(string(text))) {
		if !strings.HasPrefix(line, "  ") {
			continue
		}
		if strings.HasPrefix(line, "  chromium ") {
			browse(ctx, t, dir, line, tour)
			continue
		}
		if strings.Contains(line, " certbot ") {
			check(errors.Join(syscall.Kill(manifest.Operators[0].PID, syscall.SIGKILL), syscall.Kill(manifest.Operators[1].PID, syscall.SIGKILL)))
		}
		if strings.Contains(line, " renew ") {
			for _, operator := range manifest.Operators[2:] {
				awaitWindow(ctx, operator.URL, closing)
			}
		}
		command := exec.CommandContext(ctx, "sh", "-c", line)
		command.Dir = dir
		output, err := command.CombinedOutput()
		if forbidden := strings.HasSuffix(line, " no.shop.test\n"); (err != nil) != forbidden {
			t.Errorf("%s%v\n%s", line, err, output)
		}
		transcript, closing = transcript+string(output), p.OpenBatch(time.Now())
	}
	if !strings.Contains(transcript, "shop.test/cert.pem") || !strings.Contains(transcript, "Successfully received certificate") ||
		!strings.Contains(transcript, "no: caa") || !served(tour) {
		t.Errorf("the tour gave:\n%s", transcript)
	}

	check(up.Process.Signal(os.Interrupt))
	check(up.Wait())
	for _, node := range append(manifest.Operators, manifest.Mirrors...) {
		if syscall.Kill(node.PID, 0) == nil {
			t.Errorf("process %d is still there", node.PID)
		}
	}
}

func awaitWindow(ctx context.Context, url string, n uint64) {
	pace.Poll(ctx, 50*time.Millisecond, func() bool {
		var health api.Health
		return cluster.GetJSON(ctx, url+api.PathHealth, &health) == nil && health.Published > n
	})
}

func served(tour string) bool {
	text, _ := os.ReadFile(tour)
	return bytes.Contains(text, []byte("Served the page of www.example.com"))
}

// browse runs the browser's command line until the lab has served it the page.
func browse(ctx context.Context, t *testing.T, dir, line, tour string) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	browser := exec.Command("sh", "-c", "exec "+strings.TrimSpace(line)+" --headless")
	browser.Dir, browser.SysProcAttr = dir, &syscall.SysProcAttr{Setpgid: true}
	if err := browser.Start(); err != nil {
		t.Fatal(err)
	}
	pace.Poll(ctx, 50*time.Millisecond, func() bool { return served(tour) })
	_ = syscall.Kill(-browser.Process.Pid, syscall.SIGKILL) // it may have failed already
	_ = browser.Wait()
}
