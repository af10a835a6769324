// Package pace has ways of waiting. Each ends with its context.
package pace

import (
	"context"
	"errors"
	"time"
)

// For waits for d, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// Why returns ctx.Err(), in the words of the context's cause.
func Why(ctx context.Context) error {
	if cause := context.Cause(ctx); !errors.Is(cause, ctx.Err()) {
		return stopError{ctx.Err(), cause.Error()}
	}
	return context.Cause(ctx)
}

type stopError struct {
	error
	text string
}

func (e stopError) Error() string { return e.text }
func (e stopError) Unwrap() error { return e.error }

// Until waits until t, and reports whether ctx is still alive.
func Until(ctx context.Context, t time.Time) bool { return For(ctx, time.Until(t)) }

// Poll asks done at every interval, and reports whether it said yes in time.
func Poll(ctx context.Context, interval time.Duration, done func() bool) bool {
	for !done() {
		if !For(ctx, interval) {
			return false
		}
	}
	return true
}

// Beat is the time between the moments at which pollers look for packets.
const Beat = 4 * time.Millisecond

// ToPhase returns the time until the clock is next so far past a multiple of period. Both should be whole beats.
func ToPhase(period, phase time.Duration) time.Duration {
	return period - (time.Duration(time.Now().UnixNano())-phase)%period
}

// ToBeat returns the time until the first beat that is more than d away. Pollers
// that keep to the beat wake an idle process once between them, and not once each.
func ToBeat(d time.Duration) time.Duration {
	return d + Beat - (time.Duration(time.Now().UnixNano())+d)%Beat
}
