package logserver_test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"filippo.io/torchwood"
	"github.com/prometheus/client_golang/prometheus"
	stocknote "github.com/transparency-dev/formats/note"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

type answer struct {
	status int
	header http.Header
	body   []byte
}

func get(t *testing.T, url string, header ...string) answer {
	req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return answer{}
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		return answer{}
	}
	return answer{resp.StatusCode, resp.Header, body}
}

// metric returns the sum of a server's metrics of one name.
func metric(t *testing.T, server http.Handler, name string) (sum float64) {
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(server.(prometheus.Collector))
	families, err := registry.Gather()
	logtest.Must(t, err)
	for _, family := range families {
		for _, m := range family.Metric {
			if family.GetName() == "lantern_log_"+name {
				sum += m.GetGauge().GetValue() + m.GetCounter().GetValue()
			}
		}
	}
	return sum
}

// checkpoint verifies the log's checkpoint with outside code alone.
func checkpoint(t *testing.T, l *logtest.Log) tlog.Tree {
	var verifiers []note.Verifier
	for _, o := range l.Policy().Operators {
		v, err := stocknote.NewVerifier(window.VerifierKey(&o))
		logtest.Must(t, err)
		verifiers = append(verifiers, v)
	}
	n, err := note.Open(get(t, l.URL+api.PathCheckpoint).body, note.VerifierList(verifiers...))
	logtest.Must(t, err)
	c, err := torchwood.ParseCheckpoint(n.Text)
	logtest.Must(t, err)
	if len(n.Sigs) != len(verifiers) || c.Origin != window.Origin(l.Policy()) {
		t.Fatalf("checkpoint of %s has %d good signatures", c.Origin, len(n.Sigs))
	}
	return c.Tree
}

// Torchwood's client shares no code with the store, and checks each entry
// against the checkpoint's root. The log crosses into format 2, and reaches tiles
// of level 2.
func TestAnOutsideClientReadsTheTiles(t *testing.T) {
	l := logtest.New(t)
	l.Author.Format = window.Format1
	for _, size := range []int{3, 0, 700} {
		l.Append(size, l.Policy().Members())
	}
	l.Author.Format = window.Format2
	old := checkpoint(t, l)
	for _, size := range []int{0, 256, 0, 0, 32769, 1, 0} {
		l.Append(size, l.Policy().Members())
	}
	tree := checkpoint(t, l)

	fetcher, err := torchwood.NewTileFetcher(l.URL + api.PathLog)
	logtest.Must(t, err)
	client, err := torchwood.NewClient(fetcher)
	logtest.Must(t, err)
	var next int64
	issued := 0
	for next < tree.N { // it stops once before a partial tile
		for index, entry := range client.Entries(t.Context(), tree, next) {
			if next = index + 1; string(entry) != mtc.NullEntry {
				issued++
			}
		}
		logtest.Must(t, client.Err())
	}
	if want := 3 + 700 + 256 + 32769 + 1; issued != want || tree.N <= 1<<16 {
		t.Errorf("read %d entries in a tree of %d, want %d", issued, tree.N, want)
	}

	proof, err := tlog.ProveTree(tree.N, old.N, torchwood.TileHashReaderWithContext(t.Context(), tree, fetcher))
	logtest.Must(t, err)
	logtest.Must(t, tlog.CheckTree(proof, tree.N, tree.Hash, old.N, old.Hash))
	_, _, err = client.Entry(t.Context(), old, old.N-1) // from partial tiles that have since been filled
	logtest.Must(t, err)
}

func TestStatusAndCaching(t *testing.T) {
	const forever, revalidate, never = "public, max-age=31536000, immutable", "no-cache", "no-store"
	l := logtest.New(t, 300, 0, 10)
	l.Append(10, 0b111110)
	l.Damage(2, 20)
	for _, c := range []struct {
		path   string
		status int
		cache  string
	}{
		{"/v1/tip", 200, revalidate},
		{"/v1/view", 200, revalidate},
		{"/1/checkpoint", 200, revalidate},
		{"/v1/windows/0", 200, forever},
		{"/v1/windows/3", 200, revalidate}, // more signatures may come
		{"/v1/windows/4", 404, never},
		{"/v1/windows/00", 404, never},
		{"/v1/windows/99999999999999999999", 404, never},
		{"/v1/batches/0/outline", 200, forever},
		{"/v1/batches/1/bundles", 200, forever},
		{"/v1/batches/0/bundles?from=1&count=2000000000", 200, forever},
		{"/v1/batches/0/bundles?from=3", 400, never},
		{"/v1/batches/0/bundles?count=-1", 400, never},
		{"/v1/tip?wait=soon", 400, never},
		{"/1/tile/0/000", 200, forever},
		{"/1/tile/entries/005.p/10", 200, forever},
		{"/1/tile/entries/005.p/11", 404, never},
		{"/1/tile/entries/005", 404, never},
		{"/1/tile/63/x999/x999/x999/x999/x999/999", 404, never},
		{"/1/tile/entries/004.p/10", 503, never}, // damaged
		{"/v1/batches/2/bundles", 503, never},
	} {
		if a := get(t, l.URL+c.path); a.status != c.status || a.header.Get("Cache-Control") != c.cache {
			t.Errorf("%s: status %d with %q, want %d with %q", c.path, a.status, a.header.Get("Cache-Control"), c.status, c.cache)
		}
	}
}

func TestEntryTilesAreCompressedOnlyOnRequest(t *testing.T) {
	url := logtest.New(t, 256).URL + "/1/tile/entries/000"
	inflated := get(t, url).body
	for accept, compressed := range map[string]bool{"identity": false, "br, gzip;q=0": false, "br, GZIP; q=0.5": true} {
		a := get(t, url, "Accept-Encoding", accept)
		if (a.header.Get("Content-Encoding") == "gzip") != compressed || bytes.Equal(a.body, inflated) == compressed || a.header.Get("Vary") == "" {
			t.Errorf("%s: %d bytes with header %v", accept, len(a.body), a.header)
		}
	}
}

func TestDamageInABulkReadIsACutAndNotALie(t *testing.T) {
	l := logtest.New(t, 3000)
	l.Damage(0, 20)
	c, err := logclient.New(l.URL, l.Policy(), nil)
	logtest.Must(t, err)
	read := 0
	err = c.ReadBatch(t.Context(), 0, l.Latest().Batches[0], func(uint64, []byte) error { read++; return nil })
	if err == nil || strings.Contains(err.Error(), "wrong") || read == 0 || metric(t, l.Handler, "gaps") != 1 {
		t.Errorf("read %d entries, then: %v", read, err)
	}
}

func TestALongPollEndsAtTheChange(t *testing.T) {
	l := logtest.New(t)
	poll := func(path, etag string, change func()) answer {
		answers := make(chan answer)
		go func() { answers <- get(t, l.URL+path+"?wait=60", "If-None-Match", etag) }()
		logtest.Eventually(t, "the poll is held", func() bool { return metric(t, l.Handler, "waiters") == 1 })
		change()
		return <-answers
	}
	if a := poll(api.PathView, "", func() { l.Append(1, 0b111110) }); !bytes.Equal(a.body, l.View().Marshal()) {
		t.Errorf("waiting for the first view: status %d", a.status)
	}
	etag := get(t, l.URL+api.PathTip).header.Get("ETag")
	if a := get(t, l.URL+api.PathTip, "If-None-Match", "W/"+etag); a.status != http.StatusNotModified {
		t.Errorf("with no change: status %d", a.status)
	}
	if a := poll(api.PathTip, etag, func() { l.Sign(l.Author.Window, 0b1111110) }); !bytes.Contains(a.body, []byte("[1,2,3,4,5,6]")) {
		t.Errorf("waiting for a signature: %s", a.body)
	}
}

func TestLandmarksAndUpdates(t *testing.T) {
	l := logtest.New(t, 1, 0, 300, 0, 3) // the first has left the window
	if got, want := string(get(t, l.URL+api.PathLandmarks).body), "5 4\n1027\n813\n812\n258\n257\n"; got != want {
		t.Errorf("landmarks %q, want %q", got, want)
	}
	ask := func(have string, tag mtc.Hash) (status, size int) {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, api.PathUpdate+"?have="+have, nil)
		r.Header.Set("If-None-Match", api.ETag(tag))
		l.Handler.ServeHTTP(w, r)
		return w.Code, w.Body.Len()
	}
	held := l.View()
	if status, size := ask(held.Summary().String(), held.Tag()); status != http.StatusNotModified || size > 0 {
		t.Errorf("with nothing new: status %d, %d bytes", status, size)
	}
	l.Append(1, l.Policy().Members())
	if status, size := ask(held.Summary().String(), held.Tag()); status != http.StatusOK || size > 17_500 {
		t.Errorf("with a new batch: status %d, %d bytes", status, size)
	}
	if status, _ := ask("all", held.Tag()); status != http.StatusBadRequest {
		t.Errorf("with a bad summary: status %d", status)
	}
}
