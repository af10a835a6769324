package bugs

import (
	"errors"
	"os/exec"
	"regexp"
	"testing"
)

// How a simulation and a test name a failure.
const (
	failedSeed = `(?m)^seed \d+: .*`
	failedTest = `(?m)^(--- FAIL|panic:).*(\n.*)?`
)

var starved = regexp.MustCompile(`(?m)^(fatal error|runtime): .*(out of memory|cannot allocate memory)`)

// catchIn returns the failure that a command has named, or nil. One that was killed, or ran out of memory, has caught nothing.
func catchIn(out []byte, err error, failure string) []byte {
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || !exit.Exited() || starved.Match(out) {
		return nil
	}
	return regexp.MustCompile(failure).Find(out)
}

func TestOnlyACommandThatEndsByItsFindingCatchesABug(t *testing.T) {
	for end, want := range map[string]bool{
		"exit 1":     true,
		"exit 0":     false,
		"kill -9 $$": false,
		"echo 'fatal error: runtime: out of memory'; exit 2": false,
	} {
		out, err := exec.CommandContext(t.Context(), "sh", "-c", "echo 'seed 7: fork'; "+end).CombinedOutput()
		if caught := catchIn(out, err, failedSeed+"|"+failedTest) != nil; caught != want {
			t.Errorf("%s: caught is %t", end, caught)
		}
	}
}
