//go:build drill

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/lab/machine"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/internal/operator/keys"
)

// startAgent runs the real liteagent on operator 3's machine, with key files of that.
func (h *handbook) startAgent(v *visit, socket string, files ...string) (agent *os.Process, kill func()) {
	cmd := exec.Command("liteagent", "-listen", socket)
	for _, file := range files {
		cmd.Args = append(cmd.Args, "-key-file", h.path(3, file))
	}
	h.must(os.RemoveAll(socket))
	h.must(cmd.Start())
	kill = func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	}
	h.Cleanup(kill)
	v.await(func() error { _, err := os.Stat(socket); return err })
	return cmd.Process, kill
}

func TestTheSigningKeyLivesInARealAgent(t *testing.T) {
	if _, err := exec.LookPath("liteagent"); err != nil {
		machine.Lacks(t, "liteagent")
	}
	h, home := newHandbook(t, "3s"), t.TempDir()
	t.Setenv("XDG_CONFIG_HOME", home)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	v, socket := &visit{t, h.Rig, ctx, client.New(h.Policy, client.Options{}), issuertest.NewKey()}, home+"/s"
	page, err := os.ReadFile("../../docs/operators/signing-key.md")
	h.must(err)
	h.text += strings.ReplaceAll(string(page), "/run/lantern-agent/agent.sock", socket)

	const move = "Move your key into liteagent"
	h.run(3, move, 0)
	agent, kill := h.startAgent(v, socket, "cosign.pem")
	h.run(3, move, 1)
	h.run(3, move, 2)
	h.await(h.Policy, 7)

	h.must(keys.Generate().Save(h.path(3, "new.key")))
	h.must(exec.Command("sed", "-i", "/^-----END/q", h.path(3, "new.key")).Run())
	for i, fault := range []struct {
		strike func()
		reason string
	}{
		{func() { kill() }, "connection refused"},
		{func() { h.must(agent.Signal(syscall.SIGSTOP)) }, "no answer within"},
		{func() { kill(); _, kill = h.startAgent(v, socket, "new.key") }, "lacks key"},
	} {
		fault.strike()
		v.await(func() error {
			own, _ := h.Operator(3).Health(ctx)
			if other, _ := h.Operator(1).Health(ctx); own.Failing != "signing key" || other.Active().Has(3) || !strings.Contains(h.Operator(3).LogTail(20), fault.reason) {
				return fmt.Errorf("with %q, operator 3 says %+v, and operator 1 %+v", fault.reason, own, other)
			}
			return nil
		})
		for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			if other, _ := h.Operator(1).Health(ctx); other.Active().Has(3) {
				t.Fatalf("with %q, operator 3 takes part again", fault.reason)
			}
		}
		if _, c := v.issue(fmt.Sprintf("site%d.agent.test", i), issuertest.NewKey()); c.Validators&(1<<3) != 0 {
			t.Errorf("with %q, operator 3 still validates", fault.reason)
		}
		if out, err := exec.Command(h.Lantern, "doctor", "--quick", "--config", h.Operator(3).Config).CombinedOutput(); err == nil || !strings.Contains(string(out), fault.reason) {
			t.Errorf("doctor does not say %q:\n%s", fault.reason, out)
		}
		kill()
		agent, kill = h.startAgent(v, socket, "cosign.pem")
		h.await(h.Policy, 7)
	}

	// A rotation to a key that no file of the operator's has had. The old key approves it through the agent.
	kill()
	_, kill = h.startAgent(v, socket, "new.key")
	h.text = strings.ReplaceAll(h.text, "--number 5", "--number 3 --agent "+socket)
	h.run(3, "Rotate a key", 0)
	kill()
	_, kill = h.startAgent(v, socket, "cosign.pem", "new.key")
	p := h.pass(1, 2, 3, 4, 5)
	h.await(p, 7)
	kill()
	h.startAgent(v, socket, "new.key")
	h.restart(3) // The retired key is gone from the agent, and still in the configuration.
	h.await(p, 7)
}
