package hub

import (
	"net/http"
	"sync"
)

// What one credential may have at the core at once, for all the processes that share it.
const (
	// linksPerRole allows for a link that has not been found dead yet, and for an upgrade.
	linksPerRole = 4
	// A process has up to four connections, and each may buffer 4 MiB.
	maxConns = 8 * linksPerRole
	// maxOwnCalls bounds the calls that are no client's: links, greetings and mistakes.
	maxOwnCalls = 8 * linksPerRole
)

// What a client's call costs in bytes, whether or not a handler takes it.
const (
	callCost  = 12 << 10
	fieldCost = 128 // beside its text
)

// A quota is how much of one thing each worker has, by name.
type quota struct {
	mu   sync.Mutex
	used map[string]int64
}

// take returns nil if the worker would have more than limit.
func (q *quota) take(name string, n, limit int64) (release func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.used[name]+n > limit {
		return nil
	}
	if q.used == nil {
		q.used = map[string]int64{}
	}
	q.used[name] += n
	return func() { q.take(name, -n, limit) }
}

// serveCall charges a call to its worker until the stream is closed. That may be long
// after its handler has returned, if the worker does not take the answer. A call
// that does not fit is reset, since a refusal would be an answer too.
func (h *Hub) serveCall(w http.ResponseWriter, r *http.Request) {
	m, _ := h.roster.Load().Identify(r.TLS)
	var release func()
	if memory, ok := h.forClients[r.URL.Path]; ok {
		release = h.clientCalls.take(m.Name, costOf(r), memory)
	} else {
		release = h.ownCalls.take(m.Name, 1, maxOwnCalls)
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
