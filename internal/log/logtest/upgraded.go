package logtest

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// NewUpgraded returns a log whose batches are all live. Batch 0 is of format 2 and batch 1 of
// format 3. Batch 2 is empty, and its amendment makes certificates instant, and of the given draft, from
// batch 4. Batch 5 has just closed, and is the caller's to append.
func NewUpgraded(t testing.TB, draft mtc.Draft) *Log {
	t.Helper()
	start := time.Now().Truncate(time.Second).Add(-6 * time.Hour)
	l := NewWithPolicy(t, policy.Policy{WindowLength: 14, Start: start, Period: time.Hour}, 300)
	l.Author.Format = window.Format3
	l.Append(700, Everyone)
	l.Amend(policytest.Instant(true), policytest.FollowDraft(draft))
	l.Append(5, Everyone)
	l.Append(1500, Everyone)
	return l
}

// AppendStranded appends a batch that operator 5 has signed only up to a slice halfway. Of each
// half, the first entry has validators 1 to 5, so that only the one before that slice verifies. The others have all.
func (l *Log) AppendStranded(size int) *window.Window {
	l.t.Helper()
	own, plain := l.Count(), *l.Author
	l.Author.Sites = func(batch uint64, i int) (history.Site, bool) {
		site := plain.Site(batch, i)
		if batch == own {
			if site.Validators = l.Policy().Members(); i%(size/2) == 0 {
				site.Validators = 0b111110
			}
		}
		return site, true
	}
	w := l.Append(size, Everyone&^(1<<5))
	l.Slice(5, w.Head().Start+uint64(size/2))
	return w
}
