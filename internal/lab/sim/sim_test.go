package sim

import (
	"bytes"
	"reflect"
	"runtime"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
)

func TestSeeds(t *testing.T) {
	last, counts := uint64(200), map[string]int{}
	if testing.Short() {
		last = 20
	}
	seeded.Explore(t.Context(), Run, 1, last, runtime.GOMAXPROCS(0), func(result Result) bool {
		if result.Violation != nil {
			t.Errorf("%v\nreplay: go run ./cmd/lantern-lab sim --seeds %d --trace", result.Violation, result.Seed)
		}
		for name, count := range result.Counts {
			counts[name] += count
		}
		return true
	})
	if testing.Short() {
		return
	}
	want := []string{
		"entries", "rejections", "refusals", "entered again", "disks replaced", "damage met by a start", "locks after round 0", "look-ups that waited for peers",
		"boundaries crossed", "format 1 closes ended by this release", "yeses renewed",
		"evidence: records", "evidence: reports", "evidence: proposals", "evidence: votes",
	}
	for _, f := range new(run).faults() {
		want = append(want, "fault: "+f.name)
	}
	for _, name := range want {
		if counts[name] == 0 {
			t.Errorf("no run had %q", name)
		}
	}
}

func TestSeedsReplayExactly(t *testing.T) {
	digests := map[uint32]bool{}
	for seed := range uint64(12) {
		var trace bytes.Buffer
		first, second := Run(seed, nil), Run(seed, &trace)
		if !reflect.DeepEqual(first, second) || trace.Len() == 0 {
			t.Errorf("seed %d gave\n%+v, and then\n%+v", seed, first, second)
		}
		digests[first.Digest] = true
	}
	if len(digests) != 12 {
		t.Errorf("12 seeds gave %d different runs", len(digests))
	}
}

func TestAmendments(t *testing.T) {
	last, counts := uint64(120), map[string]int{}
	if testing.Short() {
		last = 15
	}
	seeded.Explore(t.Context(), RunAmendments, 1, last, runtime.GOMAXPROCS(0), func(result Result) bool {
		if result.Violation != nil {
			t.Errorf("%v\nreplay: go run ./cmd/lantern-lab sim --amend --seeds %d --trace", result.Violation, result.Seed)
		}
		for name, count := range result.Counts {
			counts[name] += count
		}
		return true
	})
	for _, name := range []string{
		"amendments", "amendments taken: false", "keys lost", "messages by retired keys", "entries that name a newcomer in its first batch",
		"blows in a handover", "operators gone before the handover", "starts refused for an old policy file",
	} {
		if counts[name] == 0 && !testing.Short() {
			t.Errorf("no run had %q", name)
		}
	}
}
