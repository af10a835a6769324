package archive

import (
	"errors"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAListThatLeavesRequestsOutBarsTheWayBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		w.publish(0, w.junk(2)...) // It is large, and whole.
		w.publish(0, w.junk(3)...)
		w.fill()
		a, _ := w.start(Options{Self: 1, Read: w.read})
		settle()
		if flooded, err := Flooded(a.Dir); err != nil || !slices.Equal(flooded, []uint64{1}) {
			t.Errorf("got %v, %v", flooded, err)
		}
	})
}

// Release e9294e5 calls a flooded list damaged, and its doctor says to delete it. No peer may have another.
func TestAFloodedListOutlivesItsDeletionByAnEarlierRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		f := w.flood(40_000)
		a, stop := w.start(Options{Self: 1, Read: w.read})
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
