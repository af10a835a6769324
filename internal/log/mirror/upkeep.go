package mirror

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// scrubRate is in bytes a second. It takes a few percent of one core, and
// covers a full window in twenty minutes. A log that is too large for it is read faster.
const scrubRate = 4 << 20

// scrub checks everything on disk, over and over.
func (f *Follower) scrub(ctx context.Context) {
	scrubEvery(ctx, f.options.ScrubInterval, f.store.Count, func(n uint64, spend func(int) error) {
		if err := f.store.Scrub(n, spend); err != nil && ctx.Err() == nil {
			f.log.Warn("cannot check a stored batch", "batch", n, "error", err)
		}
	})
}

// scrubEvery checks each batch at least once in the interval. Passes start three quarters of it apart, and
// take the other quarter at most. The first starts at a random time and each at a random batch, so
// that frequent restarts leave no batch unchecked for good, and operators do not all scrub at once.
func scrubEvery(ctx context.Context, interval time.Duration, batches func() uint64, check func(n uint64, spend func(int) error)) {
	for wait := interval/4 + rand.N(interval/2+1); pace.For(ctx, wait); {
		start, count, offset := time.Now(), batches(), uint64(rand.Uint32())
		for i := uint64(0); i < count && ctx.Err() == nil; i++ {
			due := start.Add(interval / 4 / time.Duration(count) * time.Duration(i+1))
			check((offset+i)%count, scrubPace(ctx, due))
		}
		wait = interval*3/4 - time.Since(start)
	}
}

// scrubHeld checks what is served from memory once a period, since an export waits for it.
func (f *Follower) scrubHeld(ctx context.Context) {
	for period := f.store.Policy().Period; pace.For(ctx, period); {
		spend := scrubPace(ctx, time.Now().Add(period))
		if err := f.store.ScrubHeld(spend); err != nil && ctx.Err() == nil {
			f.log.Warn("cannot check the stored amendments and lists", "error", err)
		}
	}
}

// scrubPace keeps reading to scrubRate, but waits no more once it is due to have ended.
func scrubPace(ctx context.Context, due time.Time) func(bytes int) error {
	next := time.Now()
	return func(bytes int) error {
		next = next.Add(time.Duration(bytes) * time.Second / scrubRate)
		pace.For(ctx, min(time.Until(next), time.Until(due)))
		return ctx.Err()
	}
}

// prune applies the retention setting, learns what the sources have pruned, and checks what an export could not read.
func (f *Follower) prune(ctx context.Context) {
	for ok := true; ok; ok = pace.For(ctx, min(f.store.Policy().Period, time.Minute)) {
		if err := f.store.Prune(); err != nil {
			f.log.Error("cannot prune the log", "error", err)
		}
		if err := f.store.ScrubDoubted(func(int) error { return ctx.Err() }); err != nil && ctx.Err() == nil {
			f.log.Warn("cannot check a stored batch", "error", err)
		}
		f.reviewClaims()
	}
}
