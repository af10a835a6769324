package client

import (
	"context"
	"sync"
	"time"
)

// A floor has the calls of all DNS hooks take turns, since different programs may edit
// one zone. A call that keeps it for too long counts as hung, and the next starts beside it.
type floor struct {
	taken    chan struct{}
	patience time.Duration
}

type floorKey struct{}

// withFloor returns a context whose hooks share a floor.
func withFloor(ctx context.Context, patience time.Duration) context.Context {
	return context.WithValue(ctx, floorKey{}, floor{make(chan struct{}, 1), patience})
}

// takeFloor waits for a call's turn, or until ctx ends.
func takeFloor(ctx context.Context) (yield func()) {
	f, shared := ctx.Value(floorKey{}).(floor)
	if !shared {
		return func() {}
	}
	select {
	case f.taken <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	free := sync.OnceFunc(func() { <-f.taken })
	hung := time.AfterFunc(f.patience, free)
	return func() {
		hung.Stop()
		free()
	}
}
