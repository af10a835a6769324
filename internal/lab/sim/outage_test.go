package sim

import (
	"runtime"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/request"
)

func TestOutages(t *testing.T) {
	last, counts := uint64(12), map[string]int{}
	if testing.Short() {
		last = 4
	}
	seeded.Explore(t.Context(), RunOutages, 1, last, runtime.GOMAXPROCS(0), func(result Result) bool {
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

func TestAnOperatorThatKeepsRestartingHoldsUpNoClose(t *testing.T) {
	for seed, restart := range []func(*process, time.Duration){(*process).stop, (*process).cutPower, (*process).cutPower} {
		r := outageRun(uint64(seed+1), nil)
		if v := r.play(func() { r.planFlapping(restart) }).Violation; v != nil {
			t.Errorf("seed %d: %v", seed+1, v)
		}
	}
}

func TestTheOldYesesOfOperatorsThatReturnLateEndNoWait(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		r := outageRun(seed+1, nil)
		if result := r.play(r.planLateReturn); result.Violation != nil || result.Counts["yeses renewed"] == 0 {
			t.Errorf("seed %d: %v, with %d yeses renewed", seed+1, result.Violation, result.Counts["yeses renewed"])
		}
	}
}

func TestOnlyASiteThatOutlastsThePatienceMayBeRejected(t *testing.T) {
	for name, c := range map[string]struct {
		timeout, retry, rejected time.Duration // when each begins, in seconds after the outage. An attempt takes 20.
		operator                 int
		excused                  bool
	}{
		"the retry is cut off":         {25, 45, 61, 3, true},
		"the retry ends in time":       {10, 30, 61, 3, false},
		"the retry begins too late":    {25, 70, 80, 3, false},
		"the rejection is early":       {25, 45, 59, 3, false},
		"it timed out only beforehand": {-30, 45, 61, 3, false},
		"it has that operator's yes":   {25, 45, 70, 2, false},
	} {
		r := outageRun(1, nil)
		s := r.newSite()
		r.returned = time.Hour
		at := func(seconds time.Duration) { r.now = r.returned + seconds*time.Second }
		at(c.timeout)
		r.noteAttempt(c.operator, &node.Check{ID: s.id}, request.Verdict{Problem: request.Connection}, 20*time.Second)
		at(c.retry)
		r.noteAttempt(c.operator, &node.Check{ID: s.id}, request.Verdict{}, 20*time.Second)
		if at(c.rejected); r.outlastsPatience(s, set(1).With(2)) != c.excused {
			t.Errorf("%s: excused is not %t", name, c.excused)
		}
	}
}
