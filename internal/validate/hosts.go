package validate

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/guard"
)

const (
	probedHosts  = 4
	latestHosts  = 8
	maxLiveHosts = 1024
	// hostLife is how long a host is remembered after it last passed.
	hostLife = 10 * time.Minute
	// localErrorTime is ample for this machine, or its router, to refuse a connection by itself.
	localErrorTime = 100 * time.Millisecond
)

// liveHosts are those that have lately passed a challenge. They show what DNS cannot,
// such as that a firewall has closed port 80.
//
// Owners do close their ports once they have passed, to every operator at once, and
// an operator that took the blame for that would give no verdicts. So a host's
// silence or refusal counts only if it is steady: it has been passing challenges for
// longer than any one request waits, as a shared host does, and so have hosts of
// other networks. Otherwise only this machine's own lack of a route or of permission counts,
// or a router that has no route to a site while none of several other hosts answers.
type liveHosts struct {
	steadyAfter time.Duration

	mu         sync.Mutex
	hosts      map[netip.Addr]liveHost
	latest     []netip.AddrPort // to pass, each of another network
	lastPassed time.Time
	swept      time.Time
	// No site can pass behind a dead router, so hosts are kept while one network after another has no route.
	unrouted  netip.Prefix // the latest
	keptUntil time.Time
}

type liveHost struct {
	address     netip.AddrPort
	first, last time.Time // it has passed at least once a hostLife between these
}

func (l *liveHosts) passed(address netip.AddrPort, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastPassed, l.unrouted, l.keptUntil = now, netip.Prefix{}, time.Time{}
	l.sweep(now)
	l.latest = slices.DeleteFunc(l.latest, func(a netip.AddrPort) bool { return networkOf(a) == networkOf(address) })
	l.latest = append(slices.Delete(l.latest, 0, len(l.latest)/latestHosts), address)
	host, known := l.hosts[address.Addr()]
	if !known {
		host.first = now
	}
	if known || len(l.hosts) < maxLiveHosts {
		l.hosts[address.Addr()] = liveHost{address, host.first, now}
	}
}

func (l *liveHosts) sweep(now time.Time) {
	if l.hosts == nil {
		l.hosts = make(map[netip.Addr]liveHost)
	}
	if now.Sub(l.swept) > time.Second && now.After(l.keptUntil) {
		maps.DeleteFunc(l.hosts, func(_ netip.Addr, h liveHost) bool { return now.Sub(h.last) > hostLife })
		l.swept = now
	}
}

// witnesses returns the hosts to probe: the oldest of different networks, and the latest to pass.
// It returns none if a site has passed since the given time, which is proof enough, or if too
// few are known. It also reports whether enough of them are steady.
func (l *liveHosts) witnesses(since time.Time) (hosts []netip.AddrPort, steady bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweep(time.Now())
	if l.lastPassed.After(since) || len(l.hosts) < probedHosts {
		return nil, false
	}
	networks := map[netip.Prefix]bool{}
	for _, h := range slices.SortedFunc(maps.Values(l.hosts), func(a, b liveHost) int { return cmp.Compare(b.age(), a.age()) }) {
		if network := networkOf(h.address); len(hosts) < probedHosts && h.age() > l.steadyAfter && !networks[network] {
			hosts, networks[network] = append(hosts, h.address), true
		}
	}
	return slices.Concat(l.latest, hosts), len(hosts) == probedHosts
}

func (h liveHost) age() time.Duration { return h.last.Sub(h.first) }

// networkOf returns the smallest network that is routed by itself.
func networkOf(a netip.AddrPort) netip.Prefix {
	bits := 48
	if a.Addr().Is4() {
		bits = 24
	}
	return netip.PrefixFrom(a.Addr(), bits).Masked()
}

// hasOthers reports whether enough hosts are known beside one.
func (l *liveHosts) hasOthers(than netip.Addr) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, known := l.hosts[than]
	return !known || len(l.hosts) > probedHosts
}

// noRoute takes the addresses to which a router had no route, while no host answered.
func (l *liveHosts) noRoute(to []netip.AddrPort) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, address := range to {
		if l.unrouted.IsValid() && l.unrouted != networkOf(address) {
			l.keptUntil = time.Now().Add(hostLife)
		}
		l.unrouted = networkOf(address)
	}
}

// probe reports that the failures since the given time may be this machine's.
// The error is guard.ErrBlocked if they surely are. unrouted is set if a router had no route to that address.
func (l *liveHosts) probe(ctx context.Context, g *guard.Guard, since time.Time, timeout time.Duration, unrouted netip.Addr) error {
	hosts, steady := l.witnesses(since)
	routeless := unrouted.IsValid() && l.hasOthers(unrouted)
	if !steady && !routeless {
		timeout = localErrorTime
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		host netip.AddrPort
		err  error
	}
	results := make(chan result, len(hosts))
	for _, host := range hosts {
		go func() {
			conn, err := g.Dial(ctx, host, time.Now().Add(timeout))
			if err == nil {
				conn.Close()
			}
			results <- result{host, err}
		}()
	}
	var verdict error
	noRoute := []netip.AddrPort{netip.AddrPortFrom(unrouted, 0)}
	for range hosts {
		r := <-results
		if errors.Is(r.err, syscall.ENETUNREACH) {
			noRoute = append(noRoute, r.host)
		}
		switch err := r.err; {
		case errors.Is(err, guard.ErrBlocked):
			verdict = cmp.Or(verdict, err)
		case routeless && (errors.Is(err, syscall.ENETUNREACH) || os.IsTimeout(err)): // a router limits its errors
			verdict = errors.New("a router has no route to a site, and none of the hosts that have passed challenges answers")
		case err == nil || !steady:
			return nil
		default:
			verdict = errors.New("none of the hosts that have been passing challenges can be reached")
		}
	}
	if routeless && verdict != nil {
		l.noRoute(noRoute)
	}
	return verdict
}
