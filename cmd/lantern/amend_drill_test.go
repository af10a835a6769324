//go:build drill

package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/policy"
)

// A handbook runs the commands of docs/operators/runbooks.md on the machines of a cluster.
type handbook struct {
	*testing.T
	*rig.Rig
	text      string
	amendment []byte // the file that is being handed round
}

// run runs a section's i'th block of commands, in a machine's folder.
func (h *handbook) run(machine int, section string, i int) {
	h.Helper()
	h.must(h.try(machine, section, i))
}

// try is run, for commands that may fail.
func (h *handbook) try(machine int, section string, i int) error {
	h.Helper()
	_, text, _ := strings.Cut(h.text, "\n## "+section+"\n")
	text, _, _ = strings.Cut(text, "\n## ")
	script := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(text, -1)[i][1]
	n, rename := h.Operator(machine), strings.NewReplacer("127.0.0.1", "localhost")
	script = strings.NewReplacer(
		"https://ca.example.org", n.URL, "ca.example.org:7000", h.Policy.Operator(machine).PeerAddress, "sudo -u lantern ", "", "systemctl", ":",
		"chown lantern", "test -f", "https://ca.example.net", rename.Replace(n.URL), "ca.example.net:7000", rename.Replace(h.Policy.Operator(machine).PeerAddress),
	).Replace(script)
	file := h.path(machine, "change.amendment")
	if h.amendment != nil {
		h.must(os.WriteFile(file, h.amendment, 0o644))
	} else if strings.Contains(script, "--out change.amendment") {
		h.must(os.WriteFile(file, []byte("from an earlier change"), 0o644))
	}
	cmd := exec.CommandContext(h.Context(), "bash", "-ec", script)
	cmd.Dir, cmd.Env = filepath.Dir(n.Config), append(os.Environ(), "PATH="+filepath.Dir(h.Lantern)+":"+os.Getenv("PATH"))
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s, on machine %d: %w\n%s\n%s", section, machine, err, script, out)
	}
	h.amendment, _ = os.ReadFile(file)
	h.must(os.RemoveAll(file))
	if strings.Contains(script, ": start") || strings.Contains(script, ": restart") {
		h.restart(machine)
	}
	return nil
}

func (h *handbook) path(machine int, name string) string {
	return filepath.Join(filepath.Dir(h.Operator(machine).Config), name)
}

func (h *handbook) must(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *handbook) restart(machine int) {
	h.must(h.Operator(machine).Stop())
	h.must(h.Operator(machine).Start())
}

// pass returns the policy that some machines' signatures make.
func (h *handbook) pass(machines ...int) *policy.Policy {
	h.Helper()
	for _, machine := range machines {
		h.run(machine, "Pass an amendment", 0)
	}
	h.run(1, "Pass an amendment", 1)
	h.amendment = nil
	h.run(1, "Get the current policy file", 0)
	p, err := policy.Load(h.path(1, "policy.toml"))
	h.must(err)
	return p
}

// await waits for a window under p that all of its operators have signed.
func (h *handbook) await(p *policy.Policy, members int) {
	h.Helper()
	source, err := logclient.New(h.Operator(1).URL, p, logclient.NewHTTPClient())
	h.must(err)
	from := max(p.First(), p.OpenBatch(time.Now()))
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
		view, err := source.View(h.Context())
		if err == nil && len(view) > 0 && view[0].Number >= from && view[0].Signers() == p.Members() && len(p.Operators) == members {
			return
		} else if time.Now().After(deadline) {
			h.Fatalf("operators %v have signed no window from %d on, or are not %d: %v", p.Members(), from, members, err)
		}
	}
}

// awaitHandover waits for the last window before p is in force.
func (h *handbook) awaitHandover(p *policy.Policy) {
	h.Helper()
	h.awaitWindow(p.First() - 1)
}

func (h *handbook) awaitWindow(n uint64) {
	h.Helper()
	ctx, cancel := context.WithTimeout(h.Context(), 2*time.Minute)
	defer cancel()
	if !pace.Poll(ctx, 100*time.Millisecond, func() bool {
		health, _ := h.Operator(1).Health(ctx)
		return health.Published > n
	}) {
		h.Fatalf("window %d is not published", n)
	}
}

const current = "Get the current policy file"

// newHandbook starts a consortium whose machines have their files as the docs lay them out.
func newHandbook(t *testing.T, period string) *handbook {
	text, err := os.ReadFile("../../docs/operators/runbooks.md")
	h := &handbook{T: t, text: string(text)}
	h.must(err)
	h.Rig = labtest.Start(t, labtest.Options{Scenario: `consortium = { period = "` + period + `" }`, Configure: func(_ int, c *config.Config) {
		founding, err := os.ReadFile(c.Policy)
		h.must(err)
		c.Policy, c.Keys = filepath.Join(filepath.Dir(c.Keys), "policy.toml"), filepath.Join(filepath.Dir(c.Keys), "operator.key")
		h.must(cluster.ReplaceFile(c.Policy, founding))
	}})
	return h
}

// TestRunbooksForAmendments takes one consortium through them all.
func TestRunbooksForAmendments(t *testing.T) {
	h := newHandbook(t, "2s")
	section := "An operator is compromised"
	h.run(1, section, 0)
	h.await(h.pass(1, 2, 4, 5, 6), 6) // Operator 3 is still running, with its keys.
	h.run(1, section, 1)
	h.Operator(3).Kill()
	h.must(os.RemoveAll(h.Operator(3).Data))
	h.must(os.Remove(h.path(3, "operator.key")))
	h.run(3, section, 2)
	p := h.pass(1, 2, 4, 5, 6, 3)
	h.run(3, current, 0)
	h.run(3, section, 3)
	h.await(p, 7)

	h.Operator(4).Kill()
	h.must(os.Remove(h.path(4, "operator.key")))
	h.must(os.WriteFile(h.path(4, "operator.toml"), p.Operator(4).Marshal(), 0o644)) // as the founding left it
	h.run(4, "A key is lost", 0)
	p = h.pass(1, 2, 3, 5, 6, 4)
	h.run(4, current, 0)
	h.restart(4)
	h.await(p, 7)

	h.run(5, "Rotate a key", 0)
	p = h.pass(1, 2, 3, 4, 5)
	h.await(p, 7)
	h.run(5, "Rotate a key", 1)
	h.await(p, 7)

	h.run(2, "Move an operator", 0)
	h.await(h.pass(1, 2, 3, 4, 5), 7)

	h.run(1, "A member leaves", 0)
	p = h.pass(1, 2, 3, 4, 5)
	h.await(p, 6)
	if health, err := h.Operator(6).Health(t.Context()); err != nil || !strings.Contains(strings.Join(health.Problems, ""), "can be stopped") {
		t.Errorf("the operator that has left says %q, %v", health.Problems, err)
	}
	h.run(6, "A member leaves", 1)

	// Operator 7 has only ever had the founding file, so it must fetch the amendments that its disk loses.
	h.Operator(7).Kill()
	record := filepath.Join(h.Operator(7).Data, "log", "amendments", "001")
	h.must(os.WriteFile(record, []byte("junk"), 0o644))
	if out, _ := exec.Command(h.Lantern, "doctor", "--config", h.Operator(7).Config).CombinedOutput(); !strings.Contains(string(out), record) {
		t.Errorf("doctor does not name the damaged record:\n%s", out)
	}
	h.restart(7)
	h.await(p, 6)
	h.Operator(7).Kill()
	h.must(os.RemoveAll(h.Operator(7).Data))
	h.must(exec.Command(h.Lantern, "init", "--config", h.Operator(7).Config).Run())
	h.restart(7)
	h.await(p, 6)

	// With nobody to ask, it does not start from the founding file.
	for _, n := range h.Operators {
		n.Kill()
	}
	h.must(os.RemoveAll(filepath.Join(h.Operator(7).Data, "log")))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	out, _ := exec.CommandContext(ctx, h.Lantern, "operator", "--config", h.Operator(7).Config).CombinedOutput()
	if !strings.Contains(string(out), "have served under amended policy") {
		t.Fatalf("an operator without its log started from the founding policy:\n%s", out)
	}
}

// Two operators are down, so window n+1 needs the one that is leaving, and one that is rebuilt.
func TestAHandoverOutlastsARestartAndALostDisk(t *testing.T) {
	h := newHandbook(t, "5s")
	h.Operator(2).Kill()
	h.Operator(7).Kill()
	h.run(1, "A member leaves", 0)
	p := h.pass(1, 3, 4, 5, 6)
	h.Operator(5).Kill()
	h.restart(6)
	h.must(os.RemoveAll(h.Operator(5).Data))
	h.run(5, current, 0)
	h.run(5, "An operator is compromised", 3) // init, and start
	h.awaitHandover(p)
	h.must(h.Operator(2).Start())
	h.must(h.Operator(7).Start())
	h.await(p, 6)
}

// The last step of a rotation is taken when the clock says that the amendment is in force,
// while the last window of the old policy is overdue. That window then needs the old keys.
func TestARotationOutlastsAnOutageInItsHandover(t *testing.T) {
	h := newHandbook(t, "5s")
	h.Operator(6).Kill()
	h.Operator(7).Kill()
	h.run(5, "Rotate a key", 0)
	p := h.pass(1, 2, 3, 4, 5)
	h.Operator(4).Kill()
	time.Sleep(time.Until(p.Opening(p.First())))
	if err := h.try(5, "Rotate a key", 1); err == nil || !strings.Contains(err.Error(), "keep these keys") {
		t.Fatalf("the last step, with no quorum: %v", err)
	}
	h.must(h.Operator(4).Start())
	h.awaitHandover(p)
}

// Operator 5 is down for the whole of its own rotation, and is the fifth after an outage.
func TestAMissedRotationOutlastsAnOutage(t *testing.T) {
	h := newHandbook(t, "2s")
	h.run(5, "Rotate a key", 0)
	h.Operator(5).Kill()
	p := h.pass(1, 2, 3, 4, 6)
	h.awaitHandover(p)
	for _, n := range h.Operators {
		n.Kill()
	}
	stopped := p.OpenBatch(time.Now())
	for _, n := range h.Operators[:5] {
		h.must(n.Start())
	}
	h.awaitWindow(stopped)
}

func TestWindowsMissedInARotationAreSigned(t *testing.T) {
	h := newHandbook(t, "2s")
	h.run(5, "Rotate a key", 0)
	h.Operator(5).Kill()
	p := h.pass(1, 2, 3, 4, 6)
	h.awaitWindow(p.First())
	if err := h.try(5, "Rotate a key", 1); err == nil || !strings.Contains(err.Error(), "until they have signed") {
		t.Fatalf("the last step, before it has caught up: %v", err)
	}
	h.must(h.Operator(5).Start())
	log, err := logclient.New(h.Operator(1).URL, p, http.DefaultClient)
	h.must(err)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if !pace.Poll(ctx, 100*time.Millisecond, func() bool {
		w, err := log.Window(ctx, p.First()-1)
		return err == nil && w.Signers().Has(5)
	}) {
		t.Error("it does not sign the last window of its old key")
	}
	if !pace.Poll(ctx, time.Second, func() bool { err = h.try(5, "Rotate a key", 1); return err == nil }) {
		t.Errorf("the last step: %v", err)
	}
}

// Step 1 is run again, while the keys that it made are in force and have no other copy.
func TestARepeatedRotationKeepsTheKeysInUse(t *testing.T) {
	h := newHandbook(t, "2s")
	h.run(5, "Rotate a key", 0)
	h.await(h.pass(1, 2, 3, 4, 5), 7)
	if err := h.try(5, "Rotate a key", 0); err == nil {
		t.Fatal("it replaces next.key")
	}
	h.run(5, "Rotate a key", 1)
	h.amendment = []byte("left from the last time")
	h.run(5, "Rotate a key", 0)
	h.await(h.pass(1, 2, 3, 4, 5), 7)
}

func TestAnOvertakenRotationIsDraftedAgain(t *testing.T) {
	h := newHandbook(t, "2s")
	h.run(5, "Rotate a key", 0)
	overtaken := h.amendment
	h.amendment = nil
	h.run(1, "A member leaves", 0)
	h.await(h.pass(1, 2, 3, 4, 5), 6)
	h.amendment = overtaken
	if err := h.try(1, "Pass an amendment", 0); err == nil || !strings.Contains(err.Error(), "draft this one again") {
		t.Fatalf("signing the overtaken amendment: %v", err)
	}
	h.run(5, "Rotate a key", 2)
	h.await(h.pass(1, 2, 3, 4, 5), 6)
	h.run(5, "Rotate a key", 1)
}

// Operator 6 is down until its peers have dropped it, so it never recovers.
func TestWindowsMissedByALeaverAreSigned(t *testing.T) {
	h := newHandbook(t, "2s")
	h.run(1, "A member leaves", 0)
	h.Operator(6).Kill()
	p := h.pass(1, 2, 3, 4, 5)
	h.awaitWindow(p.First() + 1)
	if err := h.try(6, "A member leaves", 1); err == nil || !strings.Contains(err.Error(), "until they have signed") {
		t.Fatalf("the last step, before it has signed: %v", err)
	}
	h.must(h.Operator(6).Start())
	log, err := logclient.New(h.Operator(1).URL, p, http.DefaultClient)
	h.must(err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if !pace.Poll(ctx, 100*time.Millisecond, func() bool {
		w, err := log.Window(ctx, p.First()-1)
		return err == nil && w.Signers().Has(6)
	}) {
		t.Error("the others lack its signature on its last window")
	}
	if !pace.Poll(ctx, time.Second, func() bool { err = h.try(6, "A member leaves", 1); return err == nil }) {
		t.Errorf("the last step: %v", err)
	}
}

// An operator need not move before window n+1 is published. With two down, that window needs
// its answer to one that has restarted.
func TestAMoveOutlastsARestart(t *testing.T) {
	h := newHandbook(t, "5s")
	h.Operator(6).Kill()
	h.Operator(7).Kill()
	vacant, err := net.Listen("tcp", "127.0.0.1:0")
	h.must(err)
	defer vacant.Close()
	h.text = strings.ReplaceAll(h.text, "ca.example.net:7000", vacant.Addr().String())
	h.run(2, "Move an operator", 0)
	p := h.pass(1, 2, 3, 4, 5)
	h.restart(3)
	h.awaitHandover(p)
}

func TestASubmittedAmendmentOutlastsARestart(t *testing.T) {
	h := newHandbook(t, "1h")
	h.text = strings.ReplaceAll(h.text, "amend submit", "amend submit --no-wait")
	h.run(1, "A member leaves", 0)
	h.pass(1, 2, 3, 4, 5)
	tells := func() bool {
		health, _ := h.Operator(1).Health(t.Context())
		return health.Submitted != nil && !health.Recovering
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if !pace.Poll(ctx, 100*time.Millisecond, tells) {
		t.Fatal("the operator does not tell of the amendment")
	}
	if h.restart(1); !pace.Poll(ctx, 100*time.Millisecond, tells) {
		t.Error("after a restart, it does not")
	}
}
