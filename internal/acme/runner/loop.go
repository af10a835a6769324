package runner

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

const (
	// Steps keep a gap, so that under load each sync and each packet is shared widely.
	// It is leastGap, and a millisecond more for each thing that the last step wrote,
	// up to mostGap. An event on its own does not wait.
	leastGap = 25 * time.Millisecond
	mostGap  = 32 * time.Millisecond
	// retryPause is the wait after a failed write.
	retryPause = time.Second
)

// A loop times the steps of one machine.
type loop struct {
	wake chan struct{}
	// failing is set while a step cannot be stored. Events that can be repeated are
	// then refused, so that they do not pile up.
	failing atomic.Bool
}

// DiskFails reports whether a step cannot be stored, so that nothing leaves the machine.
func (l *loop) DiskFails() bool { return l.failing.Load() }

// poke asks for a step.
func (l *loop) poke() {
	pace.Wake(l.wake)
}

// repeat calls step until ctx ends: after each poke, and when the wait that it
// returned is over.
func (l *loop) repeat(ctx context.Context, step func() (wrote int, wait time.Duration)) {
	for ctx.Err() == nil {
		began := time.Now()
		wrote, wait := step()
		time.Sleep(min(leastGap+time.Duration(wrote)*time.Millisecond, mostGap) - time.Since(began))
		if left := wait - time.Since(began); left > 0 {
			select {
			case <-l.wake:
			case <-time.After(left):
			case <-ctx.Done():
			}
		}
	}
}

// persist calls write until it reports success, or ctx ends.
func (l *loop) persist(ctx context.Context, write func() bool) bool {
	for !write() {
		l.failing.Store(true)
		if !pace.For(ctx, retryPause) {
			return false
		}
	}
	l.failing.Store(false)
	return true
}

// A queue hands what is added to handle, in order and as much at once as has gathered, on a goroutine
// that lives while there is any. It is safe for concurrent use.
type queue[T any] struct {
	handle func([]T)

	mu      sync.Mutex
	waiting []T
	busy    bool // the goroutine lives, or a caller has taken its place
}

// add never waits for earlier work.
func (q *queue[T]) add(work T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting = append(q.waiting, work); !q.busy {
		q.busy = true
		go func() { q.run(q.take()) }()
	}
}

// claim reports whether the queue was idle. Its caller has then taken the goroutine's place, and must run what take returns.
func (q *queue[T]) claim() (wasIdle bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	wasIdle, q.busy = !q.busy, true
	return wasIdle
}

func (q *queue[T]) run(work []T) {
	for ; work != nil; work = q.take() {
		q.handle(work)
	}
}

// take returns what waits. If there is nothing, the queue is idle.
func (q *queue[T]) take() (work []T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	work, q.waiting = q.waiting, nil
	q.busy = work != nil
	return work
}

func callEach(functions []func()) {
	for _, f := range functions {
		f()
	}
}

// A promise is the end of something that several goroutines wait for.
type promise struct {
	done chan struct{}
	err  error // set before done is closed
}

func newPromise() *promise { return &promise{done: make(chan struct{})} }

func (p *promise) settle(err error) {
	p.err = err
	close(p.done)
}

func (p *promise) isSettled() bool { return pace.IsClosed(p.done) }

func (p *promise) wait(ctx context.Context) error {
	select {
	case <-p.done:
		return p.err
	case <-ctx.Done():
		return ctx.Err()
	}
}
