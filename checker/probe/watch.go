package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
)

const (
	readTimeout = 10 * time.Second
	maxRead     = 256 << 20
)

// A watcher follows one source's view, as a relying party does. The moment that
// it has a new window, the watcher asks that source for the batch.
type watcher struct {
	*probe
	policy      *format.Policy
	source, url string

	etag string
	read format.Hash // the last window whose batch was asked for
}

func (w *watcher) run(ctx context.Context) {
	for rest(ctx) {
		asked := time.Now()
		got, err := w.get(ctx, "/v1/view?wait=1", w.etag)
		if err != nil || got.status != http.StatusOK {
			continue
		}
		w.etag = got.etag
		w.write(map[string]any{"type": "view", "time": time.Now(), "source": w.source, "raw": got.body})
		records := format.Records(got.body)
		for _, raw := range records[min(len(records), w.policy.Amendments()):] {
			_ = w.policy.Amend(raw) // The checker reports a bad one.
		}
		if view, err := w.policy.ParseView(got.body); err == nil && view[0].Hash != w.read {
			w.read = view[0].Hash
			w.readBatch(ctx, view[0].Window, asked)
		}
	}
}

func (w *watcher) readBatch(ctx context.Context, window *format.Window, started time.Time) {
	if b := window.Newest(); b.Start == b.End {
		return
	}
	got, err := w.get(ctx, fmt.Sprintf("/v1/batches/%d/bundles", window.Number), "")
	if err != nil {
		return // it may have been killed
	}
	line := map[string]any{"type": "served", "time": time.Now(), "started": started, "source": w.source, "batch": window.Number}
	switch got.status {
	case http.StatusOK:
		tree, err := format.HashBundles(got.body)
		if line["count"], line["root"] = tree.Size, tree.Root().String(); err != nil {
			line["error"] = "the batch is wrong: " + err.Error()
		}
	case http.StatusNotFound, http.StatusServiceUnavailable:
		line["error"] = fmt.Sprintf("the batch is missing: %.200s", got.body)
	default:
		line["error"] = http.StatusText(got.status)
	}
	w.write(line)
}

type reply struct {
	status int
	etag   string
	body   []byte
}

func (w *watcher) get(ctx context.Context, path, etag string) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, w.url+path, nil)
	if err != nil {
		return reply{}, err
	}
	if etag != "" {
		req.Header.Set("If-None-Match", etag)
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return reply{}, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxRead))
	return reply{resp.StatusCode, resp.Header.Get("ETag"), body}, err
}
