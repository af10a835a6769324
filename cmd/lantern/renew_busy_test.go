package main

import (
	"errors"
	"io"
	"testing"

	"github.com/lantern-trust/lantern/internal/cli/owner"
)

func TestABusySiteFailsOnlyAForcedRenewal(t *testing.T) {
	for _, why := range []string{"", "--force has done nothing"} {
		report := renewalReport{out: io.Discard, counts: make(map[owner.State]int)}
		report.add(owner.Result{State: owner.Busy, Error: why})
		if err := report.end(nil); errors.As(err, new(exitError)) != (why != "") {
			t.Errorf("with %q: %v", why, err)
		}
	}
}
