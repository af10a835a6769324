// Package challenge makes one attempt at one challenge: http-01 and dns-01
// (RFC 8555 section 8) or tls-alpn-01 (RFC 8737). It says what it saw and
// whether a failure may pass; when to try again is for its caller.
package challenge

import (
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
)

// A Client visits sites. It is safe for concurrent use.
type Client struct {
	Resolver  *resolver.Client
	Guard     *guard.Guard
	Sockets   *Sockets
	HTTPPort  uint16
	HTTPSPort uint16
	// CheckHost reports why a redirect may not lead to a host.
	CheckHost func(host string) error

	room     room
	decoding sync.Mutex // sites have one decoder, and so one core, between them
}

// A Visit is one attempt at a site. The caller sets all but Hops and Connected.
type Visit struct {
	Name             string
	Addresses        []netip.Addr // from Locate
	Token            string
	KeyAuthorization string
	Deadline         time.Time // for all of it, redirects included
	Attempt          int       // retries move on to a host's other addresses

	Hops      []Hop // the connections that failed or gave an answer, in that order
	Connected bool  // one of them was taken

	stay *stay
}

func (v *Visit) account() string { return strings.TrimPrefix(v.KeyAuthorization, v.Token) }

// A Hop is one connection of a visit.
type Hop struct {
	URL     string         `json:"url,omitempty"` // where a redirect led
	Address netip.AddrPort `json:"address"`
	Status  int            `json:"status,omitempty"`
	Error   string         `json:"error,omitempty"`
}
