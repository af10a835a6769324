// Package seeded has what the deterministic simulations share: the result of a seed,
// and the search of many.
package seeded

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// A Result is what one seed came to.
type Result struct {
	Seed uint64
	// Violation is the first broken promise, or nil.
	Violation *Violation
	// Digest covers every message and its time. A replay gives the same.
	Digest uint32
	// Counts says how often each thing of interest happened.
	Counts map[string]int
}

// A Violation is a check that failed.
type Violation struct {
	Check  string
	At     time.Duration // since batch 0 opened
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s, at %v: %s", v.Check, v.At, v.Detail) }

// A Simulation runs one seed. If trace is not nil, it gets a line for each event.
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
