package archive

import (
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
