package pace

import "context"

// Wake has the goroutine that receives from c look for work, and never waits. With a buffer
// of one, no call is lost, and many count as one.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// IsClosed reports whether c, on which nothing is sent, has been closed.
func IsClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// When reports whether a condition came to hold before ctx ended. It looks at once, and again whenever
// a channel has been closed that changed returned before the last look.
func When(ctx context.Context, changed func() <-chan struct{}, holds func() bool) bool {
	for next := changed(); !holds(); next = changed() {
		select {
		case <-next:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// Follow is [When] for work that goes on until ctx ends.
func Follow(ctx context.Context, changed func() <-chan struct{}, work func()) {
	When(ctx, changed, func() bool {
		work()
		return false
	})
}
