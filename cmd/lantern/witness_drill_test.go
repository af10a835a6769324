//go:build drill

package main

import (
	"context"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/machine"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
)

func TestARealWitnessCosignsTheLog(t *testing.T) {
	if _, err := exec.LookPath("litewitness"); err != nil {
		machine.Lacks(t, "litewitness")
	}
	h, socket := newHandbook(t, "3s"), t.TempDir()+"/s"
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	v := &visit{t, h.Rig, ctx, client.New(h.Policy, client.Options{}), issuertest.NewKey()}
	page, err := os.ReadFile("../../docs/operators/witnesses.md")
	h.must(err)
	h.text += string(page)

	// The witness runs on operator 3's machine.
	made, err := exec.Command("witnessctl", "gen-witness-key", "-name", "north.test", "-key-file", h.path(3, "witness.pem")).CombinedOutput()
	h.must(err)
	key, fingerprint := regexp.MustCompile(`north\.test\+\S+`).Find(made), regexp.MustCompile(`SHA256:[^.]+`).Find(made)
	h.startAgent(v, socket, "witness.pem")
	var ports process.Ports
	defer ports.Close()
	address, err := ports.Reserve()
	h.must(err)
	start := func() *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), "litewitness", "-name", "north.test", "-db", h.path(3, "litewitness.db"),
			"-ssh-agent", socket, "-key", string(fingerprint), "-listen", address)
		h.must(cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
		return cmd
	}
	witness := start()
	for number := 1; number <= 7; number++ {
		h.must(os.WriteFile(h.path(number, "witnesses.txt"), fmt.Appendf(nil, "witness north %s http://%s\nquorum north\n", key, address), 0o644))
		settings, err := os.ReadFile(h.Operator(number).Config)
		h.must(err)
		h.must(os.WriteFile(h.Operator(number).Config, append([]byte("witnesses = \"witnesses.txt\"\n"), settings...), 0o644))
		h.restart(number)
		h.must(h.Operator(number).AwaitReady(ctx))
	}

	issue := func(name string) {
		der, _ := v.issue(name, issuertest.NewKey())
		h.must(os.WriteFile(h.path(1, "cert.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644))
	}
	demand := func() error { return h.try(1, "Demand cosignatures", 0) }
	refused := func(reason string) {
		t.Helper()
		if err := demand(); err == nil || !strings.Contains(err.Error(), reason) {
			t.Fatalf("want %q: %v", reason, err)
		}
	}
	issue("first.witness.test")
	refused("no operator has its cosignature")
	audit := exec.Command(h.Lantern, "audit", "--policy", h.path(1, "policy.toml"), "--witnesses", h.path(1, "witnesses.txt"), "--sample", "1")
	if out, err := audit.CombinedOutput(); err == nil || !strings.Contains(string(out), "unwitnessed") {
		t.Fatalf("the audit: %v\n%s", err, out)
	}
	if tail := h.Operator(7).LogTail(50); !strings.Contains(tail, "lantern vkeys") {
		t.Errorf("the operator does not say why:\n%s", tail)
	}
	h.run(3, "Register the log with a witness", 0)
	v.await(demand)

	// A witness that hangs holds up nothing, and one that comes back catches up.
	h.must(witness.Process.Signal(syscall.SIGSTOP))
	issue("second.witness.test")
	refused("only an earlier log")
	h.must(witness.Process.Kill())
	_ = witness.Wait()
	start()
	v.await(demand)

	// The witness is not told of operator 1's new key. Its checkpoints still get through, by the others' signatures.
	h.text = strings.ReplaceAll(h.text, "--number 5", "--number 1")
	h.run(1, "Rotate a key", 0)
	h.await(h.pass(1, 2, 3, 4, 5), 7)
	issue("third.witness.test")
	v.await(demand)
}
