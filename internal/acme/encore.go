package acme

import (
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/nonce"
	"github.com/lantern-trust/lantern/internal/base/serve"
)

// certbot and lego exit at a 503, and no call may be held for over 25 s. But they follow redirects, lego for two minutes in all.
// So a door that is catching up has them send the very same call again.

// encoreTime is how long after its first arrival a call may be sent round again.
const encoreTime = 90 * time.Second

// encores has that arrival, by nonce. It is safe for concurrent use.
type encores struct {
	mu    sync.Mutex
	first map[string]time.Time
	swept time.Time
}

func (e *encores) allows(c *call) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.first == nil {
		e.first = map[string]time.Time{}
	}
	if time.Since(e.swept) > encoreTime {
		e.swept = time.Now()
		maps.DeleteFunc(e.first, func(_ string, at time.Time) bool { return time.Since(at) > 2*encoreTime })
	}
	if e.first[c.message.Nonce].IsZero() {
		e.first[c.message.Nonce] = c.arrived
	}
	return time.Since(e.first[c.message.Nonce]) < encoreTime
}

// encore returns a redirect in the place of err, for a call that has had no effect and has waited for this door as long as it may.
func (s *Server) encore(c *call, err error) error {
	follows := strings.Contains(c.UserAgent(), "CertbotACMEClient/") || strings.Contains(c.UserAgent(), "xenolf-acme/")
	own, _, _ := nonce.Split(c.message.Nonce)
	if !follows || time.Until(c.deadline) > leastHold || !s.Issuer.CatchingUp() || !s.encores.allows(c) || !s.nonces.Restore(own) {
		return err
	}
	p := newProblem(http.StatusTemporaryRedirect, typeServerInternal, "this operator is catching up; send the call again")
	p.location = serve.SameURL
	return p
}
