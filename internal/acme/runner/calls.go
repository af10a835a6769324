package runner

import (
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/protocol/order"
)

// calls are clients' functions that wait for the machine. There may be thousands. A mutex would pass
// from each to the next through the scheduler, and on a busy machine that takes far longer than they do.
// So those that have had to wait are called in turns, by one goroutine. It is safe for concurrent use.
type calls struct {
	enter func(func(*order.Machine)) // takes the machine

	mu      sync.Mutex
	busy    bool // a caller has the machine, or the goroutine lives
	waiting []*call
}

type call struct {
	f        func(*order.Machine)
	panicked chan any // gets nil if it has not
}

// do returns once f has been called, after those that came before it.
func (q *calls) do(f func(*order.Machine)) {
	q.mu.Lock()
	if !q.busy {
		q.busy = true
		q.mu.Unlock()
		defer func() {
			if waiting := q.take(); waiting != nil {
				go q.run(waiting)
			}
		}()
		q.enter(f)
		return
	}
	c := &call{f, make(chan any, 1)}
	q.waiting = append(q.waiting, c)
	q.mu.Unlock()
	if cause := <-c.panicked; cause != nil {
		panic(cause) // for the listener to report, as if f had been called here
	}
}

// take returns those that wait. If there are none, the next caller need not.
func (q *calls) take() (waiting []*call) {
	q.mu.Lock()
	defer q.mu.Unlock()
	waiting, q.waiting = q.waiting, nil
	q.busy = waiting != nil
	return waiting
}

func (q *calls) run(waiting []*call) {
	for ; waiting != nil; waiting = q.take() {
		for part := range slices.Chunk(waiting, turn) {
			q.enter(func(m *order.Machine) {
				for _, c := range part {
					c.run(m)
				}
			})
		}
	}
}

func (c *call) run(m *order.Machine) {
	defer func() { c.panicked <- recover() }()
	c.f(m)
}
