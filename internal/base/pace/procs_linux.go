package pace

import (
	"math"
	"runtime"
	"syscall"
	"time"
)

const (
	fitEvery = 12 * Beat
	// fitMemory is how many looks the average load covers, and how many pass before processors are given up.
	fitMemory = 10
	// procsPerCore is how many processors the process keeps for each core's worth of its average load.
	procsPerCore = 2
	// leastProcs leaves one to go on while another waits for the disk.
	leastProcs = 2
	// longQueue is how many goroutines may wait for each processor before all are taken up.
	longQueue = 64
)

// FitProcs keeps GOMAXPROCS at about twice the cores that the process uses, and at most [Cores]. While Go has
// an idle processor, it wakes a thread for almost every goroutine, which then runs with a cold cache and spins
// in search of another. A process that is at least half busy has all its cores. It runs for the life of the process.
func FitProcs() {
	f := fit{cores: Cores(), procs: Cores(), hold: fitMemory}
	if f.cores <= leastProcs {
		return
	}
	allCores.Store(int64(f.cores))
	for then, before := time.Now(), cpuTime(); ; {
		time.Sleep(ToBeat(fitEvery))
		now, spent, had := time.Now(), cpuTime(), f.procs
		if f.look(float64(spent-before)/float64(now.Sub(then)), runnable()); f.procs != had {
			runtime.GOMAXPROCS(f.procs)
		}
		then, before = now, spent
	}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // The arguments are valid.
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// A fit chooses the number of processors. It adds them at once, and gives them up slowly.
type fit struct {
	cores, procs int
	load         float64 // in cores
	hold         int     // looks
}

// look takes the cores that were used since the last look, and the goroutines that wait for one.
func (f *fit) look(used float64, waiting int) {
	f.load += (used - f.load) / fitMemory
	want := max(int(math.Ceil(f.load*procsPerCore)), leastProcs)
	if waiting > longQueue*f.procs { // also when other programs have the CPU, and so little is used
		want = f.cores
	} else if used > 0.95*float64(f.procs) {
		want = max(want, f.procs+(f.procs+1)/2)
	}
	if f.hold--; want >= f.procs || f.hold <= 0 {
		f.procs, f.hold = min(want, f.cores), fitMemory
	}
}
