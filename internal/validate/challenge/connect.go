package challenge

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxAddresses of each family are tried in one attempt.
	maxAddresses = 8
	// maxAtOnce of them may be open together.
	maxAtOnce = 3
	// maxHeadStart is how long an address has to itself before the next is tried too.
	maxHeadStart = 1500 * time.Millisecond
	// maxDial is how long an address may take to connect while others wait for its place.
	maxDial = 4 * time.Second
)

// Locate returns the addresses at which to try a host: those of IPv6, then those of
// IPv4. Each attempt starts further on in each family.
func (c *Client) Locate(s *resolver.Session, host string, attempt int) ([]netip.Addr, *Failure) {
	found, err := s.Addresses(host, c.Guard.Permits, attempt > 0)
	all := slices.DeleteFunc(slices.Clone(found), func(a netip.Addr) bool { return !c.Guard.Permits(a) })
	switch {
	case len(all) == 1:
		return all, nil
	case len(all) > 1:
	case err != nil:
		return nil, LookupFailure(err)
	case len(found) == 0:
		return nil, final(request.DNS, "the name has no A or AAAA record")
	default:
		return nil, final(request.Connection, "the name has only private or reserved addresses, such as %v", found[0])
	}
	slices.SortFunc(all, netip.Addr.Compare)
	six, four := families(all)
	return append(rotate(six, attempt), rotate(four, attempt)...), nil
}

func families(addrs []netip.Addr) (six, four []netip.Addr) {
	for _, addr := range addrs {
		if addr.Is6() {
			six = append(six, addr)
		} else {
			four = append(four, addr)
		}
	}
	return six, four
}

func rotate(addrs []netip.Addr, attempt int) (picked []netip.Addr) {
	if len(addrs) > maxAddresses {
		attempt *= maxAddresses
	}
	for i := range min(len(addrs), maxAddresses) {
		picked = append(picked, addrs[(attempt+i)%len(addrs)])
	}
	return picked
}

// interleave makes the families take turns, IPv6 first (RFC 8305 section 4).
func interleave(addrs []netip.Addr) (order []netip.Addr) {
	six, four := families(addrs)
	for i := range max(len(six), len(four)) {
		order = append(order, six[min(i, len(six)):min(i+1, len(six))]...)
		order = append(order, four[min(i, len(four)):min(i+1, len(four))]...)
	}
	return order
}

// A call is the outcome of talking to one address.
type call[T any] struct {
	to        netip.AddrPort
	answer    T
	failure   *Failure
	connected bool
	answered  bool // rightly or wrongly
}

func (c *call[T]) addTo(v *Visit) {
	hop := Hop{Address: c.to}
	if !c.answered {
		hop.Error = c.failure.Detail
	}
	v.Hops, v.Connected = append(v.Hops, hop), v.Connected || c.connected
}

// converse runs talk on connections to a host's addresses, and returns the first
// answer, right or wrong. The connection that gave it is the visit's last hop.
func converse[T any](ctx context.Context, c *Client, v *Visit, addrs []netip.Addr, port uint16, talk func(net.Conn) (T, error)) (T, *Failure) {
	if len(addrs) > 1 {
		return race(ctx, c, v, interleave(addrs), port, talk)
	}
	only := call[T]{to: netip.AddrPortFrom(addrs[0], port)}
	only.run(ctx, c, v.stay, v.Deadline, v.Deadline, talk)
	only.addTo(v)
	return only.answer, only.failure
}

// race starts on the next address when one fails or is slow. A slow one goes on
// beside it, and has until the visit's deadline to answer, unless it has the last
// place while others wait.
func race[T any](ctx context.Context, c *Client, v *Visit, addrs []netip.Addr, port uint16, talk func(net.Conn) (T, error)) (T, *Failure) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		stay     = v.stay
		deadline = v.Deadline
		share    = time.Until(deadline) / time.Duration(2*len(addrs))
		ended    = make(chan *call[T], len(addrs))
		open     int
		worst    *call[T]
	)
	for len(addrs) > 0 || open > 0 {
		var next <-chan time.Time
		if len(addrs) > 0 && open < maxAtOnce {
			one, dialBy, endBy := &call[T]{to: netip.AddrPortFrom(addrs[0], port)}, deadline, deadline
			if len(addrs) > maxAtOnce {
				dialBy = time.Now().Add(min(maxDial, maxAtOnce*share, time.Until(deadline)))
			}
			if len(addrs) > 1 && open == maxAtOnce-1 {
				endBy = time.Now().Add(min(maxDial, 2*share, time.Until(deadline)))
				dialBy = endBy
			}
			go func() {
				one.run(ctx, c, stay, dialBy, endBy, talk)
				ended <- one
			}()
			addrs, open, next = addrs[1:], open+1, time.After(min(maxHeadStart, share))
		}
		select {
		case <-next:
		case one := <-ended:
			open--
			one.addTo(v)
			if one.answered {
				return one.answer, one.failure
			}
			if worst == nil || one.weight() > worst.weight() {
				worst = one
			}
			if !time.Now().Before(deadline) {
				addrs = nil
			}
		}
	}
	return worst.answer, worst.failure
}

// weight picks the failure that stands for all of a host's addresses: this machine's
// own, or else one over IPv4, which more owners look after, and one that may pass.
func (c *call[T]) weight() (weight int) {
	for _, matters := range []bool{c.failure.Cause == Local, c.to.Addr().Is4(), c.failure.Cause != Final} {
		weight *= 2
		if matters {
			weight++
		}
	}
	return weight
}

func (c *call[T]) run(ctx context.Context, client *Client, s *stay, dialBy, endBy time.Time, talk func(net.Conn) (T, error)) {
	conn, err := client.Guard.Dial(ctx, c.to, dialBy)
	if err != nil {
		c.failure = connectionFailure(c.to, fmt.Errorf("%w: %w", errDial, err))
		return
	}
	defer conn.Close()
	c.connected = true
	err = conn.SetDeadline(endBy)
	if err == nil {
		c.answer, err = talk(&meteredConn{Conn: conn, stay: s})
	}
	c.failure, c.answered = errors.AsType[*Failure](err)
	if err == nil {
		c.answered = true
	} else if !c.answered {
		c.failure = connectionFailure(c.to, err)
	}
}
