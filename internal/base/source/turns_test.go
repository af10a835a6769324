package source

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestNobodyWaitsForAnotherSourcesBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const places, sources, turn = 2, 10, time.Second
		turns, work := NewTurns(places), func() { time.Sleep(turn) }
		ctx, end := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		for i := range 200 * sources {
			flood.Go(func() { _ = turns.Do(ctx, Of(fmt.Sprintf("192.0.2.%d:1", i%sources)), work) })
		}
		waitOf := func(do func(func()) error) (waited time.Duration) {
			synctest.Wait()
			began := time.Now()
			if err := do(func() { waited = time.Since(began) }); err != nil {
				t.Fatal(err)
			}
			return waited
		}
		if waited := waitOf(func(f func()) error { return turns.Do(ctx, Of("198.51.100.1:1"), f) }); waited > sources*turn {
			t.Errorf("a newcomer waited for %v", waited)
		}
		if waited := waitOf(func(f func()) error { return turns.DoFirst(ctx, f) }); waited > turn {
			t.Errorf("the server's own work waited for %v", waited)
		}
		end()
		if flood.Wait(); len(turns.gates) > 0 {
			t.Errorf("%d sources are remembered", len(turns.gates))
		}
	})
}
