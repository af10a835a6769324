package acme

import (
	"context"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
)

// Clients reach a door that has stepped aside for as long as they keep its address. An order made there would wait,
// or die with it. So a new account or order under the consortium's name is redirected to its own URL, on a new connection.
// If it comes back, as it does through a proxy, it is redirected to a door that serves.

// movePause gives the name's DNS time to drop the door, and its own addresses time to refuse.
const movePause = 2 * time.Second

// followsRedirects reports whether a client is known to send a call again after a 307: certbot, lego and Traefik, Caddy and acme.sh.
func followsRedirects(agent string) bool {
	return slices.ContainsFunc([]string{"CertbotACMEClient/", "xenolf-acme/", "acmez", "acme.sh/"}, func(name string) bool { return strings.Contains(agent, name) })
}

// movable is for the calls that begin something, and may do so at any door.
func (s *Server) movable(h func(*call) (response, error)) func(*call) (response, error) {
	return func(c *call) (response, error) {
		if !c.shared || !followsRedirects(c.UserAgent()) {
			return h(c)
		}
		// One at this door's own URL was sent by another door. It stays, or it could go round them all, unless this door is about to exit.
		if strings.EqualFold(hostOf(c.Host), hostOf(s.base())) {
			if service := s.Issuer.Service(); service.Stopping && service.Instead != 0 {
				return response{}, s.toOtherDoor(c)
			}
			return h(c)
		}
		staying := s.Issuer.Service().Staying
		if staying.Err() != nil {
			if s.moved.has(s.idOf(c)) {
				return response{}, s.toOtherDoor(c)
			}
			pace.For(c.Context(), movePause)
			staying = s.Issuer.Service().Staying
		}
		if staying.Err() != nil {
			return response{}, s.toName(c)
		}
		// With two operators out, an unfit door has to stay, though all the others may have room.
		if service := s.Issuer.Service(); service.Aside == "" && service.Instead.Len() >= s.newest().Quorum-1 {
			return response{}, s.toOtherDoor(c)
		}
		request := c.Request
		ctx, cancel := context.WithCancel(c.Context())
		defer cancel()
		defer context.AfterFunc(staying, cancel)()
		c.Request = request.WithContext(ctx)
		out, err := h(c)
		if c.Request = request; staying.Err() != nil && mayPass(err) {
			return response{}, s.toName(c)
		}
		// Even if half of those with room may be liars, any of them is better than a refusal.
		if p, ok := errors.AsType[*problem](err); ok && (p.unpaid || p.Status == http.StatusServiceUnavailable) && s.Issuer.Service().Instead != 0 {
			return response{}, s.toOtherDoor(c)
		}
		return out, err
	}
}

func (s *Server) toName(c *call) *problem {
	s.moved.add(s.idOf(c))
	return redirect("this operator takes no new orders just now; send the call again, on a new connection")
}

// toOtherDoor relies on each door taking a call that is signed for the name, whatever its Host.
func (s *Server) toOtherDoor(c *call) *problem {
	p := redirect("this operator takes no new orders just now; send the call to another")
	p.location = s.healthyBase() + c.URL.RequestURI()
	return p
}

// recentCalls is a set of fixed size, which strangers cannot grow. A call that it forgets only goes round once more.
// It is safe for concurrent use.
type recentCalls [1 << 14]atomic.Uint64

func (r *recentCalls) slot(id callID) (*atomic.Uint64, uint64) {
	tag := binary.BigEndian.Uint64(id[:])
	return &r[tag%uint64(len(r))], tag
}

func (r *recentCalls) add(id callID) {
	slot, tag := r.slot(id)
	slot.Store(tag)
}

func (r *recentCalls) has(id callID) bool {
	slot, tag := r.slot(id)
	return slot.Load() == tag
}

func redirect(reason string) *problem {
	p := newProblem(http.StatusTemporaryRedirect, typeServerInternal, "%s", reason)
	p.location = serve.SameURL
	return p
}

// endedEarly names no stop, since to step aside ends calls too.
const endedEarly = "this operator had to end the call before it could answer; send it again"

// afterStop has a call that a stop has ended sent to the next process, or to another door.
func afterStop(c *call, err error) error {
	switch {
	case followsRedirects(c.UserAgent()):
		return redirect(endedEarly)
	case Stays(c.UserAgent()):
		return err
	}
	return badRequest(typeBadNonce, "JWS has an invalid anti-replay nonce: %s", endedEarly)
}
