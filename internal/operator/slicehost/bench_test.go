package slicehost_test

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

// BenchmarkSevenCores keeps a number of requests in flight, spread over the doors, for 20 seconds on the real clock.
// All seven cores share the process and the disk. It counts a certificate once its standalone form is made, and
// verifies one of each call. Nothing validates names, or checks an owner's signature.
func BenchmarkSevenCores(b *testing.B) {
	for _, load := range []struct{ callers, call int }{{7, 1}, {70, 50}, {140, 250}} {
		b.Run(fmt.Sprintf("inflight=%d", load.callers*load.call), func(b *testing.B) {
			for range b.N {
				benchmarkSevenCores(b, load.callers, load.call)
			}
		})
	}
}

func benchmarkSevenCores(b *testing.B, callers, call int) {
	c := newCluster(b, time.Hour)
	v := verify.New(c.policy)
	_, err := c.certify(1, c.up(), sealtest.Item(c.policy, 0, 0).Request)
	logtest.Must(b, err)
	var (
		calls errgroup.Group
		mu    sync.Mutex
		waits []time.Duration
	)
	began, used := time.Now(), processorTime(b)
	for caller := range callers {
		calls.Go(func() error {
			for site := caller << 24; time.Since(began) < 20*time.Second; {
				requests := make([]*request.Request, call)
				for i := range requests {
					site++
					requests[i] = sealtest.Item(c.policy, site, 0).Request
				}
				asked := time.Now()
				certificates, err := c.certify(1+caller%operators, c.up(), requests...)
				if err == nil {
					err = v.Verify(certificates[0], requests[0].Names[0], time.Now())
				}
				if err != nil {
					return err
				}
				mu.Lock()
				waits = append(waits, time.Since(asked))
				mu.Unlock()
			}
			return nil
		})
	}
	logtest.Must(b, calls.Wait())
	slices.Sort(waits)
	count := float64(len(waits) * call)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(count/time.Since(began).Seconds(), "certificates/s")
	b.ReportMetric(float64((processorTime(b)-used).Microseconds())/count, "cpu-µs/certificate")
	b.ReportMetric(waits[len(waits)/2].Seconds(), "p50-s")
	b.ReportMetric(waits[len(waits)*99/100].Seconds(), "p99-s")
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	logtest.Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkTwoCatchUp issues 1,500 requests a second, with proofs of 2 kB. For a minute one operator is cut off and
// another is down. The heap is that of all seven, at the end of that minute and 40 seconds later.
func BenchmarkTwoCatchUp(b *testing.B) {
	c := newCluster(b, time.Hour)
	c.cutOff.Store(6)
	c.stop(7)
	site := 0
	for _, phase := range []struct {
		name string
		span time.Duration
	}{{"out", time.Minute}, {"back", 40 * time.Second}} {
		var calls errgroup.Group
		began, waits := time.Now(), make([]time.Duration, phase.span/(10*time.Millisecond))
		for i := range waits {
			time.Sleep(time.Until(began.Add(time.Duration(i) * 10 * time.Millisecond)))
			requests := make([]*request.Request, 15)
			for j := range requests {
				site++
				requests[j] = sealtest.Item(c.policy, site, 0).Request
				requests[j].Proof = make([]byte, 2000)
			}
			calls.Go(func() error {
				asked := time.Now()
				_, err := c.certify(1+i%7%5, c.policy.Members(), requests...)
				waits[i] = time.Since(asked)
				return err
			})
			if last := c.nodes[7].Load(); last != nil && min(last.View().Stored, c.nodes[6].Load().View().Stored)+2 < c.nodes[1].Load().View().Stored {
				b.ReportMetric(time.Since(began).Seconds(), "catch-up-s")
			}
		}
		logtest.Must(b, calls.Wait())
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		slices.Sort(waits)
		b.ReportMetric(waits[len(waits)*99/100].Seconds(), phase.name+"-p99-s")
		b.ReportMetric(float64(memory.HeapAlloc>>20), phase.name+"-heap-MiB")
		if c.cutOff.Swap(0) != 0 {
			c.start(7)
		}
	}
}
