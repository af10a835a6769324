// Package heap paces the garbage collector of a process that runs for long.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// The garbage that may build up between collections is the most of: a fixed
// amount, a share of the live heap, and what the operator makes in a few seconds.
const (
	minHeadroom     = 256 << 20
	headroomPercent = 25
	headroomSeconds = 4
	rateMemory      = 32 // seconds in the moving average, so that a burst does not count
	// Go takes the headroom as a percentage, which is far too much if the live heap
	// grows before the next look. A memory limit just above the aim holds until then.
	looksPerSecond = 10
)

// The headroom gives way to keep the process within its aim, but never so far that
// collecting would cost much.
const (
	leastSeconds    = 1.5       // of allocation
	maxLeast        = 512 << 20 // caps that, on a small machine
	leastPartOfLive = 3
)

// A Footprint is the memory that a process aims to stay within, and the most of it that
// fast allocation may claim as headroom.
type Footprint struct {
	aim, busyHeadroom uint64
	fastHeadroom      uint64 // takes the place of maxLeast if it is more
	hugePages         bool   // which gain little unless the CPU goes on the heap, and not on signatures and sockets
}

// headroomPerCore is leastSeconds of what a core allocates when it is fully busy with orders.
const headroomPerCore = 160 << 20

// on returns the footprint for a machine. A large one allocates faster, so with a fixed headroom it would collect
// several times a second. The aim stays: only fast allocation takes the memory, and never over a third of it.
func (f Footprint) on(cores int, memory uint64) Footprint {
	f.fastHeadroom = min(uint64(cores)*headroomPerCore, memory/3)
	f.busyHeadroom = max(f.busyHeadroom, f.fastHeadroom)
	return f
}

// besideHeap is what Go's limit does not count: the program itself (40 MiB), Pebble's caches and
// memtables if cgo is on (120, or up to 400 in a Core), and mapped files.
const besideHeap = 256 << 20

var (
	// Operator aims at 1 GiB in all.
	Operator = Footprint{aim: 1<<30 - besideHeap, busyHeadroom: 512 << 20}
	// Core is an operator with workers. It has 3 GiB: it is what limits them, and each collection marks its whole heap.
	Core = Footprint{aim: 2560 << 20, busyHeadroom: 2048 << 20, hugePages: true}
	// Worker has little that lives long, so Go's default would collect several times a second, and shrink its stacks each time.
	Worker = Footprint{aim: 1536 << 20, busyHeadroom: 1024 << 20, hugePages: true}
)

func (f Footprint) headroom(rate uint64) uint64 {
	return min(max(rate*headroomSeconds, minHeadroom), f.busyHeadroom)
}

// memoryLimit returns the soft limit for a process that has a live heap, takes overhead
// beside its heap's objects, and allocates at a rate.
func (f Footprint) memoryLimit(live, overhead, rate uint64) uint64 {
	least := max(min(uint64(float64(rate)*leastSeconds), max(maxLeast, f.fastHeadroom)), live/leastPartOfLive, minHeadroom/2)
	most := max(f.headroom(rate)*9/8, live)
	return min(max(f.aim, overhead+live+least), overhead+live+most)
}

// Pace sizes the garbage collector's headroom, unless GOGC does. Go's
// default of doubling collects too often while a batch is young, and takes
// gigabytes more than it needs once a large one has built up.
func Pace(ctx context.Context, f Footprint) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	given := debug.SetMemoryLimit(-1) // GOMEMLIMIT, or none
	defer debug.SetMemoryLimit(given)
	f = f.on(pace.Cores(), machineMemory(os.DirFS("/")))
	if f.hugePages {
		AskForHugePages(min(f.aim, uint64(given)/2))
	}
	metrics.Read(samples)
	before, rate := samples[1].Value.Uint64(), uint64(0)
	var set int
	var limited int64
	for tick := time.Tick(time.Second / looksPerSecond); ; {
		metrics.Read(samples)
		live, allocated := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		const looks = rateMemory * looksPerSecond
		rate, before = (rate*(looks-1)+(allocated-before)*looksPerSecond)/looks, allocated
		percent := max(int(100*f.headroom(rate)/max(live, minHeadroom/4)), headroomPercent)
		if change := max(percent-set, set-percent); change > set/16 { // Each change stops the world.
			debug.SetGCPercent(percent)
			set = percent
		}
		overhead := samples[2].Value.Uint64() - samples[3].Value.Uint64() - samples[4].Value.Uint64() - samples[5].Value.Uint64()
		limit := min(int64(f.memoryLimit(live, overhead, rate)), given)
		if change := max(limit-limited, limited-limit); change > limited/32 {
			debug.SetMemoryLimit(limit)
			limited = limit
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
	}
}
