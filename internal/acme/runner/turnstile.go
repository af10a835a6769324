package runner

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/order"
)

// groupSize is how many clients' calls go through a turnstile together.
const groupSize = 256

// A turnstile takes clients' calls to the machine in groups, on one goroutine. A lock that
// thousands wait for passes only as fast as each is woken in turn, which is slower than the
// calls come. The peers' answers and the validator's results then wait for one group at most.
type turnstile struct {
	enter func(func(*order.Machine))
	queue queue
	group []*call // belongs to queue
}

type call struct {
	f func(*order.Machine)
	// done gets what f panicked with, or nil. One client's panic is its handler's to report.
	done chan any
}

// pass returns once f has been called.
func (t *turnstile) pass(f func(*order.Machine)) {
	c := &call{f, make(chan any, 1)}
	t.queue.add(func() {
		if t.group = append(t.group, c); len(t.group) == groupSize {
			t.flush()
		}
	})
	if failure := <-c.done; failure != nil {
		panic(failure)
	}
}

func (t *turnstile) flush() {
	var failures [groupSize]any
	t.enter(func(m *order.Machine) {
		for i, c := range t.group {
			failures[i] = c.run(m)
		}
	})
	for i, c := range t.group {
		c.done <- failures[i]
	}
	t.group = slices.Delete(t.group, 0, len(t.group))
}

func (c *call) run(m *order.Machine) (failure any) {
	defer func() { failure = recover() }()
	c.f(m)
	return nil
}
