package schedule

import (
	"runtime"
	"runtime/metrics"
)

// RunQueueRoom returns a Limits.Room that keeps about perCore goroutines waiting
// for each core. Go has no priorities, so every task that is started beyond what
// the CPU can do is one more that the rest of the process must queue behind.
func RunQueueRoom(perCore int) func() int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	limit := perCore * runtime.GOMAXPROCS(0)
	return func() int {
		metrics.Read(sample)
		return limit - int(sample[0].Value.Uint64())
	}
}
