package logclient_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// bodies answers every call with the body for its host.
type bodies func(r *http.Request) io.Reader

func (b bodies) RoundTrip(r *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(b(r))}, nil
}

// A stall is a reader that has nothing until its context ends.
type stall struct{ context.Context }

func (s stall) Read([]byte) (int, error) {
	<-s.Done()
	return 0, s.Err()
}

func frame(data []byte) []byte { return append(bundle.AppendFrameHeader(nil, len(data)), data...) }

func TestLyingSourcesCannotMakeEveryReaderLarge(t *testing.T) {
	const readers = 16
	l := logtest.NewLarge(t, 1)
	outline, err := l.Outline(0)
	logtest.Must(t, err)
	batch := &logclient.Batch{Head: l.Latest().Batches[0], Outline: outline}
	honest, err := l.EntryTile(batch.Head.Start/bundle.Width, bundle.Width)
	logtest.Must(t, err)
	var bomb bytes.Buffer
	packer := gzip.NewWriter(&bomb)
	_, _ = packer.Write(make([]byte, 16<<20))
	logtest.Must(t, packer.Close())
	served := map[string][]byte{"honest": frame(honest), "bomb": frame(bomb.Bytes()), "endless": frame(make([]byte, 16<<20))}
	served["one"], served["two"] = served["endless"][:7<<20], served["endless"][:7<<20]

	synctest.Test(t, func(t *testing.T) {
		hc := &http.Client{Transport: bodies(func(r *http.Request) io.Reader {
			if r.Host == "honest" {
				return bytes.NewReader(served[r.Host])
			}
			return io.MultiReader(bytes.NewReader(served[r.Host]), stall{r.Context()})
		})}
		sources, err := logclient.NewAll([]string{"http://one", "http://two", "http://bomb", "http://endless", "http://honest"}, l.Policy(), hc)
		logtest.Must(t, err)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		workshop, before := logclient.NewWorkshop(), logtest.LiveHeap()
		var all []*logclient.Reader
		for i := range readers {
			r, source := workshop.NewReader(), sources[i%4]
			all = append(all, r)
			running.Go(func() {
				err := r.Bundles(ctx, source, batch, 0, 1, nil)
				if _, wrong := errors.AsType[*logclient.WrongError](err); wrong != (i%4 > 1) {
					t.Errorf("%s: %v", source.URL(), err)
				}
			})
		}
		synctest.Wait()
		if held := logtest.LiveHeap() - before; held > 32<<20 {
			t.Errorf("%d readers hold %d MiB", readers, held>>20)
		}
		runtime.KeepAlive(all)
		logtest.Must(t, workshop.NewReader().Bundles(ctx, sources[4], batch, 0, 1, func(int, []byte, *bundle.Contents) error { return nil }))
	})
}
