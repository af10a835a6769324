package mirror_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
)

func TestOneSourceCannotKeepTheTreeIncomplete(t *testing.T) {
	t.Parallel()
	for name, withhold := range map[string]http.HandlerFunc{
		"refuses": func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) },
		"stalls":  func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sizes := make([]int, 40)
			for i := range sizes {
				sizes[i] = 300
			}
			l := logtest.New(t, sizes...)
			pruning := logtest.NewCopy(t, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
			follow(t, pruning, mirror.Options{}, l.URL)
			awaitWhole(t, pruning, l)
			logtest.Must(t, pruning.Prune())
			liar := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "/bundles") {
					withhold(w, r)
				} else {
					l.Handler.ServeHTTP(w, r)
				}
			}))
			c := emptyCopy(t, l)
			follow(t, c, mirror.Options{Timeout: 500 * time.Millisecond}, pruning.URL, liar)
			logtest.Eventually(t, "the tile of level 1 is served", func() bool {
				_, err := c.HashTile(1, 0, int(l.Latest().Size>>8))
				return err == nil
			})
		})
	}
}

func TestCopiesTheLargestBundles(t *testing.T) {
	t.Parallel()
	l := logtest.NewLarge(t, 2)
	c := emptyCopy(t, l)
	follow(t, c, mirror.Options{}, l.URL)
	logtest.Eventually(t, "the copy is whole", func() bool { return c.Count() == 1 && c.Progress().Gaps == 0 })
}

func TestSaysThatItCannotStore(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 1)
	c := emptyCopy(t, l)
	incoming := filepath.Join(c.Dir, "incoming")
	logtest.Must(t, os.Remove(incoming))
	logtest.Must(t, os.WriteFile(incoming, nil, 0o600))
	f, _ := follow(t, c, mirror.Options{}, l.URL)
	logtest.Eventually(t, "it has an error", func() bool { return f.Err() != nil })
}
