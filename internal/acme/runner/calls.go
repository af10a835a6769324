package runner

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/order"
)

// calls are clients' functions that wait for the machine. There may be thousands. A mutex would pass
// from each to the next through the scheduler, and on a busy machine that takes far longer than they do.
// So those that have had to wait are called in turns, by one goroutine. It is safe for concurrent use.
type calls struct {
	enter func(func(*order.Machine)) // takes the machine
	queue[*call]
}

type call struct {
	f        func(*order.Machine)
	panicked chan any // gets nil if it has not
}

func newCalls(enter func(func(*order.Machine))) *calls {
	q := &calls{enter: enter}
	q.handle = func(waiting []*call) {
		for part := range slices.Chunk(waiting, turn) {
			enter(func(m *order.Machine) {
				for _, c := range part {
					c.run(m)
				}
			})
		}
	}
	return q
}

// do returns once f has been called, after those that came before it.
func (q *calls) do(f func(*order.Machine)) {
	if q.claim() {
		defer func() {
			if waiting := q.take(); waiting != nil {
				go q.run(waiting)
			}
		}()
		q.enter(f)
		return
	}
	c := &call{f, make(chan any, 1)}
	q.add(c)
	if cause := <-c.panicked; cause != nil {
		panic(cause) // for the listener to report, as if f had been called here
	}
}

func (c *call) run(m *order.Machine) {
	defer func() { c.panicked <- recover() }()
	c.f(m)
}
