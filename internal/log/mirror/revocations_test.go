package mirror_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/export"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

// revokingLog has a key in the list of batch 1, which expired long ago, and entry 1
// in a live list.
func revokingLog(t *testing.T) (l *logtest.Log, key mtc.Hash) {
	l, key = logtest.New(t, 5), mtc.Hash{1}
	l.Revoke(3, revocation.New(nil, []mtc.Hash{key}))
	for range 3 * logtest.WindowLength {
		l.Append(2, l.Policy().Members())
	}
	l.Revoke(0, revocation.New([]revocation.Range{revocation.One(1)}, nil))
	l.Append(2, l.Policy().Members())
	return l, key
}

func TestListsAreCopiedAheadOfEntriesAndOutlivePruning(t *testing.T) {
	t.Parallel()
	l, key := revokingLog(t)
	dir := t.TempDir()
	_, err := export.Run(t.Context(), l.Store, export.Options{Dir: dir})
	logtest.Must(t, err)
	var open atomic.Bool
	files := http.FileServer(http.Dir(dir))
	source := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/outline") && !open.Load() {
			http.NotFound(w, r)
			return
		}
		files.ServeHTTP(w, r)
	}))
	config := logstore.Config{RetainBatches: logtest.WindowLength}
	c := logtest.NewCopy(t, l.Policy(), config)
	_, stop := follow(t, c, mirror.Options{}, source)
	logtest.Eventually(t, "it has every list", func() bool { return c.ListsHeld() == l.Count() })
	open.Store(true)
	logtest.Eventually(t, "it is whole", func() bool { return c.Progress().Gaps == 0 })
	stop()
	logtest.Must(t, c.Prune())

	c = logtest.Open(t, c.Dir, l.Policy(), config)
	for key, want := range map[mtc.Hash]bool{key: true, {2}: false} {
		if got, err := c.KeyListed(key, l.Latest().Number); got != want || err != nil {
			t.Errorf("key %s: got %t, %v", key, got, err)
		}
	}
	if live := c.Revoked(); !live.HasIndex(1) || live.HasKey(key) {
		t.Errorf("the live lists are %x", live.Marshal())
	}
}

func TestAWrongListIsNotCopiedAndItsWindowsAreNotServed(t *testing.T) {
	t.Parallel()
	l, _ := revokingLog(t)
	liar := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, "/revocations") {
			l.Handler.ServeHTTP(w, r)
		} // or else the empty list
	}))
	c := emptyCopy(t, l)
	f, stop := follow(t, c, mirror.Options{}, liar)
	logtest.Eventually(t, "the liar is dropped", func() bool { return f.Sources()[0].Wrong > 0 })
	stop()
	if latest := c.Latest(); latest != nil && latest.Number >= l.Latest().Number-1 {
		t.Errorf("window %d is served", latest.Number)
	}
	if _, err := c.KeyListed(mtc.Hash{1}, l.Latest().Number); !errors.Is(err, logstore.ErrNotYet) {
		t.Errorf("asked about a key, it gives %v", err)
	}
	follow(t, c, mirror.Options{}, l.URL)
	awaitWhole(t, c, l)
}

func TestDamagedListsAreMended(t *testing.T) {
	t.Parallel()
	l, key := revokingLog(t)
	c := emptyCopy(t, l)
	_, stop := follow(t, c, mirror.Options{})
	awaitWhole(t, c, l)
	stop()
	paths, _ := filepath.Glob(filepath.Join(c.Dir, "revocations", "*"))
	expired, live := paths[0], paths[1]
	scrub := func(path string, n uint64) {
		logtest.FlipBit(t, path, 1)
		logtest.Must(t, c.Scrub(n, func(int) error { return nil }))
	}

	// A live list is written again from memory. An expired one may have to be fetched.
	if scrub(live, l.Latest().Number-1); logtest.Open(t, c.Dir, l.Policy(), logstore.Config{}).Progress().Gaps != 0 {
		t.Error("the scrubber did not mend a live list")
	}
	runtime.GC() // which takes the expired one
	scrub(expired, 1)
	if n, _, ok := c.ListGap(); n != 1 || !ok {
		t.Error("a damaged list is not asked for")
	}
	if listed, err := c.KeyListed(key, 1); !listed && err == nil {
		t.Error("a damaged list's key is said not to be listed")
	}
	_, stop = follow(t, c, mirror.Options{})
	awaitWhole(t, c, l)
	stop()
	c = logtest.Open(t, c.Dir, l.Policy(), logstore.Config{})
	if listed, _ := c.KeyListed(key, 1); !listed || c.Progress().Gaps != 0 {
		t.Error("a damaged list was not mended")
	}

	logtest.Must(t, os.Remove(live))
	c = logtest.Open(t, c.Dir, l.Policy(), logstore.Config{})
	if got, want := c.Latest().Number, l.Latest().Number-2; got != want || c.Progress().Gaps != 1 {
		t.Errorf("without a list it serves window %d, want %d, and has %d gaps", got, want, c.Progress().Gaps)
	}
	follow(t, c, mirror.Options{})
	awaitWhole(t, c, l)
}
