package runner

import (
	"crypto/sha256"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/lantern-trust/lantern/internal/protocol/order"
)

func TestCallsThatWaitTakeTheMachineInTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var entered, panics int
		var called []int
		q, free := newCalls(func(f func(*order.Machine)) { entered++; f(nil) }), make(chan struct{})
		go q.do(func(*order.Machine) { <-free })
		for i := range 2 * turn {
			synctest.Wait()
			go func() {
				defer func() {
					if recover() != nil {
						panics++
					}
				}()
				q.do(func(*order.Machine) {
					if called = append(called, i); i == 1 {
						panic("a bug")
					}
				})
			}()
		}
		if synctest.Wait(); len(called) > 0 {
			t.Fatal("two had the machine at once")
		}
		close(free)
		if synctest.Wait(); len(called) != 2*turn || !slices.IsSorted(called) || entered != 3 || panics != 1 || q.busy {
			t.Errorf("it was taken %d times, and %d callers panicked, for %v", entered, panics, called)
		}
	})
}

// BenchmarkCallsOnABusyMachine has many clients, each with a signature's worth of other work, beside a validator's.
func BenchmarkCallsOnABusyMachine(b *testing.B) {
	var mu sync.Mutex
	var others sync.WaitGroup
	q := newCalls(func(f func(*order.Machine)) {
		mu.Lock()
		defer mu.Unlock()
		f(nil)
	})
	work := func(bytes int) { sha256.Sum256(make([]byte, bytes)) }
	stop := make(chan struct{})
	for range 16 * runtime.GOMAXPROCS(0) {
		others.Go(func() {
			for ; ; runtime.Gosched() {
				select {
				case <-stop:
					return
				default:
					work(32 << 10)
					q.enter(func(*order.Machine) { work(1 << 10) })
				}
			}
		})
	}
	b.SetParallelism(500)
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			work(32 << 10)
			q.do(func(*order.Machine) { work(8 << 10) })
		}
	})
	close(stop)
	others.Wait()
}
