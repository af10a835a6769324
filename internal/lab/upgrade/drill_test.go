//go:build drill

package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/rig"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

// The releases, by commit.
const (
	first  = "5c28ebaa564080d9b66499106d6486641bb92d66"
	second = "e9294e5f3e4244c7002ca660bcc5452523d2ebe5"
	third  = "0c3b93cb3a8829db709d624472bf498b27ca07da"
	fourth = "7b43e8ed374999570e636150fa2e958fd0c8d5b3"
	fifth  = "3e43c57d99b0acab257310c60035e80d139b4469" // the first with slices
	sixth  = "dae1485834f0d9a3f2faded5ba11bb528824b15c"
)

const (
	// patience is how long anything may take.
	patience = 3 * time.Minute
	// atOnce is how many consortia run together. They mostly wait for closes.
	atOnce = 5
)

func TestUpgrade(t *testing.T) {
	dir, slots := t.TempDir(), make(chan struct{}, atOnce)
	current := buildAll(t, dir, first, second, third, fourth, fifth, sixth)
	var drills sync.WaitGroup
	defer drills.Wait()
	for _, d := range []struct {
		name, commit string
		run          func(builds, *testing.T)
	}{
		{"two are late", fourth, func(b builds, t *testing.T) { b.carryOver(t, 7) }},
		{"one is late", third, func(b builds, t *testing.T) { b.carryOver(t, 4) }},
		{"one is late", second, func(b builds, t *testing.T) { b.carryOver(t, 4) }},
		{"one is late", first, func(b builds, t *testing.T) { b.carryOver(t, 4) }},
		{"accounts", sixth, builds.importAccounts},
		{"together", sixth, builds.switchOver},
		{"together", fifth, builds.switchOver},
		{"a slice that is locked", sixth, builds.finishALockedSlice},
		{"busy, with power cuts", sixth, builds.switchOverWhileBusy},
		{"a short entry", sixth, builds.mendAShortOrder},
		{"a short entry", fifth, builds.mendAShortOrder},
		{"a long pause", fourth, builds.outlastAPause},
		{"a stuck handover", second, builds.endAStuckHandover},
		{"a close that is locked", fourth, builds.goBackForAClose},
		{"a short entry", fourth, builds.mendAShortEntry},
		{"a close that is decided", third, builds.finishADecidedClose},
		{"a negated key", third, builds.revokeANegatedKey},
	} {
		slots <- struct{}{}
		drills.Go(func() {
			defer func() { <-slots }()
			t.Run(d.commit[:7]+" "+d.name, func(t *testing.T) { d.run(builds{d.commit, filepath.Join(dir, d.commit), current}, t) })
		})
	}
}

// buildAll builds some releases and this tree under dir, and returns the folder of the last.
func buildAll(t *testing.T, dir string, commits ...string) string {
	current := filepath.Join(dir, "current")
	for _, commit := range commits {
		buildRelease(t, commit, filepath.Join(dir, commit))
	}
	for _, command := range []string{"lantern", "lantern-lab"} {
		_, err := process.Find(t.Context(), command, current)
		check(t, err)
	}
	return current
}

func buildRelease(t *testing.T, commit, dir string) {
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		t.Skipf("this checkout lacks the release %s: run .ci/fetch-releases", commit)
	}
	const script = `git -C ../../.. archive "$1" | tar -x -C "$2" && go -C "$2" build -trimpath -buildvcs=false -ldflags=-w -o "$3/" ./cmd/...`
	if output, err := exec.Command("sh", "-c", script, "sh", commit, t.TempDir(), dir).CombinedOutput(); err != nil {
		t.Fatalf("building release %s: %v\n%s", commit, err, output)
	}
}

// builds are a release's commit, and the folders that hold each build's lantern and lantern-lab.
type builds struct{ commit, release, current string }

// of returns the builds for another release.
func (b builds) of(commit string) builds {
	return builds{commit, filepath.Join(filepath.Dir(b.release), commit), b.current}
}

// A consortium is founded and started by the release.
type consortium struct {
	*rig.Rig
	*testing.T
	builds
}

func (b builds) found(t *testing.T, text string) consortium {
	s, err := scenario.Parse([]byte(text))
	check(t, err)
	if b.commit != fifth && b.commit != sixth {
		s.Consortium.Instant = new(false)
	}
	dir := t.TempDir()
	bin := filepath.Join(dir, "bin")
	check(t, os.Symlink(b.release, bin))
	r, err := rig.Start(t.Context(), s, rig.Options{Options: cluster.Options{
		Dir: dir, Hooks: true, EarlierRelease: true, Lantern: filepath.Join(bin, "lantern"), Lab: filepath.Join(bin, "lantern-lab"),
	}})
	check(t, err)
	t.Cleanup(func() {
		if err := r.Close(); err != nil || t.Failed() {
			t.Errorf("crashes: %v; the end of operator 3's log:\n%s", err, r.Operator(3).LogTail(30))
		}
	})
	return consortium{r, t, b}
}

// install chooses the build that operators and mirrors run from their next start.
func (c consortium) install(build string) {
	bin := filepath.Dir(c.Lantern)
	check(c.T, errors.Join(os.Remove(bin), os.Symlink(build, bin)))
}

func (c consortium) start(nodes ...*cluster.Node) {
	for _, n := range nodes {
		check(c.T, n.Start())
	}
}

func (c consortium) stop(nodes ...*cluster.Node) {
	for _, n := range nodes {
		check(c.T, n.Stop())
	}
}

func (c consortium) awaitReady(nodes ...*cluster.Node) {
	for _, n := range nodes {
		check(c.T, n.AwaitReady(c.Context()))
	}
}

// strike leaves the operators down.
func (c consortium) strike(action scenario.Action, nodes ...*cluster.Node) {
	e := scenario.Event{Action: action}
	for _, n := range nodes {
		e.Operators = append(e.Operators, n.Number)
	}
	_, err := c.Strike(e)
	check(c.T, err)
}

// run runs one build's lantern, and wants it to fail with the given words or, with none, to succeed.
func (c consortium) run(bin, failure string, args ...string) {
	c.Helper()
	if output, err := c.try(bin, args...); (err == nil) != (failure == "") || !strings.Contains(output, failure) {
		c.Errorf("lantern %v: want %q, got %v:\n%s", args, failure, err, output)
	}
}

func (c consortium) try(bin string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, filepath.Join(bin, "lantern"), args...).CombinedOutput()
	return string(output), err
}

// await tries until there is no error.
func (c consortium) await(try func() error) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	var err error
	if !pace.Poll(ctx, 50*time.Millisecond, func() bool { err = try(); return err == nil }) {
		c.Fatal(err)
	}
}

func (c consortium) awaitWindow(n *cluster.Node, batch uint64) {
	c.Helper()
	c.await(func() error {
		if health, err := n.Health(c.Context()); health.Published <= batch {
			return fmt.Errorf("%s has not published batch %d: %+v, %w", n.Name, batch, health, err)
		}
		return nil
	})
}

// awaitHealth waits until an operator's health has some words.
func (c consortium) awaitHealth(n *cluster.Node, words string) {
	c.Helper()
	c.await(func() error {
		if health, err := n.Health(c.Context()); !strings.Contains(fmt.Sprintf("%+v", health), words) {
			return fmt.Errorf("%s does not say %q: %+v, %w", n.Name, words, health, err)
		}
		return nil
	})
}

// cutBetweenCloses calls work, and then cuts the power of some operators of the release, all in
// one batch. If a close comes between, it starts them again and has another try, as their people would.
func (c consortium) cutBetweenCloses(nodes []*cluster.Node, work func()) {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); c.start(nodes...) {
		batch := c.Policy.OpenBatch(time.Now().Add(c.Policy.Period / 2))
		for _, n := range nodes {
			check(c.T, n.AwaitReady(c.Context()))
			if batch > 0 {
				c.awaitWindow(n, batch-1)
			}
		}
		work()
		if c.strike(scenario.PowerCut, nodes...); time.Until(c.Policy.Close(batch)) > time.Second/2 {
			return
		}
	}
	c.Fatal("no batch was long enough")
}
