package logtest

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// EachDense runs a test on each kind of log that ends with instant batches of format 3, of the
// given sizes: at either draft, and after live batches of format 2 and an amendment of the draft.
// The last has just closed.
func EachDense(t *testing.T, sizes []int, test func(*testing.T, *Log)) {
	for name, build := range map[string]func(*testing.T) *Log{
		"draft 5":        func(t *testing.T) *Log { return NewDense(t, mtc.Draft5, sizes...) },
		"draft 9":        func(t *testing.T) *Log { return NewDense(t, mtc.Draft9, sizes...) },
		"after format 2": func(t *testing.T) *Log { return newUpgraded(t, sizes) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, build(t))
		})
	}
}

func newUpgraded(t testing.TB, sizes []int) *Log {
	const earlier = 4
	start := time.Now().Truncate(time.Second).Add(-time.Duration(earlier+len(sizes)) * time.Hour)
	l := NewWithPolicy(t, policy.Policy{WindowLength: earlier + len(sizes) + WindowLength, Start: start, Period: time.Hour}, 600, 5)
	l.Author.Format = window.Format3
	l.Amend(policytest.Instant(true), policytest.FollowDraft(mtc.Draft9))
	l.Append(7, Everyone)
	for _, size := range sizes {
		l.Append(size, Everyone)
	}
	return l
}

// AppendOver publishes a batch of format 3 as a lying quorum might. Its window lists l's batches,
// but its root and subtrees have the entries of a fork whose batches are of the same sizes.
func (l *Log) AppendOver(fork *Log, size int) {
	l.t.Helper()
	author := *fork.Author
	author.Window = l.Author.Window
	bundles := author.Next(size)
	Must(l.t, author.Publish(l.Store, author.Window, bundles, author.Policy.Members()))
}
