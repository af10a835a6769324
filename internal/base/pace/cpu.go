package pace

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
)

// allCores is GOMAXPROCS as it was before [FitProcs], or zero.
var allCores atomic.Int64

// Cores returns how many cores the process may use. Size things by this, since [FitProcs] varies GOMAXPROCS.
func Cores() int { return max(runtime.GOMAXPROCS(0), int(allCores.Load())) }

// CPURoom returns how many more goroutines may be started before so many wait for each core. Go has no
// priorities, so each beyond that is one more that every step of the rest of the process must queue behind.
func CPURoom(perCore int) int { return perCore*Cores() - runnable() }

func runnable() int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}
