package hub

import (
	"net/http"

	"github.com/lantern-trust/lantern/internal/limit"
)

// What a client's call costs in bytes, whether or not a handler takes it.
const (
	callCost  = 12 << 10
	fieldCost = 128 // beside its text
)

// serveCall charges a call to its worker until the stream is closed. That may be long
// after its handler has returned, if the worker does not take the answer. A call
// that does not fit is reset, since a refusal would be an answer too.
func (h *Hub) serveCall(w http.ResponseWriter, r *http.Request) {
	m, _ := h.roster.Load().Identify(r.TLS)
	var release func()
	if memory, ok := h.forClients[r.URL.Path]; ok {
		release = h.clientCalls.Take(m.Name, costOf(r), memory)
	} else {
		release = h.ownCalls.Enter(m.Name, limit.WorkerCalls)
	}
	if release == nil {
		panic(http.ErrAbortHandler)
	}
	defer func() {
		closed := w.(http.CloseNotifier).CloseNotify() //nolint:staticcheck // the call's context ends with its handler
		go func() {
			<-closed
			release()
		}()
	}()
	h.mux.ServeHTTP(w, r)
}

func costOf(r *http.Request) int64 {
	cost := callCost + len(r.Method) + len(r.Host) + 2*len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			cost += fieldCost + len(name) + len(value)
		}
	}
	return int64(cost + len(r.Trailer)*fieldCost)
}
