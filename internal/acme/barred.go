package acme

import (
	"maps"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/request"
)

// signatureTime is how long a revoked entry must stay short before its order fails. An operator
// that has just caught up has the revocation before the signatures that its peers had.
const signatureTime = 15 * time.Second

// barred has when each request was first found revoked and short. It is safe for concurrent use.
type barred struct {
	mu    sync.Mutex
	since map[request.ID]time.Time
}

// hasLasted notes that a request is so now, and reports whether it has been for signatureTime.
func (b *barred) hasLasted(id request.ID) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.since == nil {
		b.since = map[request.ID]time.Time{}
	}
	if b.since[id].IsZero() {
		b.since[id] = time.Now()
	}
	return time.Since(b.since[id]) >= signatureTime
}

func (b *barred) prune(oldest uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.since, func(id request.ID, _ time.Time) bool { return id.Batch() < oldest })
}
