package acme

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// gates are reader-writer locks by name, for calls that must not overtake one another. They are
// safe for concurrent use.
type gates struct {
	mu     sync.Mutex
	byName map[string]*gate
}

type gate struct {
	room  *semaphore.Weighted
	users int // inside or waiting
}

// A share is how much of a gate a call takes.
type share int64

const (
	together share = 1
	alone    share = math.MaxInt32
)

// enter waits for a call's turn, until a time at most. The caller must call leave in either case.
func (g *gates) enter(ctx context.Context, until time.Time, name string, s share) (leave func(), entered bool) {
	g.mu.Lock()
	if g.byName == nil {
		g.byName = map[string]*gate{}
	}
	one := g.byName[name]
	if one == nil {
		one = &gate{room: semaphore.NewWeighted(int64(alone))}
		g.byName[name] = one
	}
	one.users++
	g.mu.Unlock()

	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	entered = one.room.Acquire(ctx, int64(s)) == nil
	return func() {
		if entered {
			one.room.Release(int64(s))
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if one.users--; one.users == 0 {
			delete(g.byName, name)
		}
	}, entered
}
