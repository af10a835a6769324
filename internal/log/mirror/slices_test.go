package mirror_test

import (
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
)

func TestASliceIsCopiedAndKeptUntilItsSignersHaveSignedAWindow(t *testing.T) {
	t.Parallel()
	l := instantLog(t)
	plan := l.Plan(20)
	plan.Grow(5, logtest.Everyone)
	want := plan.Grow(10, logtest.Everyone)
	plan.Grow(20, firstFive)
	plan.Close(firstFive)
	c := emptyCopy(t, l)
	hasIt := func() bool { kept := c.Slices(); return len(kept) == 1 && kept[0].Hash() == want.Hash() }
	for _, damaged := range []bool{true, false} {
		_, stop := follow(t, c, mirror.Options{})
		logtest.Eventually(t, "the copy has the slice", hasIt)
		if stop(); damaged {
			logtest.FlipBit(t, filepath.Join(c.Dir, "slices"), 100)
		}
		if c = logtest.Open(t, c.Dir, l.Policy(), logstore.Config{}); hasIt() == damaged {
			t.Fatalf("with damage (%t), it starts with %d slices", damaged, len(c.Slices()))
		}
	}
	follow(t, c, mirror.Options{})
	plan = l.Plan(1)
	plan.Grow(1, firstFive)
	plan.Close(logtest.Everyone)
	logtest.Eventually(t, "both have dropped it", func() bool { return len(c.Slices())+len(l.Slices()) == 0 })
}
