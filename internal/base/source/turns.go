package source

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Turns shares out a few places, such as cores. A source on its own may have them all. But it has no more
// calls in the queue than there are places, so a newcomer waits for one round of the others at most, however
// many calls they have open. Turns is safe for concurrent use.
type Turns struct {
	size   int64
	places *semaphore.Weighted

	mu    sync.Mutex
	gates map[Source]*gate
}

// A gate lets one source's calls into the queue.
type gate struct {
	*semaphore.Weighted
	calls int
}

// NewTurns returns Turns for so many places.
func NewTurns(places int) *Turns {
	size := int64(places)
	return &Turns{size: size, places: semaphore.NewWeighted(size), gates: map[Source]*gate{}}
}

// Do calls f at the source's turn, unless ctx ends first. It should be short.
func (t *Turns) Do(ctx context.Context, from Source, f func()) error {
	g := t.join(from)
	defer t.leave(from, g)
	return within(ctx, f, g.Weighted, t.places)
}

func within(ctx context.Context, f func(), queues ...*semaphore.Weighted) error {
	for _, queue := range queues {
		if err := queue.Acquire(ctx, 1); err != nil {
			return err
		}
		defer queue.Release(1)
	}
	f()
	return nil
}

func (t *Turns) join(from Source) *gate {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.gates[from] == nil {
		t.gates[from] = &gate{Weighted: semaphore.NewWeighted(t.size)}
	}
	t.gates[from].calls++
	return t.gates[from]
}

func (t *Turns) leave(from Source, g *gate) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if g.calls--; g.calls == 0 {
		delete(t.gates, from)
	}
}
