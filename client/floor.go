package client

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"
)

// A floor has the calls of all DNS hooks take turns, since different programs may edit
// one zone. A call that keeps it for too long counts as hung, and the next starts beside it.
type floor struct {
	taken    chan struct{}
	patience time.Duration
}

// patiencesPerTurn says how long one order may keep the floor: ten minutes, at a period of an hour.
const patiencesPerTurn = 10

type floorKey struct{}

// withFloor returns a context whose hooks share a floor.
func withFloor(ctx context.Context, patience time.Duration) context.Context {
	return context.WithValue(ctx, floorKey{}, floor{make(chan struct{}, 1), patience})
}

// inTurn yields an order's challenges, each while it has the floor or once ctx has ended.
// It keeps the floor between them, or all orders would advance in step and none finish.
func inTurn(ctx context.Context, challenges []Challenge) iter.Seq[Challenge] {
	f, shared := ctx.Value(floorKey{}).(floor)
	if !shared {
		return slices.Values(challenges)
	}
	return func(call func(Challenge) bool) {
		free, ends := func() {}, time.Time{}
		defer func() { free() }()
		for _, c := range challenges {
			if time.Now().After(ends) {
				free()
				free = f.take(ctx)
				ends = time.Now().Add(patiencesPerTurn * f.patience)
			}
			hung := time.AfterFunc(f.patience, free)
			more := call(c)
			if !hung.Stop() {
				ends = time.Time{}
			}
			if !more {
				return
			}
		}
	}
}

// take waits for the floor, or until ctx ends.
func (f floor) take(ctx context.Context) (free func()) {
	select {
	case f.taken <- struct{}{}:
		return sync.OnceFunc(func() { <-f.taken })
	case <-ctx.Done():
		return func() {}
	}
}
