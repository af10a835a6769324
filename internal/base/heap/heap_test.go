package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/fstest"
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

func TestOnlyFastAllocationUsesALargeMachinesMemory(t *testing.T) {
	for name, c := range map[string]struct{ cores, memory, rate, want uint64 }{ // in MiB
		"a usual load keeps to the aim":   {cores: 16, memory: 32768, rate: 100, want: 768},
		"a high one gets its 1.5 s":       {cores: 16, memory: 32768, rate: 1500, want: 550 + 2250},
		"but only a third of the memory":  {cores: 16, memory: 3072, rate: 1500, want: 550 + 1024},
		"and no more than its cores need": {cores: 2, memory: 32768, rate: 1500, want: 550 + 512},
		"an unknown machine is small":     {cores: 16, rate: 1500, want: 550 + 512},
	} {
		if got := Operator.on(int(c.cores), c.memory<<20).memoryLimit(400<<20, 150<<20, c.rate<<20) >> 20; got != c.want {
			t.Errorf("%s: the limit is %d MiB, want %d", name, got, c.want)
		}
	}
}

func TestMemoryIsTheLeastThatAnyGroupAllows(t *testing.T) {
	root := fstest.MapFS{
		"proc/meminfo":     {Data: []byte("MemTotal:       8000 kB\nMemFree: 1 kB\n")},
		"proc/self/cgroup": {Data: []byte("0::/a/b\n")},

		"sys/fs/cgroup/a/b/memory.max": {Data: []byte("max\n")},
	}
	if got := machineMemory(root); got != 8000<<10 {
		t.Errorf("with no limit it has %d bytes", got)
	}
	root["sys/fs/cgroup/a/memory.max"] = &fstest.MapFile{Data: []byte("5000\n")}
	if got := machineMemory(root); got != 5000 {
		t.Errorf("with a limit above its own group it has %d bytes", got)
	}
}
