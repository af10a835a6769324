//go:build drill

package bugs

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

var seeds = flag.String("seeds", "", "plant the bugs, and let the simulation search this `range`")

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

func (p planted) simulate(flags []string) {
	lab := filepath.Join(p.dir, "lantern-lab")
	if out, err := p.run("go", "build", "-ldflags=-w", "-o", lab, "./cmd/lantern-lab"); err != nil {
		p.Fatalf("it does not build: %v\n%s", err, out)
	}
	out, err := p.run(lab, slices.Concat([]string{"sim", "--seeds", *seeds, "--workers", "4"}, flags)...)
	p.expect(out, err, `(?m)^seed \d+: .*`)
}

func (p planted) test(pkg, name string) {
	out, err := p.run("go", "test", "-tags=drill", "-vet=off", "-short", "-failfast", "-timeout=3m", "-run=^"+name+"$", pkg)
	p.expect(out, err, `(?m)^(--- FAIL|panic:).*(\n.*)?`)
}

// expect wants a command to have failed, and to have named a failure in that form.
func (p planted) expect(out []byte, err error, failure string) {
	caught := regexp.MustCompile(failure).Find(out)
	if err == nil || caught == nil {
		p.Fatalf("%s is not caught; the output ends:\n%s", filepath.Base(p.Name()), out[max(0, len(out)-500):])
	}
	p.Logf("%s: %.160s", filepath.Base(p.Name()), bytes.Join(bytes.Fields(caught), []byte(" ")))
}

// run passes the overlay in GOFLAGS, so the programs that a drill builds have the bug too.
func (p planted) run(program string, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(p.Context(), program, args...)
	cmd.Dir = root
	cmd.Env = append(os.Environ(), "GOFLAGS=-buildvcs=false -overlay="+p.overlay)
	return cmd.CombinedOutput()
}

func (p planted) check(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}
