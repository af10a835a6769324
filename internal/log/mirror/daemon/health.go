package daemon

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/mtc"
)

// Health is a mirror's account of its state.
type Health struct {
	Policy mtc.Hash `json:"policy"`
	// Problem says why the mirror is not fit to be read from, if it is not.
	Problem        string                `json:"problem,omitempty"`
	Published      uint64                `json:"published"` // count of windows
	Gaps           uint64                `json:"gaps"`
	MissingEntries uint64                `json:"missing_entries"`
	RetainedFrom   uint64                `json:"retained_from"`
	Sources        []mirror.SourceStatus `json:"sources"`
}

func healthHandler(store *logstore.Store, follower *mirror.Follower, monitor *serve.Monitor) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		h := health(store, time.Now())
		h.Sources = follower.Sources()
		if err := cmp.Or(follower.Err(), monitor.Err()); err != nil && h.Problem == "" {
			h.Problem = err.Error()
		}
		w.Header().Set("Content-Type", "application/json")
		w.Header().Set("Cache-Control", "no-store")
		if h.Problem != "" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(h) // a failure is the reader's to notice
	}
}

// health asks for a fresh window and all of its batches. Older history may be
// missing, since every source may have pruned it.
func health(store *logstore.Store, now time.Time) Health {
	p, progress := store.Policy(), store.Progress()
	h := Health{Policy: p.Hash(), Gaps: progress.Gaps, MissingEntries: progress.MissingEntries, RetainedFrom: progress.RetainedFrom}
	if latest := store.Latest(); latest != nil {
		h.Published = latest.Number + 1
	}
	switch overdue := now.Sub(p.Close(h.Published)); {
	case progress.Forks > 0:
		h.Problem = "a quorum has signed windows that conflict: see forks/ in the data directory"
	case overdue > api.Deadline:
		h.Problem = fmt.Sprintf("batch %d closed %v ago and is not here", h.Published, overdue.Round(time.Second))
	default:
		for g := range store.Gaps() {
			if g.Number < h.Published && !store.Expired(g.Number) {
				h.Problem = fmt.Sprintf("live batch %d is not here yet", g.Number)
				break
			}
		}
	}
	return h
}
