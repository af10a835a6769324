package mirror

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachBatchIsScrubbedWithinTheIntervalAtAnySize(t *testing.T) {
	const interval, batches = 24 * time.Hour, 100
	for _, mebibytes := range []int{1, 10_000} { // of each batch
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 5*interval)
			defer cancel()
			var last [batches]time.Duration
			wantRecent := func(n uint64) {
				if since := time.Since(start) - last[n]; since > interval {
					t.Fatalf("with %d MiB a batch, batch %d went unchecked for %v", mebibytes, n, since)
				}
			}
			scrubEvery(ctx, interval, func() uint64 { return batches }, func(n uint64, spend func(int) error) {
				for range mebibytes {
					_ = spend(1 << 20)
				}
				wantRecent(n)
				last[n] = time.Since(start)
			})
			for n := range uint64(batches) {
				wantRecent(n)
			}
		})
	}
}

func TestASmallLogIsScrubbedGently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, spend := time.Now(), scrubPace(t.Context(), time.Now().Add(time.Hour))
		for range 10 {
			_ = spend(scrubRate)
		}
		if took := time.Since(start); took != 10*time.Second {
			t.Errorf("ten seconds' worth took %v", took)
		}
	})
}
