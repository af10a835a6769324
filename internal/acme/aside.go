package acme

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// A Service says whether a front door serves the consortium's name.
type Service struct {
	// Aside is why it has stepped aside, or "".
	Aside string
	// Stopping says that it has stepped aside to exit.
	Stopping bool
	// Unsure says that it is cut off, and so cannot tell whether the others have all stepped aside too.
	Unsure bool
	// Instead are the doors at which a new order is better off, as far as it knows.
	Instead policy.Set
	// Staying ends once it has stepped aside, and knows of such a door.
	Staying context.Context
}

// dnsDelay is how long the name's DNS takes to fail two checks, and to be forgotten by resolvers.
const dnsDelay = 10 * time.Second

// HealthChecks answers [PathHealth]. It is safe for concurrent use, and its zero value is ready.
type HealthChecks struct{ passed atomic.Pointer[time.Time] }

// Answer takes [Service.Aside].
func (h *HealthChecks) Answer(w http.ResponseWriter, aside string) {
	w.Header().Set("Cache-Control", "no-store")
	if aside != "" {
		http.Error(w, aside, http.StatusServiceUnavailable)
		return
	}
	h.passed.Store(new(time.Now()))
	_, _ = io.WriteString(w, "ok\n") // or the checker has gone
}

// Notice returns how long the name may still lead clients to a door that steps aside now. That is zero if nobody checks it.
func (h *HealthChecks) Notice() time.Duration {
	if at := h.passed.Load(); at != nil && time.Since(*at) < 3*dnsDelay {
		return dnsDelay
	}
	return 0
}
