// Package wrong makes a faulty mirror out of an honest one, by rewriting its
// answers. What it serves is well formed: only hashes and signatures give it away.
package wrong

import (
	"bytes"
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

type mirror struct {
	policy *policy.Policy
	fault  scenario.MirrorFault
	honest http.Handler
	reads  atomic.Uint64 // of a first bundle

	mu     sync.Mutex
	frozen map[string][]byte // by path
}

// Mirror returns a handler that serves what honest does, but for the fault.
func Mirror(p *policy.Policy, fault scenario.MirrorFault, honest http.Handler) http.Handler {
	return &mirror{policy: p, fault: fault, honest: honest}
}

func (m *mirror) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if m.fault == scenario.Stalling && strings.HasSuffix(r.URL.Path, "/bundles") {
		<-r.Context().Done()
		return
	}
	r = r.Clone(r.Context())
	r.Header.Del("Accept-Encoding")
	answer := httptest.NewRecorder()
	m.honest.ServeHTTP(answer, r)
	body := answer.Body.Bytes()
	maps.Copy(w.Header(), answer.Header())
	if answer.Code == http.StatusOK {
		body = m.rewrite(r, body)
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	w.WriteHeader(answer.Code)
	_, _ = w.Write(body) // a failure is the reader's to notice
}

// rewrite leaves alone an answer that it cannot parse. The audit then finds
// nothing, and so fails the scenario.
func (m *mirror) rewrite(r *http.Request, body []byte) []byte {
	path := r.URL.Path
	switch {
	case m.fault == scenario.Frozen:
		if old := m.freeze(r.Context())[path]; old != nil {
			return old
		}
	case path == api.PathView:
		if view, err := window.ParseView(m.policy, body); err == nil {
			for _, w := range view {
				m.spoilWindow(w)
			}
			return view.Marshal()
		}
	case strings.HasPrefix(path, api.PathWindows):
		if w, err := window.ParseSigned(m.policy, body); err == nil {
			m.spoilWindow(w)
			return w.Marshal()
		}
	case strings.HasSuffix(path, "/bundles") && len(body) > 0:
		return m.spoilRun(r.URL.Query().Get("from"), body)
	case m.fault == scenario.ChangedTile && strings.HasPrefix(path, api.PathTiles+"/entries/") && len(body) > 0:
		body[len(body)-1] ^= 1
	}
	return body
}

// freeze returns the heads as they were when first there were any.
func (m *mirror) freeze(ctx context.Context) map[string][]byte {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.frozen != nil {
		return m.frozen
	}
	heads := make(map[string][]byte)
	for _, path := range []string{api.PathView, api.PathCheckpoint, api.PathTip} {
		answer := httptest.NewRecorder()
		if m.honest.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil)); answer.Code != http.StatusOK {
			return nil
		}
		heads[path] = answer.Body.Bytes()
	}
	m.frozen = heads
	return heads
}

func (m *mirror) spoilWindow(w *window.Signed) {
	switch m.fault {
	case scenario.FewSignatures:
		w.Signatures = w.Signatures[:m.policy.Quorum-1]
	case scenario.WithheldSignatures:
		w.Signatures = w.Signatures[:m.policy.Quorum]
	case scenario.AlteredOldHead:
		w.Batches[0].Hash[0] ^= 1
	}
}

func (m *mirror) spoilRun(from string, body []byte) []byte {
	rest := bytes.NewReader(body)
	data, err := bundle.ReadFrame(rest, new(bytes.Buffer))
	if m.fault == scenario.CutOffBatch {
		// Without its last bundle, which is a run's only one in a small batch.
		kept := 0
		for err == nil && rest.Len() > 0 {
			kept = len(body) - rest.Len()
			_, err = bundle.ReadFrame(rest, new(bytes.Buffer))
		}
		return body[:kept]
	}
	contents, err := new(bundle.Decoder).Decode(data)
	if err != nil || from != "0" && from != "" || m.fault == scenario.TwoFaced && m.reads.Add(1)%3 != 0 {
		return body
	}
	data = new(bundle.Builder).Encode(m.spoilEntries(contents.Entries)).Data
	return slices.Concat(bundle.AppendFrameHeader(nil, len(data)), data, body[len(body)-rest.Len():])
}

func (m *mirror) spoilEntries(entries [][]byte) [][]byte {
	last := len(entries) - 1
	switch m.fault {
	case scenario.ChangedByte, scenario.TwoFaced:
		entries[last][len(entries[last])-1] ^= 1
	case scenario.DroppedEntry:
		entries = entries[1:]
	case scenario.AddedEntry:
		// In a full bundle, the entry that it pushes out is lost.
		added := bytes.Clone(entries[0])
		added[len(added)-1] ^= 1
		entries = slices.Insert(entries, 0, added)[:min(last+2, bundle.Width)]
	case scenario.SwappedEntries:
		entries[0], entries[last] = entries[last], entries[0]
	}
	return entries
}
