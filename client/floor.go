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
	calls place
	// A long order gives up calls once it has had it for as long as it waited, so that short orders go
	// between. Only the one that has long goes on, or all would advance in step and none finish.
	long     place
	patience time.Duration
}

const (
	// patiencesPerPeriod says when a call counts as hung: after a minute, at a period of an hour.
	patiencesPerPeriod = 60
	// patiencesIfShort says how long a short order takes at most: three minutes, at a period of an hour.
	patiencesIfShort = 3
	// patiencesPerTurn says for how long a long order goes on while others wait.
	patiencesPerTurn = 10
)

type floorKey struct{}

// withFloor returns a context whose hooks share a floor.
func withFloor(ctx context.Context, patience time.Duration) context.Context {
	return context.WithValue(ctx, floorKey{}, floor{make(place, 1), make(place, 1), patience})
}

// inTurn yields an order's challenges, each while it has the floor or once ctx has ended.
func inTurn(ctx context.Context, challenges []Challenge) iter.Seq[Challenge] {
	f, shared := ctx.Value(floorKey{}).(floor)
	if !shared {
		return slices.Values(challenges)
	}
	return func(call func(Challenge) bool) {
		var used, yieldAt, turnEnds time.Duration // in the time of its own calls
		freeCalls, freeLong, held := func() {}, func() {}, false
		defer func() { freeCalls(); freeLong() }()
		for i, c := range challenges {
			long := used*time.Duration(len(challenges)) > patiencesIfShort*f.patience*time.Duration(i)
			if long && used >= min(yieldAt, turnEnds) {
				if freeCalls(); used >= turnEnds {
					freeLong()
					freeLong, turnEnds = f.long.take(ctx), used+patiencesPerTurn*f.patience
				}
				held = false
			}
			if !held {
				asked := time.Now()
				if freeCalls = f.calls.take(ctx); long {
					yieldAt = used + min(time.Since(asked), patiencesIfShort*f.patience)
				}
			}
			began, hungCalls, hungLong := time.Now(), time.AfterFunc(f.patience, freeCalls), time.AfterFunc(f.patience, freeLong)
			more := call(c)
			used, held = used+time.Since(began), hungCalls.Stop()
			if !hungLong.Stop() {
				turnEnds = 0
			}
			if !more {
				return
			}
		}
	}
}

// A place is had by one at a time, in the order of their asking.
type place chan struct{}

// take waits for the place, or until ctx ends.
func (p place) take(ctx context.Context) (free func()) {
	select {
	case p <- struct{}{}:
		return sync.OnceFunc(func() { <-p })
	case <-ctx.Done():
		return func() {}
	}
}
