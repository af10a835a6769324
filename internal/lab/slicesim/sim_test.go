package slicesim

import (
	"bytes"
	"reflect"
	"runtime"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
	"github.com/lantern-trust/lantern/policy"
)

func TestSeeds(t *testing.T) {
	for _, c := range []struct {
		flags   string
		options Options
		seeds   uint64
		reaches []string
	}{
		{"--revoke", Options{Revoke: true}, 24, []string{
			"answers: complete", "answers: granted", "answers: rejected", "entries after a request's first", "keys listed",
			"disks replaced", "locks after round 0", "yeses void: entered since", "requests rejected before any parcel", "entries for held requests", "orders finalized",
			"accounts registered", "orders made by liars", "orders sought",
			"key changes", "accounts deactivated", "endings that lost a race", "uses of an ended key", "yeses void: a key has ended since",
			"orders finalized by a later key", "orders shown as valid", "orders shown as invalid", "authorizations shown as deactivated",
		}},
		{"--amend", Options{Amend: true}, 8, []string{"amendments"}},
		{"--steady", Options{Steady: true}, 8, []string{"orders finalized"}},
		{"--outage", Options{Outage: true}, 6, []string{"outages"}},
		{"--bare --amend", Options{Bare: true, Amend: true}, 12, []string{"amendments", "indexes lost"}},
	} {
		t.Run(c.flags, func(t *testing.T) {
			if testing.Short() {
				c.seeds, c.reaches = 2, nil
			}
			counts := map[string]int{}
			seeded.Explore(t.Context(), c.options.Run, 1, c.seeds, runtime.GOMAXPROCS(0), func(result seeded.Result) bool {
				if result.Violation != nil {
					t.Errorf("%v\nreplay: go run ./cmd/lantern-lab sim %s --seeds %d --trace", result.Violation, c.flags, result.Seed)
				}
				for name, count := range result.Counts {
					counts[name] += count
				}
				return true
			})
			for _, name := range c.reaches {
				if counts[name] == 0 {
					t.Errorf("no run had %q", name)
				}
			}
		})
	}
}

// A real operator does, and shows no order of an earlier run until then.
func TestAnOperatorAsksWhetherItsDiskIsOldThoughNobodyCallsIt(t *testing.T) {
	r := newRun(1, nil)
	result := r.play(func() {
		r.storm, r.syncTime, r.steadyDisks, r.calm, r.trueKeys = time.Minute, time.Millisecond, true, true, true
		r.found(policy.Policy{Instant: true, Period: time.Hour}, 4, 0)
		r.healed = r.everyone
		r.addProcesses()
		r.after(5*time.Second, func() { r.processes[0].stop(time.Second) })
		r.after(15*time.Second, func() { r.over = true })
	})
	if result.Violation != nil || !r.processes[0].life.orderer.Knows() {
		t.Errorf("it has not learnt that; the run's violation is %v", result.Violation)
	}
}

func TestSeedsReplayExactly(t *testing.T) {
	options, digests := Options{Amend: true, Revoke: true}, map[uint32]bool{}
	for seed := range uint64(2) {
		var trace bytes.Buffer
		first, second := options.Run(seed, nil), options.Run(seed, &trace)
		if !reflect.DeepEqual(first, second) || trace.Len() == 0 {
			t.Errorf("seed %d gave\n%+v, and then\n%+v", seed, first, second)
		}
		digests[first.Digest] = true
	}
	if len(digests) != 2 {
		t.Error("two seeds gave the same run")
	}
}

// The digest covers every message and its time, so a change that is only for speed must keep it.
func BenchmarkSeeds(b *testing.B) {
	var digest uint32
	for seed := uint64(1); b.Loop(); seed++ {
		digest ^= Options{Amend: true, Revoke: true}.Run(seed, nil).Digest
	}
	b.Logf("digest %08x", digest)
}
