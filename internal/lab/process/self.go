package process

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// Self returns what this process has consumed so far.
func Self() Usage { return measure(os.Getpid()) }

// WatchLag tells, ten times a second until ctx ends, how long a goroutine of this process waits for its turn.
func WatchLag(ctx context.Context, tell func(time.Duration)) {
	const every = 100 * time.Millisecond
	for began := time.Now(); pace.For(ctx, every); began = time.Now() {
		runtime.Gosched() // A timer's goroutine goes to the front of the queue.
		tell(time.Since(began) - every)
	}
}
