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
// It fails if a shelved parcel cannot be read back.
func (c *Cache) build(in *Input, entries []entry) (_ []bundle.Bundle, ok bool) {
	template := in.Policy.Template(in.batch())
	bundles := make([]bundle.Bundle, (len(entries)+mtc.BundleSize-1)/mtc.BundleSize)
	run := func(entries []entry, i int) []entry {
		return entries[i*mtc.BundleSize : min((i+1)*mtc.BundleSize, len(entries))]
	}
	var changed []int
	parcels := newReading()
	for i := range bundles {
		if i < len(c.bundles) && slices.Equal(run(entries, i), run(c.entries, i)) {
			bundles[i] = c.bundles[i]
			continue
		}
		changed = append(changed, i)
		for _, e := range run(entries, i) {
			parcels.need(e.parcel, e.position)
		}
	}
	if !parcels.load(in) {
		return nil, false
	}
	inParallel(len(changed), func() func(int) {
		var builder bundle.Builder
		var encoded []byte
		return func(task int) {
			for _, e := range run(entries, changed[task]) {
				encoded = template.AppendEntry(encoded[:0], parcels.of(e.parcel).Subject(int(e.position)), uint64(e.validators))
				builder.Add(encoded)
			}
			bundles[changed[task]] = builder.Finish()
		}
	})
	c.spare, c.entries, c.bundles = c.entries, entries, bundles
	return bundles, true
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
