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
		synctest.Wait()
		began, waited := time.Now(), time.Duration(0)
		if err := turns.Do(ctx, Of("198.51.100.1:1"), func() { waited = time.Since(began) }); err != nil || waited > sources*turn {
			t.Errorf("a newcomer waited for %v: %v", waited, err)
		}
		end()
		if flood.Wait(); len(turns.gates) > 0 {
			t.Errorf("%d sources are remembered", len(turns.gates))
		}
	})
}
