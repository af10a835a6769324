package tally

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// An entry is all that one log entry depends on, given its batch.
type entry struct {
	parcel     *lane.Parcel
	position   uint16
	validators policy.Set
}

// build returns the bundles of the entries, and makes only those that have changed.
func (c *Cache) build(template *mtc.Template, entries []entry) []bundle.Bundle {
	bundles := make([]bundle.Bundle, (len(entries)+mtc.BundleSize-1)/mtc.BundleSize)
	run := func(entries []entry, i int) []entry {
		return entries[i*mtc.BundleSize : min((i+1)*mtc.BundleSize, len(entries))]
	}
	inParallel(len(bundles), func() func(int) {
		var builder bundle.Builder
		var encoded []byte
		return func(i int) {
			if i < len(c.bundles) && slices.Equal(run(entries, i), run(c.entries, i)) {
				bundles[i] = c.bundles[i]
				return
			}
			for _, e := range run(entries, i) {
				encoded = template.AppendEntry(encoded[:0], e.parcel.Subject(int(e.position)), uint64(e.validators))
				builder.Add(encoded)
			}
			bundles[i] = builder.Finish()
		}
	})
	c.spare, c.entries, c.bundles = c.entries, entries, bundles
	return bundles
}

// inParallel does tasks 0 to n-1 on all cores. It calls newWorker once on each
// goroutine, so that a worker can keep buffers.
func inParallel(n int, newWorker func() func(task int)) {
	var next atomic.Int64
	work := func() {
		do := newWorker()
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			do(i)
		}
	}
	var helpers sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
}
