//go:build drill

package bugs

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

var (
	seeds = flag.String("seeds", "", "plant the bugs, and let the simulation search this `range`")
	runs  = flag.Int("runs", 1, "how many times a test must catch its bug")
)

func TestEveryBugIsCaught(t *testing.T) {
	if *seeds == "" {
		t.Skip("plant.sh runs it")
	}
	for _, b := range read(t) {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			p := plant(t, b)
			if b.test == "" {
				p.simulate(b.simFlags)
			} else {
				p.test(b.pkg, b.test)
			}
		})
	}
}

// A planted bug is an overlay for the go command, which leaves the tree as it is.
type planted struct {
	*testing.T
	dir, overlay string
}

func plant(t *testing.T, b *bug) planted {
	dir := t.TempDir()
	p := planted{t, dir, filepath.Join(dir, "overlay.json")}
	files, err := b.apply()
	p.check(err)
	replace := map[string]string{}
	for file, text := range files {
		original, err := filepath.Abs(filepath.Join(root, file))
		p.check(err)
		changed := filepath.Join(dir, file)
		p.check(os.MkdirAll(filepath.Dir(changed), 0o700))
		p.check(os.WriteFile(changed, []byte(text), 0o600))
		replace[original] = changed
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	p.check(err)
	p.check(os.WriteFile(p.overlay, overlay, 0o600))
	return p
}

// simulate runs once, since a seed replays exactly.
func (p planted) simulate(flags []string) {
	lab := p.build("build", "./cmd/lantern-lab")
	sim := p.command("nice", slices.Concat([]string{lab, "sim", "--seeds", *seeds, "--workers", "4"}, flags)...)
	p.report(p.expect(sim, failedSeed, "by the simulation"))
}

// test gives each run a new process, and so new random seeds for maps and the scheduler.
func (p planted) test(pkg, name string) {
	program := p.build("test", "-c", "-tags=drill", "-vet=off", pkg)
	var caught []byte
	for i := range *runs {
		test := p.command(program, "-test.short", "-test.failfast", "-test.timeout=3m", "-test.run=^"+name+"$")
		test.Dir = filepath.Join(root, pkg)
		caught = p.expect(test, failedTest, fmt.Sprintf("in run %d of %d", i+1, *runs))
	}
	p.report(caught)
}

// build returns the program that a go command makes. It gives way to tests, some of which keep real time.
func (p planted) build(verb string, args ...string) (program string) {
	program = filepath.Join(p.dir, "program")
	cmd := p.command("nice", slices.Concat([]string{"go", verb, "-ldflags=-s -w", "-o", program}, args)...)
	cmd.Env = append(cmd.Env, "GOGC=400") // which saves a fifth of the compiler's time
	if out, err := cmd.CombinedOutput(); err != nil {
		p.Fatalf("it does not build: %v\n%s", err, out)
	}
	return program
}

// expect wants a command to fail, and to name a failure in that form.
func (p planted) expect(cmd *exec.Cmd, failure, where string) (caught []byte) {
	out, err := cmd.CombinedOutput()
	if caught = catchIn(out, err, failure); caught == nil {
		p.Fatalf("%s is not caught %s (%v); the output ends:\n%s", filepath.Base(p.Name()), where, err, out[max(0, len(out)-500):])
	}
	return caught
}

func (p planted) report(caught []byte) {
	p.Logf("%s: %.160s", filepath.Base(p.Name()), bytes.Join(bytes.Fields(caught), []byte(" ")))
}

// command passes the overlay in GOFLAGS, so the programs that a drill builds have the bug too.
func (p planted) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(p.Context(), program, args...)
	cmd.Dir = root
	cmd.Env = append(os.Environ(), "GOFLAGS=-buildvcs=false -overlay="+p.overlay)
	return cmd
}

func (p planted) check(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}
