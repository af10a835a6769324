package schedule

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestStarterKeepsToItsRoomAndPace(t *testing.T) {
	const queued = 200_000
	for name, c := range map[string]struct{ room, pace, want int }{
		"an idle CPU":     {100, 1 << 30, queued},
		"a busy CPU":      {0, 1 << 30, handful * int(time.Second/breather)},
		"a slow resolver": {100, 500, 500},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := NewStarter(1, func() int { return c.pace })
			s.room = func() int { return c.room }
			var started atomic.Int64
			for range queued {
				s.Go(func(context.Context) { started.Add(1) })
			}
			go s.Run(t.Context())
			time.Sleep(time.Second)
			synctest.Wait()
			if got := int(started.Load()); got < c.want-burst || got > c.want+burst {
				t.Errorf("%s: %d started in a second, want %d", name, got, c.want)
			}
		})
	}
}
