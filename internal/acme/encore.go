package acme

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/nonce"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/order"
)

// certbot, lego and dehydrated exit at a 503, and most clients give a call 30 s. But the first two follow redirects, lego for two
// minutes in all, so a door that is slow has them send the very same call again. dehydrated has no time limit, so the door repeats its call itself.

// encoreTime is how long after its first arrival a call may be sent round again.
const encoreTime = 90 * time.Second

// A tour is what a call's earlier tries have left.
type tour struct {
	began   time.Time
	created bool // see call
}

// encores has the tours, by nonce. It is safe for concurrent use.
type encores struct {
	mu    sync.Mutex
	tours map[string]tour
	swept time.Time
}

func (e *encores) allows(c *call) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.tours == nil {
		e.tours = map[string]tour{}
	}
	if time.Since(e.swept) > encoreTime {
		e.swept = time.Now()
		maps.DeleteFunc(e.tours, func(_ string, t tour) bool { return time.Since(t.began) > 2*encoreTime })
	}
	t, known := e.tours[c.message.Nonce]
	if !known {
		t.began = c.arrived
	}
	t.created = t.created || c.created
	e.tours[c.message.Nonce] = t
	return time.Since(t.began) < encoreTime
}

func (e *encores) created(c *call) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.tours[c.message.Nonce].created
}

// again has the body of a call that is to be served once more.
type again []byte

func (again) Error() string { return "the call is to be served again" }

// untilAnswered serves a call as often as [Server.encore] asks.
func (h handler) untilAnswered(r *http.Request) (response, error) {
	for {
		out, err := h(r)
		body, ok := errors.AsType[again](err)
		if !ok {
			return out, err
		}
		r = r.WithContext(r.Context())
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
}

// repeatable is for signed calls that it does no harm to serve twice.
func (s *Server) repeatable(h func(*call) (response, error)) handler {
	return func(r *http.Request) (out response, err error) {
		c, err := s.read(r)
		if err != nil {
			return out, err
		}
		out, err = h(c)
		return out, s.encore(c, err)
	}
}

// encore has a repeatable call go round again in the place of a 503, if it has waited as long as it may at a door that has its quorum.
func (s *Server) encore(c *call, err error) error {
	p, _ := errors.AsType[*problem](err)
	passing := p != nil && p.Status == http.StatusServiceUnavailable || isPassing(err) || errors.Is(err, order.ErrUnsure)
	if !passing || c.misplaced || time.Until(c.deadline) > leastHold || c.Context().Err() != nil || s.Issuer.Closed() != nil && !s.Issuer.CatchingUp() {
		return err
	}
	var (
		follows   = strings.Contains(c.UserAgent(), "CertbotACMEClient/") || strings.Contains(c.UserAgent(), "xenolf-acme/")
		stays     = strings.HasPrefix(c.UserAgent(), "dehydrated/") && RelayOf(c.Context()) == nil // A worker does not.
		own, _, _ = nonce.Split(c.message.Nonce)
	)
	switch {
	case !follows && !stays, !s.encores.allows(c), !s.nonces.Restore(own):
		return err
	case stays:
		return again(c.signed)
	}
	p = newProblem(http.StatusTemporaryRedirect, typeServerInternal, "this operator is busy or catching up; send the call again")
	p.location = serve.SameURL
	return p
}
