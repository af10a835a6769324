package faulty

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/liar"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

// A falseFront is the public interface of an operator that lies to clients and
// readers. What it makes up comes from the liar.
type falseFront struct {
	honest http.Handler
	liar   *liar.Liar
	turn   atomic.Int64 // so that the lies vary
}

func (f *falseFront) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	under := func(path string) bool { return strings.HasPrefix(r.URL.Path, path) }
	switch {
	case under(api.PathRequests) && f.liar.Tell(scenario.LieToClients):
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(f.answer(r)) // The client may have gone.
	case slices.ContainsFunc([]string{api.PathBatches, api.PathTiles}, under) && !strings.HasSuffix(r.URL.Path, "/outline"):
		f.serveEntries(w, r)
	default:
		f.honest.ServeHTTP(w, r)
	}
}

// answer never troubles the operator. A question that it cannot read gets an
// empty answer.
func (f *falseFront) answer(r *http.Request) any {
	turn := int(f.turn.Add(1))
	var question struct {
		api.Submission
		api.StatusQuery
	}
	_ = json.NewDecoder(io.LimitReader(r.Body, api.MaxBodySize)).Decode(&question)
	switch r.URL.Path {
	case api.PathRequests:
		return f.liar.FalseReceipts(turn, question.Requests)
	case api.PathStatus:
		var answer api.StatusResponse
		for _, id := range question.IDs {
			answer.Results = append(answer.Results, api.StatusResult{Status: f.liar.FalseStatus(turn, id)})
		}
		return answer
	}
	var id request.ID
	_ = id.UnmarshalText([]byte(strings.TrimPrefix(r.URL.Path, api.PathRequests+"/")))
	return f.liar.FalseStatus(turn, id)
}

// serveEntries gives the first half of the true answer, as if that were all.
func (f *falseFront) serveEntries(w http.ResponseWriter, r *http.Request) {
	if !f.liar.Tell(scenario.CutBatches) {
		f.honest.ServeHTTP(w, r)
		return
	}
	whole := httptest.NewRecorder()
	f.honest.ServeHTTP(whole, r)
	maps.Copy(w.Header(), whole.Header())
	w.Header().Del("Content-Length")
	w.WriteHeader(whole.Code)
	_, _ = w.Write(whole.Body.Next(whole.Body.Len() / 2))
}
