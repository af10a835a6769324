package sim

import (
	"runtime"
	"testing"
)

func TestLoad(t *testing.T) {
	last, counts := uint64(8), map[string]int{}
	if testing.Short() {
		last = 4
	}
	Explore(t.Context(), RunLoad, 1, last, runtime.GOMAXPROCS(0), func(result Result) bool {
		if result.Violation != nil {
			t.Errorf("%v\nreplay: go run ./cmd/lantern-lab sim --load --seeds %d --trace", result.Violation, result.Seed)
		}
		if result.Counts["entries"] < 100 {
			t.Errorf("seed %d kept its promises by making next to none: %v", result.Seed, result.Counts)
		}
		for name, count := range result.Counts {
			counts[name] += count
		}
		return true
	})
	if counts["places dropped"] == 0 {
		t.Error("no line was ever full")
	}
}
