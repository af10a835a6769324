package sim

import (
	"runtime"
	"testing"
)

func TestOutages(t *testing.T) {
	last, counts := uint64(12), map[string]int{}
	if testing.Short() {
		last = 4
	}
	Explore(t.Context(), RunOutages, 1, last, runtime.GOMAXPROCS(0), func(result Result) bool {
		if result.Violation != nil {
			t.Errorf("%v\nreplay: go run ./cmd/lantern-lab sim --outage --seeds %d --trace", result.Violation, result.Seed)
		}
		for name, count := range result.Counts {
			counts[name] += count
		}
		return true
	})
	for _, name := range []string{"entries", "quorums lost", "orderly restarts", "flaps"} {
		if counts[name] == 0 {
			t.Errorf("no run had %q", name)
		}
	}
}
