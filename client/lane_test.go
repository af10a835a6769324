package client

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestOneProgramHasOneLaneWhateverItsPath(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("PATH", dir)
	hook, soft, hard, other := filepath.Join(dir, "hook"), filepath.Join(dir, "soft"), filepath.Join(dir, "hard"), filepath.Join(dir, "other")
	if err := errors.Join(os.WriteFile(hook, nil, 0o755), os.WriteFile(other, nil, 0o755), os.Symlink(hook, soft), os.Link(hook, hard)); err != nil {
		t.Fatal(err)
	}
	seen := make(programs)
	for _, path := range []string{hook, soft, hard, "hook", other} {
		if shares := seen.laneOf(DNSHook{Program: path}) == seen.laneOf(&DNSHook{Program: hook}); shares != (path != other) {
			t.Errorf("%s shares the lane: %v", path, shares)
		}
	}
}

func TestAHungHookGivesUpTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, start := withFloor(t.Context(), time.Minute), time.Now()
		late := takeFloor(ctx)
		takeFloor(ctx)
		late() // which must not free the second call's turn
		if takeFloor(ctx)(); time.Since(start) != 2*time.Minute {
			t.Errorf("two hung calls took %v", time.Since(start))
		}
	})
}
