package pace

import (
	"runtime"
	"runtime/metrics"
)

// CPURoom returns how many more goroutines may be started before so many wait for each core. Go has no
// priorities, so each beyond that is one more that every step of the rest of the process must queue behind.
func CPURoom(perCore int) int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return perCore*runtime.GOMAXPROCS(0) - int(sample[0].Value.Uint64())
}
