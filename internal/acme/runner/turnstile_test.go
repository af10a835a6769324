package runner

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/lantern-trust/lantern/internal/protocol/order"
)

func TestWaitingCallsShareTheirTurnsAndNotTheirPanics(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			gate                   turnstile
			entries, ran, panicked int
			clients                sync.WaitGroup
		)
		open := make(chan struct{})
		gate.enter = func(f func(*order.Machine)) { <-open; entries++; f(nil) }
		gate.queue.drained = gate.flush
		for i := range 4 * groupSize {
			clients.Go(func() {
				defer func() {
					if recover() != nil {
						panicked++
					}
				}()
				gate.pass(func(*order.Machine) {
					if ran++; i == 7 {
						panic("a bug")
					}
				})
			})
		}
		synctest.Wait()
		close(open)
		clients.Wait()
		if ran != 4*groupSize || panicked != 1 || entries > 8 {
			t.Errorf("%d calls ran in %d turns, and %d panicked", ran, entries, panicked)
		}
	})
}
