package archive

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// Release e9294e5 calls a flooded list damaged, and its doctor says to delete it. No peer may have another.
func TestAFloodedListOutlivesItsDeletionByAnEarlierRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		f := w.flood(40_000)
		a, stop := w.start(Options{Self: 1, Read: w.read})
		settle()
		must(t, os.Link(pathOf(a.Dir, 0), pathOf(a.Dir, 0)+spareSuffix)) // as release 7b43e8ed does
		restartWithout := func() {
			settle()
			stop()
			must(t, os.Remove(pathOf(a.Dir, 0)))
			a, stop = w.start(Options{Self: 1, Dir: a.Dir, Read: emptyWAL})
			settle()
		}
		restartWithout()
		if r, _, err := find(a, f.issued.ID); r == nil || err != nil {
			t.Fatalf("an entry's request is %v, %v", r, err)
		}

		must(t, os.Truncate(pathOf(a.Dir, 0), 1000))
		restartWithout()
		if _, err := os.Stat(pathOf(a.Dir, 0)); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("a list that is truly damaged comes back: %v", err)
		}
	})
}
