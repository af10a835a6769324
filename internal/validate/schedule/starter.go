package schedule

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

const (
	// burst is how many starts may come at once, at any pace. A resolver's socket must hold their queries.
	burst = 64
	// handful is how many start after each look at the CPU.
	handful = burst / 4
	// breather is how long a Starter waits when the CPU has no room.
	breather = time.Millisecond
	// maxIdle is how many goroutines may wait for a function. A new one for each would
	// have to grow its stack again, and would share its context's locks with every other.
	maxIdle = 256
)

// A Starter starts functions in order, as fast as the CPU has room for them. Go has no
// priorities, so each that is started beyond that is one more that the rest of the
// process must queue behind. It is safe for concurrent use.
type Starter struct {
	room    func() int
	pace    func() int
	wake    signal
	handOff chan func(context.Context)
	idle    atomic.Int64

	mu    sync.Mutex
	queue []func(context.Context)
}

// NewStarter returns a Starter that keeps about perCore goroutines waiting for each
// core. perSecond, if not nil, returns how many functions may start in a second.
func NewStarter(perCore int, perSecond func() int) *Starter {
	room := func() int { return pace.CPURoom(perCore) }
	return &Starter{room: room, pace: perSecond, wake: newSignal(), handOff: make(chan func(context.Context))}
}

// Go queues a function. It never blocks.
func (s *Starter) Go(f func(context.Context)) {
	s.mu.Lock()
	s.queue = append(s.queue, f)
	s.mu.Unlock()
	s.wake.raise()
}

// Run works until ctx ends, and then waits for the functions that it has started.
func (s *Starter) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	limiter, room := rate.NewLimiter(rate.Inf, burst), 0
	for s.wake.wait(ctx, nil) {
		s.mu.Lock()
		queue := s.queue
		s.queue = nil
		s.mu.Unlock()
		for _, f := range queue {
			if room == 0 {
				room = s.awaitRoom(ctx, limiter)
			}
			if ctx.Err() != nil {
				return
			}
			room--
			select {
			case s.handOff <- f:
			default:
				running.Go(func() { s.work(ctx, f) })
			}
		}
	}
}

// awaitRoom returns how many functions may start. It is never none, since a busy
// process must not starve them.
func (s *Starter) awaitRoom(ctx context.Context, limiter *rate.Limiter) int {
	room := min(s.room(), handful)
	if room <= 0 {
		pace.For(ctx, breather)
		room = handful
	}
	if s.pace != nil {
		limiter.SetLimit(rate.Limit(s.pace()))
		_ = limiter.WaitN(ctx, room) // fails only when ctx ends
	}
	return room
}

func (s *Starter) work(ctx context.Context, f func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for f != nil {
		f(ctx)
		if f = nil; s.idle.Add(1) <= maxIdle {
			select {
			case f = <-s.handOff:
			case <-ctx.Done():
			}
		}
		s.idle.Add(-1)
	}
}

// A signal wakes one goroutine, once for any number of raises.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() { pace.Wake(s) }

// wait returns at a raise or a tick, and reports whether ctx is still live.
func (s signal) wait(ctx context.Context, ticks <-chan time.Time) bool {
	select {
	case <-s:
	case <-ticks:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
