package acme

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
)

// certbot, lego and dehydrated exit at a 503, and most clients give a call 30 s. But the first two follow redirects, lego for two
// minutes in all, so a door that is slow or cut off has them send the very same call again. dehydrated has no time limit, so the door repeats its call itself.

// encoreTime is how long after its first arrival a call may be sent round again.
const encoreTime = 90 * time.Second

// A tour is what a call's tries have done so far.
type tour struct {
	began time.Time
	// A registration is counted and charged once. It gets 201 if any try created its account, or certbot would exit.
	counted, charged, created bool
}

// encores has the tours, by the hash of the call. It is safe for concurrent use.
type encores struct {
	mu    sync.Mutex
	tours map[[sha256.Size]byte]tour
	swept time.Time
}

func (e *encores) allows(c *call) bool {
	id := sha256.Sum256(c.signed)
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.tours == nil {
		e.tours = map[[sha256.Size]byte]tour{}
	}
	if time.Since(e.swept) > encoreTime {
		e.swept = time.Now()
		maps.DeleteFunc(e.tours, func(_ [sha256.Size]byte, t tour) bool { return time.Since(t.began) > 2*encoreTime })
	}
	t := cmp.Or(c.tour, e.tours[id])
	t.began = cmp.Or(t.began, c.arrived)
	e.tours[id] = t
	return time.Since(t.began) < encoreTime
}

// resume gives a call the tour of its earlier tries.
func (e *encores) resume(c *call) {
	id := sha256.Sum256(c.signed)
	e.mu.Lock()
	defer e.mu.Unlock()
	c.tour = e.tours[id]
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

// encore has a repeatable call go round again in the place of a 503, if it has waited as long as it may.
func (s *Server) encore(c *call, err error) error {
	p, _ := errors.AsType[*problem](err)
	passing := p != nil && p.Status == http.StatusServiceUnavailable || isPassing(err) || errors.Is(err, order.ErrUnsure)
	if !passing || c.misplaced || time.Until(c.deadline) > leastHold || c.Context().Err() != nil {
		return err
	}
	var (
		follows   = strings.Contains(c.UserAgent(), "CertbotACMEClient/") || strings.Contains(c.UserAgent(), "xenolf-acme/")
		stays     = strings.HasPrefix(c.UserAgent(), "dehydrated/") && RelayOf(c.Context()) == nil // A worker does not.
		own, _, _ = jws.SplitNonce(c.message.Nonce)
	)
	switch {
	case !follows && !stays, !s.encores.allows(c), !s.nonces.Restore(own):
		return err
	case stays:
		return again(c.signed)
	}
	p = newProblem(http.StatusTemporaryRedirect, typeServerInternal, "this operator is busy, catching up or cut off; send the call again")
	p.location = serve.SameURL
	return p
}
