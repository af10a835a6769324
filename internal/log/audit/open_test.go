package audit_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
)

func TestACheckpointMayBeOfTheOpenBatch(t *testing.T) {
	for _, closed := range [][]int{nil, {300}} {
		logtest.EachDense(t, closed, func(t *testing.T, l *logtest.Log) {
			s := l.Grow(300, logtest.Everyone)
			expect(t, l, run(t, l, audit.Options{}, l.URL), audit.OK, "")
			last := api.Tile{Level: api.EntryLevel, Index: s.Size / bundle.Width, Width: int(s.Size % bundle.Width)}.Path()
			for _, path := range []string{api.PathCheckpoint, api.PathSlice, last} {
				expect(t, l, run(t, l, audit.Options{}, altering(t, l.Handler, path, flip)), audit.Wrong, path)
			}
			hiding := http.NewServeMux()
			hiding.Handle("/", l.Handler)
			hiding.Handle(last, http.NotFoundHandler())
			expect(t, l, run(t, l, audit.Options{}, logtest.Serve(t, hiding)), audit.Stale, last)
		})
	}
}

func TestACheckpointThatDoesNotExtendTheWindowIsFlagged(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5, 5)
	fork := l.Fork()
	l.Append(5, logtest.Everyone)
	fork.Append(5, logtest.Everyone)
	fork.Grow(5, logtest.Everyone)
	mux := http.NewServeMux()
	mux.Handle("/", l.Handler)
	mux.Handle(api.PathCheckpoint, fork.Handler)
	mux.Handle(api.PathTiles+"/", fork.Handler)
	expect(t, l, run(t, l, audit.Options{}, logtest.Serve(t, mux)), audit.Wrong, "does not extend window 1")
}

func TestAForkWithinTheOpenBatchIsFlagged(t *testing.T) {
	for _, closed := range [][]int{nil, {5}} {
		for _, entries := range []int{2, 300, 700} {
			l := logtest.NewDense(t, mtc.Draft5, closed...)
			fork := l.Fork()
			l.Grow(300, logtest.Everyone)
			lagging := frozen(t, l)
			fork.Grow(entries, logtest.Everyone)
			expect(t, l, run(t, l, audit.Options{}, fork.URL), audit.Wrong, "has forked")

			l.Grow(600, logtest.Everyone)
			expect(t, l, run(t, l, audit.Options{}, lagging), audit.OK, "")
			expect(t, l, run(t, l, audit.Options{References: []string{lagging}}, l.URL), audit.OK, "")

			l.Append(800, logtest.Everyone)
			expect(t, l, run(t, l, audit.Options{}, fork.URL), audit.Wrong, "has forked")
		}
	}
}

func TestAReferenceThatHangsOnItsTilesIsAskedOnce(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5, 5)
	l.Grow(3, logtest.Everyone)
	lagging := frozen(t, l)
	l.Grow(6, logtest.Everyone)
	var asked atomic.Int64
	hanging := http.NewServeMux()
	hanging.Handle("/", l.Handler)
	hanging.HandleFunc(api.PathTiles+"/", func(_ http.ResponseWriter, r *http.Request) { asked.Add(1); <-r.Context().Done() })
	expect(t, l, run(t, l, audit.Options{References: []string{logtest.Serve(t, hanging)}, Timeout: 2 * time.Second}, lagging), audit.OK, "")
	if asked.Load() != 1 {
		t.Errorf("it was asked %d times", asked.Load())
	}
}

// frozen serves a log with the checkpoint that it has now.
func frozen(t *testing.T, l *logtest.Log) string {
	now := httptest.NewRecorder()
	l.Handler.ServeHTTP(now, httptest.NewRequestWithContext(t.Context(), http.MethodGet, api.PathCheckpoint, nil))
	return altering(t, l.Handler, api.PathCheckpoint, func([]byte) []byte { return now.Body.Bytes() })
}
