package slicehost_test

import (
	"fmt"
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
