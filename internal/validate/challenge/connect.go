package challenge

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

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
	default:
		answer, _ := s.Get(host, dns.TypeA) // It has come already.
		if len(found) == 0 {
			return nil, final(request.DNS, "the name has no A or AAAA record").AtTarget(answer.Target())
		}
		return nil, final(request.Connection, "the name has only private or reserved addresses, such as %v", found[0]).AtTarget(answer.Target())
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
	connected atomic.Bool
	answered  bool // rightly or wrongly

	hosts   *Sockets // that counts it against its host, if any does
	account string
}

func (c *call[T]) addTo(v *Visit) {
	hop := Hop{Address: c.to}
	if !c.answered {
		hop.Error = c.failure.Detail
	}
	v.Hops, v.Connected = append(v.Hops, hop), v.Connected || c.connected.Load()
}

// converse runs talk on connections to a host's addresses, and returns the first
// answer, right or wrong. The connection that gave it is the visit's last hop.
func converse[T any](ctx context.Context, c *Client, v *Visit, addrs []netip.Addr, port uint16, talk func(net.Conn) (T, error)) (T, *Failure) {
	hosts := c.Sockets
	if len(v.Hops) > 0 { // Anyone may redirect to a slow page of a host, and must not use up its connections so.
		hosts = nil
	}
	if len(addrs) > 1 {
		return race(ctx, c, v, hosts, interleave(addrs), port, talk)
	}
	only := call[T]{to: netip.AddrPortFrom(addrs[0], port), hosts: hosts, account: v.account()}
	only.run(ctx, c, v.stay, v.Deadline, v.Deadline, talk)
	only.addTo(v)
	return only.answer, only.failure
}

// race starts on the next address when one fails or is slow. A slow one goes on
// beside it, and has until the visit's deadline to answer, unless it has the last
// place while others wait.
//
// With no spare socket, the latest is cut short for the next if it has not connected.
// One that has may be slow or may hang, so attempts take it for each in turn.
func race[T any](ctx context.Context, c *Client, v *Visit, hosts *Sockets, addrs []netip.Addr, port uint16, talk func(net.Conn) (T, error)) (T, *Failure) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		stay          = v.stay
		deadline      = v.Deadline
		share         = time.Until(deadline) / time.Duration(2*len(addrs))
		ended         = make(chan *call[T], len(addrs))
		open, spares  int
		latest, worst *call[T]
		cutAt         time.Time
		cut           context.CancelCauseFunc
	)
	defer func() { c.Sockets.giveSpares(spares) }()
	for len(addrs) > 0 || open > 0 {
		var next <-chan time.Time
		switch {
		case len(addrs) == 0 || open == maxAtOnce:
		case open > spares && !c.Sockets.takeSpare():
			if time.Now().After(cutAt) && (!latest.connected.Load() || v.Attempt%2 == 1) {
				cut(os.ErrDeadlineExceeded)
			}
			next = time.After(min(maxHeadStart, share) / 4)
		default:
			one, dialBy, endBy := &call[T]{to: netip.AddrPortFrom(addrs[0], port), hosts: hosts, account: v.account()}, deadline, deadline
			if len(addrs) > maxAtOnce {
				dialBy = time.Now().Add(min(maxDial, maxAtOnce*share, time.Until(deadline)))
			}
			cutAt = time.Now().Add(min(maxDial, 2*share, time.Until(deadline)))
			if len(addrs) > 1 && open == maxAtOnce-1 {
				dialBy, endBy = cutAt, cutAt
			}
			own, stop := context.WithCancelCause(ctx)
			go func() {
				defer stop(nil)
				one.run(own, c, stay, dialBy, endBy, talk)
				ended <- one
			}()
			latest, cut, spares = one, stop, max(spares, open)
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
	if !c.hosts.enter(c.to.Addr(), c.account) {
		c.failure = &Failure{Problem: request.ServerInternal, Cause: Local, Crowded: true, Detail: c.to.String() + ": not tried, since that host has all the connections that it may"}
		return
	}
	defer c.hosts.leave(c.to.Addr(), c.account)
	conn, err := client.Guard.Dial(ctx, c.to, dialBy)
	if err != nil {
		c.failure = connectionFailure(c.to, fmt.Errorf("%w: %w", errDial, explainCut(ctx, err)))
		return
	}
	defer conn.Close()
	c.connected.Store(true)
	err = conn.SetDeadline(endBy)
	if err == nil {
		c.answer, err = talk(&meteredConn{Conn: conn, stay: s})
	}
	c.failure, c.answered = errors.AsType[*Failure](err)
	if err == nil {
		c.answered = true
	} else if !c.answered {
		c.failure = connectionFailure(c.to, explainCut(ctx, err))
	}
}

// explainCut makes a time-out of the error of a call that a race has cut short.
func explainCut(ctx context.Context, err error) error {
	if cause := context.Cause(ctx); errors.Is(cause, os.ErrDeadlineExceeded) {
		return cause
	}
	return err
}
