package logsearch

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/nameindex"
)

func TestHintSavesReadingAndIsNotTrusted(t *testing.T) {
	l := logtest.New(t, 600, 600, 600, 600)
	index, err := nameindex.Open(t.TempDir(), true, l.Store, logtest.Logger(t))
	logtest.Must(t, err)
	go func() { _ = index.Run(t.Context()) }()
	logtest.Eventually(t, "all is indexed", func() bool {
		_, ok := index.Bundles(0, l.Latest().Batches[0])
		return ok
	})
	saying := func(hint string) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, hint) })
	}
	for name, c := range map[string]struct {
		hints http.Handler
		reads int32 // of runs of bundles, at most
	}{
		"true":     {index, 1},
		"off":      {(*nameindex.Index)(nil), 4},
		"empty":    {saying(`{"places":[]}`), 4},
		"not JSON": {saying("<html>"), 4},
		"wrong":    {saying(`{"places":[{"batch":99},{"batch":2},{"batch":2},{"batch":0,"bundles":[-1,0,99]}]}`), 6},
	} {
		var reads atomic.Int32
		mux := http.NewServeMux()
		mux.Handle(nameindex.Pattern, c.hints)
		mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/bundles") {
				reads.Add(1)
			}
			l.Handler.ServeHTTP(w, r)
		})
		site := l.Author.Site(0, 300)
		der, err := open(t, l, logtest.Serve(t, mux)).Rebuild(t.Context(), Query{Key: site.Key, Name: site.Names[0]})
		if der == nil || reads.Load() > c.reads {
			t.Errorf("%s: %d reads: %v", name, reads.Load(), err)
		}
	}
}
