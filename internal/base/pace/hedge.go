package pace

import (
	"context"
	"iter"
	"time"
)

// Hedge calls for one target after another, and yields the answers as they come. The next
// call starts after an answer, or once the last has had its head start, so a target that
// is silent costs only that. Calls that remain when the caller stops are cancelled.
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
				asked, impatient = asked+1, time.After(headStart)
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
