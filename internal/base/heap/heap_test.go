package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

func TestCollectorsLimitFollowsTheLiveHeap(t *testing.T) {
	t.Setenv("GOGC", "")
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	const none = 1 << 40
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(none))
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go func() { _ = Pace(ctx, Operator) }()
		look := func() int64 {
			runtime.GC()
			time.Sleep(time.Second)
			return debug.SetMemoryLimit(-1)
		}
		small := look()
		if small < minHeadroom || small > 1<<30 {
			t.Errorf("with a small heap, the limit is %d MiB", small>>20)
		}
		live := make([]byte, minHeadroom/2)
		if large := look(); large < small+int64(len(live))/2 {
			t.Errorf("the limit went from %d to %d MiB", small>>20, large>>20)
		}
		runtime.KeepAlive(live)
		if stop(); look() != none {
			t.Error("the limit outlives its keeper")
		}
	})
}

func TestHeadroomGivesWayOnlyWhileThatIsCheap(t *testing.T) {
	for name, c := range map[string]struct{ live, overhead, rate, want uint64 }{ // in MiB
		"a small heap needs less":       {live: 100, overhead: 50, rate: 10, want: 150 + 288},
		"a busy door keeps to the aim":  {live: 400, overhead: 150, rate: 130, want: 768},
		"or as near as is cheap":        {live: 400, overhead: 250, rate: 130, want: 650 + 195},
		"fast allocation is given room": {live: 400, overhead: 250, rate: 400, want: 650 + 512},
		"a large heap is given room":    {live: 2400, overhead: 250, rate: 130, want: 2650 + 800},
	} {
		if got := Operator.memoryLimit(c.live<<20, c.overhead<<20, c.rate<<20) >> 20; got != c.want {
			t.Errorf("%s: the limit is %d MiB, want %d", name, got, c.want)
		}
	}
}

func TestCoreWithWorkersSpendsMemoryOnlyWhileItIsBusy(t *testing.T) {
	for name, c := range map[string]struct{ live, overhead, rate, want uint64 }{ // in MiB
		"a quiet core needs no more":   {live: 100, overhead: 50, rate: 10, want: 150 + 288},
		"a busy core keeps to its aim": {live: 600, overhead: 250, rate: 800, want: 2560},
		"a large heap gets no more":    {live: 2000, overhead: 250, rate: 800, want: 2250 + 666},
	} {
		if got := Core.memoryLimit(c.live<<20, c.overhead<<20, c.rate<<20) >> 20; got != c.want {
			t.Errorf("%s: the limit is %d MiB, want %d", name, got, c.want)
		}
	}
}
