package sim

import (
	"runtime"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
)

func TestRevocations(t *testing.T) {
	last, counts := uint64(100), map[string]int{}
	if testing.Short() {
		last = 15
	}
	seeded.Explore(t.Context(), RunRevocations, 1, last, runtime.GOMAXPROCS(0), func(result Result) bool {
		if result.Violation != nil {
			t.Errorf("%v\nreplay: go run ./cmd/lantern-lab sim --revoke --seeds %d --trace", result.Violation, result.Seed)
		}
		for name, count := range result.Counts {
			counts[name] += count
		}
		return true
	})
	for _, name := range []string{"revocations by signature", "revocations by http-01", "revocations by approval", "listed keys that the tally rejected"} {
		if counts[name] == 0 {
			t.Errorf("no run had %q", name)
		}
	}
}
