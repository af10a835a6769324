package serving

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/worker/link"
)

func TestTheNextCoreServesTheRepeatOfAHungWorkersCall(t *testing.T) {
	t.Parallel()
	for path, want := range repeatGets {
		for _, noticed := range []bool{true, false} {
			var acted atomic.Int64
			handler, file := actor(&acted, new(sync.Map), nil), filepath.Join(t.TempDir(), "calls")
			old := newRig(t, plenty, handler)
			hung := link.Dial[task, report](t.Context(), old.door("a").links, linkPath)
			unlink := old.background(func(ctx context.Context) { _ = hung.Run(ctx, func(*task) error { return nil }) })
			hung.Send(&report{ID: 1, Call: &call{Target: path, Body: []byte("call")}})
			if old.await("it has acted", func() bool { return acted.Load() == 1 }); noticed {
				unlink()
				old.await("the call is lost", func() bool { return old.used() < 2*lostCost })
			}
			old.Stop(0)
			must(0, old.Save(nil, file))

			next := newRig(t, plenty, handler)
			must(0, next.Resume(nil, file))
			w := next.worker("b")
			if got := w.post(path, "call"); got.body != want {
				t.Errorf("%s, noticed %v: the repeat got %+v", path, noticed, got)
			}
			if _, err := os.Stat(file); err == nil || w.post(path, "call").status != http.StatusBadRequest {
				t.Errorf("%s, noticed %v: it can be replayed", path, noticed)
			}
		}
	}
}

func TestTracesAreBoundedInRoomAndTime(t *testing.T) {
	ts := traces{room: 3 * traceCost, byCall: map[digest]*trace{}}
	for n, age := range []time.Duration{0, 0, 2 * traceTime, 0} {
		ts.add(&trace{Digest: digest{byte(n)}, Stamp: 1, Began: time.Now().Add(-age)})
	}
	for n, want := range []bool{false, true, false, true} {
		if got := ts.take(digest{byte(n)}, 1) != nil; got != want {
			t.Errorf("trace %d is there: %v", n, got)
		}
	}
}
