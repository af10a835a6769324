package pace

import (
	"context"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"
)

// Hedge calls for one target after another, and yields the answers as they come. The next
// call starts after an answer, or once the last has had its head start, so a target that
// is silent costs only that. With none, all start at once. Calls that remain when the caller stops are cancelled.
func Hedge[T, A any](ctx context.Context, targets []T, headStart time.Duration, call func(context.Context, T) A) iter.Seq2[T, A] {
	type answer struct {
		target T
		value  A
	}
	return func(yield func(T, A) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan answer, len(targets))
		for asked, answered := 0, 0; answered < len(targets); {
			var impatient <-chan time.Time
			if asked < len(targets) {
				go func(target T) { answers <- answer{target, call(ctx, target)} }(targets[asked])
				if asked++; headStart == 0 {
					continue
				}
				impatient = time.After(headStart)
			}
			select {
			case <-impatient:
			case a := <-answers:
				if answered++; !yield(a.target, a.value) {
					return
				}
			}
		}
	}
}

// An Answer is what a call has returned.
type Answer[A any] struct {
	Value A
	Err   error
}

// Ask is [Hedge] for a call that returns a value or an error.
func Ask[T, A any](ctx context.Context, targets []T, headStart time.Duration, call func(context.Context, T) (A, error)) iter.Seq2[T, Answer[A]] {
	return Hedge(ctx, targets, headStart, func(ctx context.Context, target T) (a Answer[A]) {
		a.Value, a.Err = call(ctx, target)
		return a
	})
}

// Each calls f for all the items, so many at a time, and waits for them. A negative limit is none.
func Each[T any](items []T, limit int, f func(i int, item T)) {
	var calls errgroup.Group
	calls.SetLimit(limit)
	for i, item := range items {
		calls.Go(func() error { f(i, item); return nil })
	}
	_ = calls.Wait() // None fails.
}
