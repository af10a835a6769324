package process

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
)

const module = "github.com/lantern-trust/lantern"

// Find returns the path of one of this module's commands. It prefers the one
// beside the running program, and otherwise builds it into dir: from the source
// that the running program came from if that is still there, or else from the
// same version of the module.
func Find(ctx context.Context, command, dir string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	if beside, err := exec.LookPath(filepath.Join(filepath.Dir(self), command)); err == nil {
		return beside, nil
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return "", err
	}
	program := filepath.Join(dir, command)
	if output, err := builder(ctx, command, program).CombinedOutput(); err != nil {
		return "", fmt.Errorf("there is no %s beside %s, and building it failed: %w\n%s", command, self, err, output)
	}
	return program, nil
}

func builder(ctx context.Context, command, program string) *exec.Cmd {
	pkg := module + "/cmd/" + command
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-ldflags=-w", "-o", program, pkg)
	_, thisFile, _, _ := runtime.Caller(0)
	if _, err := os.Stat(thisFile); err == nil {
		build.Dir = filepath.Dir(thisFile)
	} else if info, ok := debug.ReadBuildInfo(); ok && info.Main.Sum != "" {
		build = exec.CommandContext(ctx, "go", "install", pkg+"@"+info.Main.Version)
		build.Env = append(os.Environ(), "GOBIN="+filepath.Dir(program))
	}
	return build
}
