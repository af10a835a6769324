//go:build drill

package upgrade

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const releaseCommit = "5c28ebaa564080d9b66499106d6486641bb92d66"

var save = flag.Bool("save", false, "replace the disks in testdata")

// builds are the folders that hold each build's lantern and lantern-lab.
type builds struct{ release, current string }

func build(t *testing.T) builds { return buildFrom(t, releaseCommit) }

func buildFrom(t *testing.T, commit string) builds {
	dir := t.TempDir()
	b := builds{filepath.Join(dir, "release"), filepath.Join(dir, "current")}
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("this checkout lacks the release %s: run .ci/fetch-releases", commit)
	}
	const script = `mkdir "$2" && git -C ../../.. archive "$1" | tar -x -C "$2" && go -C "$2" build -buildvcs=false -ldflags=-w -o "$3/" ./cmd/...`
	if output, err := exec.Command("sh", "-c", script, "sh", commit, filepath.Join(dir, "source"), b.release).CombinedOutput(); err != nil {
		t.Fatalf("building the release: %v\n%s", err, output)
	}
	for _, command := range []string{"lantern", "lantern-lab"} {
		_, err := process.Find(t.Context(), command, b.current)
		check(t, err)
	}
	return b
}

// A consortium is founded and started by the release. This build is then installed
// in its place, so each operator switches when it is next started.
type consortium struct {
	*rig.Rig
	*testing.T
	builds
}

func (b builds) found(t *testing.T, text string) consortium {
	s, err := scenario.Parse([]byte(text))
	check(t, err)
	dir := t.TempDir()
	bin := filepath.Join(dir, "bin")
	check(t, os.Symlink(b.release, bin))
	r, err := rig.Start(t.Context(), s, rig.Options{Progress: t.Output(), Options: cluster.Options{
		Dir: dir, Hooks: true, Lantern: filepath.Join(bin, "lantern"), Lab: filepath.Join(bin, "lantern-lab"),
	}})
	check(t, err)
	t.Cleanup(func() {
		if err := r.Close(); err != nil || t.Failed() {
			t.Errorf("crashes: %v; the end of operator 1's log:\n%s", err, r.Operator(1).LogTail(15))
		}
	})
	check(t, errors.Join(os.Remove(bin), os.Symlink(b.current, bin)))
	return consortium{r, t, b}
}

// drive has owners use both doors throughout, and the lab's judge hold every
// receipt, certificate and window to the promises.
func (c consortium) drive() {
	report, err := c.Drive(c.Context())
	check(c.T, err)
	if err := report.Err(); err != nil {
		c.Fatalf("%v: %+v", err, report.Violations)
	}
	if report.Issued != report.Good {
		c.Errorf("%d of %d good requests were issued", report.Issued, report.Good)
	}
}

// driveToFormat2 is drive from the first release. It returns the boundary.
func (c consortium) driveToFormat2() uint64 {
	c.drive()
	source, err := logclient.New(c.Operator(1).URL, c.Policy, nil)
	check(c.T, err)
	view, err := source.View(c.Context())
	check(c.T, err)
	if view[0].Format != window.Format2 || view[0].Boundary == 0 {
		c.Fatalf("the log ends in format %d, with its boundary at %d", view[0].Format, view[0].Boundary)
	}
	return view[0].Boundary
}

// run runs one build's lantern, and wants it to fail with the given words or, with
// none, to succeed.
func (c consortium) run(bin, failure string, args ...string) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, filepath.Join(bin, "lantern"), args...).CombinedOutput()
	if (err == nil) != (failure == "") || !strings.Contains(string(output), failure) {
		c.Errorf("lantern %v: want %q, got %v:\n%s", args, failure, err, output)
	}
}

func TestUpgrade(t *testing.T) {
	b := build(t)
	t.Run("one by one", func(t *testing.T) {
		t.Parallel()
		b.switchOneByOne(t)
	})
	t.Run("an old certificate is revoked", func(t *testing.T) {
		t.Parallel()
		b.revokeOldCertificate(t)
	})
	for _, step := range scenario.Steps() {
		t.Run("power cut when "+string(step), func(t *testing.T) {
			t.Parallel()
			b.cutPowerAt(t, step)
		})
	}
}

// cutPowerAt switches every operator by a power cut in the close of batch 1.
func (b builds) cutPowerAt(t *testing.T, step scenario.Step) {
	c := b.found(t, fmt.Sprintf(`
event = [{ action = "power-cut", operators = [1, 2, 3, 4], batch = 1, when = %q, for = "0.2s" }]
consortium = { operators = 4, period = "4s" }
load = { sizes = [30], batches = 3, acme = 0.4, drain = "60s" }
bounds = { publish = "30s" }`, step))
	// What a quorum has locked in format 1 must be finished in it.
	locked := slices.Index(scenario.Steps(), step) >= slices.Index(scenario.Steps(), scenario.Precommitted)
	if boundary := c.driveToFormat2(); locked && boundary < 2 {
		t.Errorf("batch %d was agreed in format 1, and is in format 2", boundary)
	}
}

// switchOneByOne lets the release issue without two operators, has a close pass
// while neither release has five, and leaves two behind until format 2 has begun.
func (b builds) switchOneByOne(t *testing.T) {
	c := b.found(t, `
event = [
  { action = "restart", operators = [6], batch = 0, at = "3s" },
  { action = "kill", operators = [2], batch = 1, at = "1s", for = "0.2s" },
  { action = "restart", operators = [7], batch = 2, at = "4s" },
  { action = "power-cut", operators = [4], batch = 3, at = "0.5s", for = "0.2s" },
  { action = "restart", operators = [1], batch = 3, at = "1.5s" },
  { action = "restart", operators = [3, 5], batch = 4, at = "1s" },
]
consortium = { period = "5s" }
load = { sizes = [30], batches = 5, acme = 0.4, drain = "60s" }
bounds = { publish = "30s" }`)
	kept, deactivated := c.register(3), c.register(5)
	_, err := deactivated.Post(t.Context(), deactivated.URL, map[string]string{"status": "deactivated"}, nil)
	check(t, err)

	if boundary := c.driveToFormat2(); boundary < 2 {
		t.Errorf("format 2 began at batch %d, while five operators ran the release", boundary)
	}
	_, err = kept.NewOrder(t.Context(), "kept.test")
	check(t, err)
	if _, err := deactivated.NewOrder(t.Context(), "deactivated.test"); !isProblem(err, "unauthorized") {
		t.Errorf("an order from an account that was deactivated: %v", err)
	}
	c.wantEveryWindowSigned()
	c.run(c.current, "", append([]string{"audit", "--policy", c.PolicyPath}, c.URLs()...)...)
	c.run(c.release, "signed window has the wrong length", "heads", "--policy", c.PolicyPath)

	first := c.Operator(1)
	check(t, first.Stop())
	c.run(c.release, "has version 2", "operator", "--config", first.Config)
	check(t, os.WriteFile(filepath.Join(first.Data, "log", "format"), make([]byte, 93), 0o644))
	check(t, errors.Join(first.Start(), first.AwaitReady(t.Context()), first.Stop(), logstore.Check(filepath.Join(first.Data, "log"), c.Policy)))
	again := *c.Policy
	again.Capacity++
	refounded, err := policy.New(again)
	check(t, err)
	check(t, errors.Join(os.RemoveAll(first.Data), cluster.ReplaceFile(c.PolicyPath, refounded.Marshal())))
	c.run(c.current, "a key signs for one log only", "init", "--config", first.Config)
}

func isProblem(err error, kind string) bool {
	problem, ok := errors.AsType[*acmeclient.Problem](err)
	return ok && problem.Kind() == kind
}

func (c consortium) register(door int) *acmeclient.Account {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(c.T, err)
	server, err := acmeclient.Dial(c.Context(), http.DefaultClient, c.Operator(door).ACME)
	check(c.T, err)
	account, err := server.Register(c.Context(), key)
	check(c.T, err)
	return account
}

// wantEveryWindowSigned waits until one operator serves the signatures of all, on
// the windows that some of them missed while they ran the other release.
func (c consortium) wantEveryWindowSigned() {
	source, err := logclient.New(c.Operator(1).URL, c.Policy, nil)
	check(c.T, err)
	ctx, cancel := context.WithTimeout(c.Context(), time.Minute)
	defer cancel()
	for n := range uint64(5) {
		var signers policy.Set
		pace.Poll(ctx, 100*time.Millisecond, func() bool {
			if w, err := source.Window(ctx, n); err == nil {
				signers = w.Signers()
			}
			return signers == c.Policy.Members()
		})
		if signers != c.Policy.Members() {
			c.Errorf("window %d is signed by %v only", n, signers)
		}
	}
}

// TestSaveDisks stops the release with a lock on batch 1, and saves what
// TestTheReleasesDisks starts from.
func TestSaveDisks(t *testing.T) {
	if !*save {
		t.Skip("it runs with -save")
	}
	c := build(t).found(t, `
event = [
  { action = "slow-validation", operators = [3, 4], batch = 0, at = "2s", delay = "3s", for = "2s" },
  { action = "slow-validation", operators = [3, 4], batch = 1, at = "3s", delay = "60s" },
  { action = "power-cut", operators = [1, 2, 3, 4], batch = 1, when = "precommitted" },
]
class = [{ behavior = "not-found", share = 0.2, expect = "rejected" }]
consortium = { operators = 4, period = "4s", lifetime = 3 }
load = { sizes = [12], batches = 2 }`)
	ctx, cancel := context.WithDeadline(t.Context(), c.Policy.Close(1).Add(2*time.Second))
	defer cancel()
	_, _ = c.Drive(ctx) // It is cut short.
	check(t, os.RemoveAll(disks))
	for _, n := range c.Operators {
		for _, folder := range []string{"wal", "log"} {
			check(t, os.CopyFS(filepath.Join(disks, n.Name, folder), os.DirFS(filepath.Join(n.Data, folder))))
		}
		for _, file := range []string{filepath.Join(n.Data, "identity.json"), filepath.Join(filepath.Dir(n.Config), "keys.pem")} {
			data, err := os.ReadFile(file)
			check(t, errors.Join(err, os.WriteFile(filepath.Join(disks, n.Name, filepath.Base(file)), data, fs.FileMode(0o644))))
		}
	}
	check(t, cluster.ReplaceFile(filepath.Join(disks, "policy.toml"), c.Policy.Marshal()))
}
