package mirror

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// scrubRate is in bytes a second. It takes a few percent of one core, and
// covers a full window in twenty minutes.
const scrubRate = 4 << 20

// scrub checks everything on disk, over and over. A pass starts after a random
// part of the interval and at a random batch, so that frequent restarts leave
// no batch unchecked for good, and operators do not all scrub at once.
func (f *Follower) scrub(ctx context.Context) {
	spend, interval := scrubPace(ctx), f.options.ScrubInterval
	for wait := interval/4 + rand.N(interval/2+1); pace.For(ctx, wait); wait = interval {
		count, offset := f.store.Count(), uint64(rand.Uint32())
		for i := range count {
			n := (offset + i) % count
			err := f.store.Scrub(n, spend)
			if ctx.Err() != nil {
				return
			}
			if err != nil {
				f.log.Warn("cannot check a stored batch", "batch", n, "error", err)
			}
		}
	}
}

// scrubHeld checks what is served from memory once a period, since an export waits for it.
func (f *Follower) scrubHeld(ctx context.Context) {
	spend := scrubPace(ctx)
	for pace.For(ctx, f.store.Policy().Period) {
		if err := f.store.ScrubHeld(spend); err != nil && ctx.Err() == nil {
			f.log.Warn("cannot check the stored amendments and lists", "error", err)
		}
	}
}

func scrubPace(ctx context.Context) func(bytes int) error {
	limiter := rate.NewLimiter(scrubRate, scrubRate)
	return func(bytes int) error { return limiter.WaitN(ctx, min(bytes, scrubRate)) }
}

// prune applies the retention setting.
func (f *Follower) prune(ctx context.Context) {
	for ok := true; ok; ok = pace.For(ctx, min(f.store.Policy().Period, time.Minute)) {
		if err := f.store.Prune(); err != nil {
			f.log.Error("cannot prune the log", "error", err)
		}
	}
}
