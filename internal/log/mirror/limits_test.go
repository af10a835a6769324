package mirror_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
)

func TestOneSourceCannotKeepTheTreeIncomplete(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, slices.Repeat([]int{300}, 30)...)
	pruning := logtest.NewCopy(t, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	follow(t, pruning, mirror.Options{}, l.URL)
	awaitWhole(t, pruning, l)
	logtest.Must(t, pruning.Prune())
	// The liar claims every entry. It refuses the newer ones, and stalls on the older for good.
	liar := http.NewServeMux()
	liar.Handle("/", l.Handler)
	liar.HandleFunc(api.PathBatches+"/{n}/bundles", func(w http.ResponseWriter, r *http.Request) {
		if n, _ := strconv.Atoi(r.PathValue("n")); n < 15 {
			<-r.Context().Done()
		}
		w.WriteHeader(http.StatusServiceUnavailable)
	})
	c := emptyCopy(t, l)
	follow(t, c, mirror.Options{Timeout: time.Hour}, pruning.URL, logtest.Serve(t, liar))
	logtest.Eventually(t, "the tile of level 1 is served", func() bool {
		_, err := c.HashTile(1, 0, int(l.Latest().Size>>8))
		return err == nil
	})
}

func TestOneFailureMakesNoBatchLookPruned(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, slices.Repeat([]int{3}, 20)...)
	c := emptyCopy(t, l)
	var failed, gone atomic.Bool
	source := http.NewServeMux()
	source.Handle("/", l.Handler)
	source.HandleFunc(api.PathBatches+"/{n}/bundles", func(w http.ResponseWriter, r *http.Request) {
		n, _ := strconv.ParseUint(r.PathValue("n"), 10, 64)
		if b, err := c.OpenBatch(n); err == nil {
			b.Close()
		} else if errors.Is(err, logstore.ErrPruned) {
			gone.Store(true)
		}
		if n == 15 && !failed.Swap(true) {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			time.Sleep(20 * time.Millisecond) // so that older batches are left after the failure
			l.Handler.ServeHTTP(w, r)
		}
	})
	follow(t, c, mirror.Options{}, logtest.Serve(t, source))
	if awaitWhole(t, c, l); gone.Load() || !failed.Load() {
		t.Errorf("a batch on its way was called pruned: %t; the source failed: %t", gone.Load(), failed.Load())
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
