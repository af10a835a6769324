package faulty

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

// A falseFront is the public interface of an operator that lies to clients and
// readers. What it makes up comes from the liar.
type falseFront struct {
	honest http.Handler
	*faults
	turn atomic.Int64 // so that the lies vary
}

func (f *falseFront) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case strings.HasPrefix(r.URL.Path, api.PathRequests) && f.liar.Tell(f.policy.OpenBatch(f.now()), scenario.LieToClients):
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(f.answer(r)) // The client may have gone.
	case f.cuts(r.URL.Path):
		f.serveHalf(w, r)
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
		return f.liar.FalseAnswers(turn, question.Requests)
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

// cuts reports whether path is of entries that are to be cut off. A tile names no
// batch, so it counts as the open one.
func (f *falseFront) cuts(path string) bool {
	n := f.policy.OpenBatch(f.now())
	_, err := fmt.Sscanf(path, api.PathBatches+"/%d/bundles", &n)
	return (err == nil || strings.HasPrefix(path, api.PathTiles)) && f.liar.Tell(n, scenario.CutBatches)
}

// serveHalf gives the first half of the true answer, as if that were all.
func (f *falseFront) serveHalf(w http.ResponseWriter, r *http.Request) {
	whole := httptest.NewRecorder()
	f.honest.ServeHTTP(whole, r)
	maps.Copy(w.Header(), whole.Header())
	w.Header().Del("Content-Length")
	w.WriteHeader(whole.Code)
	_, _ = w.Write(whole.Body.Next(whole.Body.Len() / 2))
}
