package sim

import (
	"runtime"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
)

func TestLoad(t *testing.T) {
	t.Parallel()
	last, counts := uint64(8), map[string]int{}
	if testing.Short() {
		last = 4
	}
	seeded.Explore(t.Context(), RunLoad, 1, last, runtime.GOMAXPROCS(0), func(result Result) bool {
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

// The rule for holds allows for a tenth of the pace. Here the machines that are slow already
// fall to a tenth again just before a close, so the next close has to wait for them.
func TestReceiptsOutlastAFallThatTheRuleDoesNotAllowFor(t *testing.T) {
	for _, seed := range []uint64{1, 3} { // a burst at seven that are slow; two liars beside two
		r := loadRun(seed, nil)
		result := r.play(func() {
			r.planLoad()
			r.after(r.policy.Period-5*time.Second, func() {
				for _, m := range r.machines {
					if m.speed < fullSpeed {
						m.speed /= 10
						r.after(3*r.policy.Period, func() { m.speed *= 10 })
					}
				}
			})
		})
		if result.Violation != nil || result.Counts["entries"] < 100 {
			t.Errorf("%s: %v, with %v", r.strain, result.Violation, result.Counts)
		}
	}
}
