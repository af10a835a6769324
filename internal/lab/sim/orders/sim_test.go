package orders

import (
	"runtime"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
)

func TestSeeds(t *testing.T) {
	counts := map[string]int{}
	seeded.Explore(t.Context(), Run, 1, 100, runtime.GOMAXPROCS(0), func(result seeded.Result) bool {
		if result.Violation != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Violation)
		}
		for what, count := range result.Counts {
			counts[what] += count
		}
		return !t.Failed()
	})
	for _, what := range []string{"orders issued", "orders sought", "endings confirmed", "lost disks", "plots: two keys", "plans: both"} {
		if counts[what] == 0 && !t.Failed() {
			t.Errorf("no seed had %s", what)
		}
	}
}

func TestSeedReplays(t *testing.T) {
	for seed := range uint64(4) {
		if a, b := Run(seed, nil), Run(seed, nil); a.Digest != b.Digest {
			t.Errorf("seed %d ran in two ways", seed)
		}
	}
}

// Two liars have just begun to withhold their yeses, and one honest check takes over two seconds.
func TestOneSlowCheckBesideTwoWithholdersLosesNoOrder(t *testing.T) {
	if v := Run(920215, nil).Violation; v != nil {
		t.Error(v)
	}
}
