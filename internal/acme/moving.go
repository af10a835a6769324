package acme

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
)

// Clients reach a door that has stepped aside for as long as they keep its address. An order made there would wait,
// or die with it. So a new account or order under the consortium's name is redirected to its own URL, on a new connection.

// movePause lets the name's DNS drop the door within the ten redirects that clients follow, and their 30 s.
const movePause = 2 * time.Second

// followsRedirects reports whether a client is known to send a call again after a 307: certbot, lego and Traefik, Caddy, mod_md and acme.sh.
func followsRedirects(agent string) bool {
	return slices.ContainsFunc([]string{"CertbotACMEClient/", "xenolf-acme/", "acmez", "mod_md/", "acme.sh/"}, func(name string) bool { return strings.Contains(agent, name) })
}

// movable is for the calls that begin something, and may do so at any door.
func (s *Server) movable(h func(*call) (response, error)) func(*call) (response, error) {
	return func(c *call) (response, error) {
		if !c.shared || !followsRedirects(c.UserAgent()) {
			return h(c)
		}
		staying := s.Issuer.Service().Staying
		if staying.Err() != nil {
			pace.For(c.Context(), movePause)
			staying = s.Issuer.Service().Staying
		}
		if staying.Err() != nil {
			return response{}, moved()
		}
		request := c.Request
		ctx, cancel := context.WithCancel(c.Context())
		defer cancel()
		defer context.AfterFunc(staying, cancel)()
		c.Request = request.WithContext(ctx)
		out, err := h(c)
		if c.Request = request; staying.Err() != nil && mayPass(err) {
			return response{}, moved()
		}
		return out, err
	}
}

func moved() *problem {
	return redirect("this operator takes no new orders just now; send the call again, on a new connection")
}

func redirect(reason string) *problem {
	p := newProblem(http.StatusTemporaryRedirect, typeServerInternal, "%s", reason)
	p.location = serve.SameURL
	return p
}

// afterStop has a call that a stop has ended sent to the next process, or to another door.
func afterStop(c *call, err error) error {
	switch {
	case followsRedirects(c.UserAgent()):
		return redirect("this operator is stopping; send the call again")
	case strings.HasPrefix(c.UserAgent(), "dehydrated/"): // It repeats nothing.
		return err
	}
	return badRequest(typeBadNonce, "JWS has an invalid anti-replay nonce: this operator stopped before it could answer; send the call again")
}
