// Package challenge makes one attempt at one challenge: http-01 and dns-01
// (RFC 8555 section 8) or tls-alpn-01 (RFC 8737). It says what it saw and
// whether a failure may pass; when to try again is for its caller.
package challenge

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/request"
)

// maxFirstDial is how long an address may take to connect when another is left to try.
const maxFirstDial = 2 * time.Second

// A Client visits sites. It is safe for concurrent use.
type Client struct {
	Resolver  *resolver.Client
	Guard     *guard.Guard
	HTTPPort  uint16
	HTTPSPort uint16
	// CheckHost reports why a redirect may not lead to a host.
	CheckHost func(host string) error
}

// A Visit is one attempt at a site. The caller sets all but Hops.
type Visit struct {
	Name             string
	Addresses        []netip.Addr // from Locate
	Token            string
	KeyAuthorization string
	Deadline         time.Time // for all of it, redirects included
	Attempt          int       // retries move on to a host's other addresses

	Hops []Hop // the connections made or tried, in order
}

// A Hop is one connection of a visit.
type Hop struct {
	URL     string         `json:"url,omitempty"` // where a redirect led
	Address netip.AddrPort `json:"address"`
	Status  int            `json:"status,omitempty"`
	Error   string         `json:"error,omitempty"`
}

// Locate returns the addresses at which to try a host: one of IPv6, then one of
// IPv4, or the only family's alone. Each attempt takes the next of each family.
func (c *Client) Locate(s *resolver.Session, host string, attempt int) ([]netip.Addr, *Failure) {
	found, err := s.Addresses(host)
	all := slices.DeleteFunc(slices.Clone(found), func(a netip.Addr) bool { return !c.Guard.Permits(a) })
	switch {
	case len(all) > 0:
	case err != nil:
		return nil, LookupFailure(err)
	case len(found) == 0:
		return nil, final(request.DNS, "the name has no A or AAAA record")
	default:
		return nil, final(request.Connection, "the name has only private or reserved addresses, such as %v", found[0])
	}
	slices.SortFunc(all, netip.Addr.Compare)
	split := slices.IndexFunc(all, netip.Addr.Is6)
	if split <= 0 {
		return []netip.Addr{all[attempt%len(all)]}, nil
	}
	four, six := all[:split], all[split:]
	return []netip.Addr{six[attempt%len(six)], four[attempt%len(four)]}, nil
}

// converse runs talk on a connection to each address in turn, until one gives
// an answer, right or wrong. The addresses share the time that is left.
func (c *Client) converse(ctx context.Context, v *Visit, addrs []netip.Addr, port uint16, talk func(net.Conn) error) *Failure {
	var failure *Failure
	for i, addr := range addrs {
		now, left := time.Now(), len(addrs)-i
		share := v.Deadline.Sub(now) / time.Duration(left)
		dialBy := now.Add(share)
		if left > 1 {
			dialBy = now.Add(min(share, maxFirstDial))
		}
		to := netip.AddrPortFrom(addr, port)
		v.Hops = append(v.Hops, Hop{Address: to})
		err := c.call(ctx, to, dialBy, now.Add(share), talk)
		if err == nil {
			return nil
		}
		if answer, ok := errors.AsType[*Failure](err); ok {
			return answer
		}
		failure = connectionFailure(to, err)
		v.Hops[len(v.Hops)-1].Error = failure.Detail
	}
	return failure
}

func (c *Client) call(ctx context.Context, to netip.AddrPort, dialBy, endBy time.Time, talk func(net.Conn) error) error {
	conn, err := c.Guard.Dial(ctx, to, dialBy)
	if err != nil {
		return fmt.Errorf("%w: %w", errDial, err)
	}
	defer conn.Close()
	if err := conn.SetDeadline(endBy); err != nil {
		return err
	}
	return talk(conn)
}
