package sim

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
)

// A Simulation runs one seed, as [Run] does.
type Simulation func(seed uint64, trace io.Writer) Result

// Explore runs the seeds from first to last on several goroutines. It passes
// each result to report, one at a time, until that returns false or ctx ends.
func Explore(ctx context.Context, run Simulation, first, last uint64, workers int, report func(Result) bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var taken atomic.Uint64
	var reporting sync.Mutex
	var all sync.WaitGroup
	for range workers {
		all.Go(func() {
			for i := taken.Add(1) - 1; i <= last-first && ctx.Err() == nil; i = taken.Add(1) - 1 {
				result := run(first+i, nil)
				reporting.Lock()
				if ctx.Err() == nil && !report(result) {
					stop()
				}
				reporting.Unlock()
			}
		})
	}
	all.Wait()
}
