package logclient

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestErrorsTellWrongFromAbsent(t *testing.T) {
	l := logtest.New(t, 1, 1)
	other, err := l.Window(0)
	logtest.Must(t, err)
	for name, c := range map[string]struct {
		serve          http.HandlerFunc
		wrong, missing bool
	}{
		"not yet":        {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }, false, true},
		"a failure":      {func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }, false, false},
		"a redirect":     {func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, l.URL+r.URL.Path, http.StatusFound) }, false, false},
		"a cut":          {func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Length", "100") }, false, false},
		"another window": {func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(other.Marshal()) }, true, false},
		"no end": {func(w http.ResponseWriter, r *http.Request) {
			for r.Context().Err() == nil {
				_, _ = w.Write(make([]byte, 4096))
			}
		}, true, false},
	} {
		client, err := New(logtest.Serve(t, c.serve), l.Policy(), nil)
		logtest.Must(t, err)
		_, err = client.Window(t.Context(), 1)
		if _, wrong := errors.AsType[*WrongError](err); err == nil || wrong != c.wrong || errors.Is(err, ErrMissing) != c.missing {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestABloatedBundleIsNotPassedOn(t *testing.T) {
	l := logtest.New(t, 256)
	lean, err := l.EntryTile(1, 256)
	logtest.Must(t, err)
	plain, err := new(bundle.Decoder).Inflate(lean)
	logtest.Must(t, err)
	var bloated bytes.Buffer
	z, _ := gzip.NewWriterLevel(&bloated, gzip.NoCompression)
	_, _ = z.Write(plain)
	logtest.Must(t, z.Close())

	mux := http.NewServeMux()
	mux.Handle("/", l.Handler)
	mux.HandleFunc(api.BundlesPath(0), func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(append(bundle.AppendFrameHeader(nil, bloated.Len()), bloated.Bytes()...))
	})
	c, err := New(logtest.Serve(t, mux), l.Policy(), nil)
	logtest.Must(t, err)
	b, err := c.Batch(t.Context(), 0, l.Latest().Batches[0])
	logtest.Must(t, err)
	size := 0
	logtest.Must(t, new(Reader).Bundles(t.Context(), c, b, 0, 1, func(_ int, data []byte, _ *bundle.Contents) error {
		size = len(data)
		return nil
	}))
	if size != len(lean) {
		t.Errorf("got %d bytes, of %d served, want %d", size, bloated.Len(), len(lean))
	}
}

func TestNewRefusesOddURLs(t *testing.T) {
	for _, url := range []string{"", "mirror.test", "ftp://mirror.test", "http://", "http://a:b@mirror.test", "http://mirror.test/?x"} {
		if _, err := New(url, nil, nil); err == nil {
			t.Errorf("accepted %q", url)
		}
	}
}

func FuzzParseTip(f *testing.F) {
	l := logtest.New(f, 1, 1)
	seed, _ := json.Marshal(l.Tip())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		tip, err := parseTip(l.Policy(), data)
		if err != nil && bytes.Equal(data, seed) || err == nil && len(tip.Windows) > api.TipDepth+7 {
			t.Errorf("tip %+v, error %v", tip, err)
		}
	})
}

func TestARedirectNamesItsPlace(t *testing.T) {
	c, err := New(logtest.Serve(t, http.RedirectHandler("https://mirror.test/v1/tip", http.StatusMovedPermanently)), logtest.New(t).Policy(), nil)
	logtest.Must(t, err)
	if _, _, err := c.Tip(t.Context(), "", 0); err == nil || !strings.Contains(err.Error(), "https://mirror.test/v1/tip") {
		t.Errorf("got %v", err)
	}
}
