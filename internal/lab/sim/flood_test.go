package sim

import (
	"runtime"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
)

func TestFloods(t *testing.T) {
	counts := map[string]int{}
	seeded.Explore(t.Context(), RunFloods, 1, 20, runtime.GOMAXPROCS(0), func(result Result) bool {
		if result.Violation != nil {
			t.Errorf("%v\nreplay: go run ./cmd/lantern-lab sim --flood --seeds %d --trace", result.Violation, result.Seed)
		}
		for name, count := range result.Counts {
			counts[name] += count
		}
		return true
	})
	for _, name := range []string{"entries", "junk parcels written", "abridged pages read back"} {
		if counts[name] == 0 {
			t.Errorf("no run had %q", name)
		}
	}
}
