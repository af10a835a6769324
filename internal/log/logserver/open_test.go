package logserver_test

import (
	"bytes"
	"net/http"
	"strconv"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/window"
)

// tilesOf returns every tile of a log's first three levels.
func tilesOf(size uint64) (tiles []api.Tile) {
	for level := api.EntryLevel; level <= 2; level++ {
		for first, end := uint64(0), size>>(8*max(level, 0)); first < end; first += bundle.Width {
			tiles = append(tiles, api.Tile{Level: level, Index: first / bundle.Width, Width: int(min(end-first, bundle.Width))})
		}
	}
	return tiles
}

func TestTheOpenBatchHasTheTilesThatItWillHaveClosed(t *testing.T) {
	for _, closed := range [][]int{nil, {3}, {256, 0}} {
		logtest.EachDense(t, closed, func(t *testing.T, l *logtest.Log) {
			served := map[api.Tile][]byte{}
			for _, entries := range []int{1, 256, 600} {
				s := l.Grow(entries, logtest.Everyone)
				size, root, err := window.VerifyCheckpoint(l.Policy(), get(t, l.URL+api.PathCheckpoint).body)
				if size != s.Size || root != s.Root || err != nil {
					t.Fatalf("with %d entries the checkpoint has size %d: %v", entries, size, err)
				}
				if !bytes.Equal(get(t, l.URL+api.SlicePath(size-1)).body, s.Marshal()) || get(t, l.URL+api.SlicePath(size)).status != http.StatusNotFound {
					t.Error("the slice is not served to those who lack it, and only to them")
				}
				for _, tile := range tilesOf(size) {
					served[tile] = get(t, l.URL+tile.Path()).body
				}
			}
			w := l.Append(700, logtest.Everyone)
			for tile, was := range served {
				if now := get(t, l.URL+tile.Path()); now.status != http.StatusOK || !bytes.Equal(now.body, was) {
					t.Errorf("%s changed at the close", tile.Path())
				}
			}
			if size, _, _ := window.VerifyCheckpoint(l.Policy(), get(t, l.URL+api.PathCheckpoint).body); size != w.Size {
				t.Errorf("after the close the checkpoint has size %d, want %d", size, w.Size)
			}
		})
	}
}

func TestWithoutInstantReadersSeeNothingOfTheOpenBatch(t *testing.T) {
	l := logtest.New(t, 3)
	l.Author.Format = window.Format3
	before := get(t, l.URL+api.PathCheckpoint).body
	s := l.Grow(261, logtest.Everyone)
	if !bytes.Equal(get(t, l.URL+api.PathCheckpoint).body, before) {
		t.Error("the checkpoint has moved")
	}
	for _, path := range []string{api.SlicePath(0), api.BundlesPath(1) + api.RunQuery(0, 1), api.Tile{Level: api.EntryLevel, Index: s.Size / bundle.Width, Width: 5}.Path()} {
		if status := get(t, l.URL+path).status; status != http.StatusNotFound {
			t.Errorf("%s has status %d", path, status)
		}
	}
}

func TestASliceEndsALongPollOfTheCheckpoint(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		call, err := http.NewRequestWithContext(t.Context(), http.MethodGet, l.URL+api.PathCheckpoint+"?wait=50", nil)
		logtest.Must(t, err)
		call.Header.Set("If-None-Match", get(t, l.URL+api.PathCheckpoint).header.Get("ETag"))
		grown := make(chan struct{})
		go func() { defer close(grown); l.Grow(1, logtest.Everyone) }()
		answer, err := (&http.Client{Timeout: api.MaxWait / 2}).Do(call)
		<-grown
		logtest.Must(t, err)
		if answer.Body.Close(); answer.StatusCode != http.StatusOK {
			t.Errorf("status %d", answer.StatusCode)
		}
	})
}

func TestABulkReadOfTheOpenBatchNeverChanges(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		l.Grow(600, logtest.Everyone)
		bundles := l.URL + api.BundlesPath(l.Count())
		for _, query := range []string{"", "?from=1", api.RunQuery(1, 3), api.RunQuery(9, 10)} {
			if status := get(t, bundles+query).status; status != http.StatusNotFound {
				t.Errorf("%q has status %d", query, status)
			}
		}
		was := get(t, bundles+api.RunQuery(0, 2))
		l.Append(700, logtest.Everyone)
		if was.status != http.StatusOK || !bytes.Equal(was.body, get(t, bundles+api.RunQuery(0, 2)).body) {
			t.Errorf("it had status %d, or changed at the close", was.status)
		}
	})
}

func TestABulkReadOfTheOpenBatchHasItsLength(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		l.Grow(600, logtest.Everyone)
		if got := get(t, l.URL+api.BundlesPath(l.Count())+api.RunQuery(0, 2)); got.header.Get("Content-Length") != strconv.Itoa(len(got.body)) {
			t.Errorf("%d bytes have the header %v", len(got.body), got.header)
		}
	})
}
