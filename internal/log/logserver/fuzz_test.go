package logserver_test

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// No read is the server's fault, with a log or before its first window.
func FuzzRead(f *testing.F) {
	l := logtest.New(f, 300, 0, 1, 600)
	var servers []http.Handler
	for _, store := range []*logstore.Store{l.Store, logtest.NewCopy(f, l.Store.Policy(), logstore.Config{}).Store} {
		servers = append(servers, logserver.New(store, logserver.Limits{MiBPerSecond: 1 << 16}, slog.New(slog.DiscardHandler)))
	}
	for _, target := range []string{
		api.PathTip + "?wait=1", api.PathCheckpoint, api.WindowPath(0), api.OutlinePath(3), api.BundlesPath(3) + "?from=1&count=2",
		api.Tile{Level: 1, Width: 2}.Path(), api.Tile{Level: api.EntryLevel, Index: 1, Width: 256}.Path(),
	} {
		f.Add(target, "gzip;q=0.5", `W/"tag"`)
	}
	f.Fuzz(func(t *testing.T, target, encoding, etag string) {
		for _, server := range servers {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond) // to end a long poll
			defer cancel()
			r, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://log.test"+target, nil)
			if err != nil {
				return
			}
			r.Header = http.Header{"Accept-Encoding": {encoding}, "If-None-Match": {etag}}
			w := httptest.NewRecorder()
			if aborted(server, w, r) && ctx.Err() == nil {
				t.Errorf("%s: aborted while the reader was still there", target)
			}
			if w.Code == http.StatusInternalServerError {
				t.Errorf("%s: %s", target, w.Body)
			}
		}
	})
}
