package accountstore

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestTheFilterHasEveryRecordThatIsCommittedDuringAScrub(t *testing.T) {
	s := must(Open(nil, t.TempDir(), nil))
	defer s.Close()
	const old, count = 3 * scrubStep, 3*scrubStep + 200
	check(t, s.Commit(madeUp(0, old), nil))
	var scrubbing sync.WaitGroup
	var done atomic.Bool
	scrubbing.Go(func() {
		for more := true; more; more = !done.Load() {
			if err := s.Scrub(); err != nil {
				t.Error(err)
			}
		}
	})
	for n := old; n < count && !t.Failed(); n++ {
		if err := s.Commit(madeUp(n, n+1), nil); err != nil || !hasAll(s, madeUp(old, n+1)) {
			t.Errorf("a record is missing after commit %d: %v", n, err)
		}
	}
	done.Store(true)
	if scrubbing.Wait(); !hasAll(s, madeUp(0, count)) {
		t.Error("a record is missing")
	}
	passed := 0
	for _, r := range madeUp(count, count+10_000) {
		if !s.present.Load().rulesOut(r.ID) {
			passed++
		}
	}
	if passed > 50 {
		t.Errorf("%d of 10,000 absent accounts are looked for on the disk", passed)
	}
}
