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

// A queue calls functions in order, on a goroutine that lives while there are any.
type queue struct {
	drained func() // if set, it follows each run of functions

	mu      sync.Mutex
	waiting []func()
	running bool
}

// add never waits for an earlier function.
func (q *queue) add(f func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, f)
	if !q.running {
		q.running = true
		go q.run()
	}
}

func (q *queue) run() {
	for calls := q.take(); calls != nil; calls = q.take() {
		for _, f := range calls {
			f()
		}
		if q.drained != nil {
			q.drained()
		}
	}
}

func (q *queue) take() (calls []func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	calls, q.waiting = q.waiting, nil
	q.running = calls != nil
	return calls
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
