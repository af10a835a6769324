package validate

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/guard"
)

const (
	probedHosts  = 4
	maxLiveHosts = 1024
	// hostLife is how long a host is remembered after it last passed.
	hostLife = 10 * time.Minute
	// localErrorTime is ample for this machine to refuse a connection by itself.
	localErrorTime = 100 * time.Millisecond
)

// liveHosts are those that have lately passed a challenge. They show what DNS cannot,
// such as that a firewall has closed port 80.
//
// Owners do close their ports once they have passed, to every operator at once, and
// an operator that took the blame for that would give no verdicts. So a host's
// silence or refusal counts only if it is steady: it has been passing challenges for
// longer than any one request waits, as a shared host does. Of other hosts, only
// this machine's own lack of a route or of permission counts.
type liveHosts struct {
	steadyAfter time.Duration

	mu         sync.Mutex
	hosts      map[netip.Addr]liveHost
	lastPassed time.Time
	swept      time.Time
}

type liveHost struct {
	address     netip.AddrPort
	first, last time.Time // it has passed at least once a hostLife between these
}

func (l *liveHosts) passed(address netip.AddrPort, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastPassed = now
	l.sweep(now)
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
	if now.Sub(l.swept) > time.Second {
		maps.DeleteFunc(l.hosts, func(_ netip.Addr, h liveHost) bool { return now.Sub(h.last) > hostLife })
		l.swept = now
	}
}

// oldest returns the hosts to probe, or none if a site has passed since the given
// time, which is proof enough, or if too few are known.
func (l *liveHosts) oldest(since time.Time) []liveHost {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sweep(time.Now())
	if l.lastPassed.After(since) || len(l.hosts) < probedHosts {
		return nil
	}
	return slices.SortedFunc(maps.Values(l.hosts), func(a, b liveHost) int { return cmp.Compare(b.age(), a.age()) })[:probedHosts]
}

func (h liveHost) age() time.Duration { return h.last.Sub(h.first) }

// probe reports that the failures since the given time may be this machine's.
func (l *liveHosts) probe(ctx context.Context, g *guard.Guard, since time.Time, timeout time.Duration) error {
	hosts := l.oldest(since)
	for _, host := range slices.Backward(hosts) { // the youngest is the quickest to clear us
		steady, wait := host.age() > l.steadyAfter, localErrorTime
		if steady {
			wait = timeout
		}
		conn, err := g.Dial(ctx, host.address, time.Now().Add(wait))
		if err == nil {
			conn.Close()
		}
		if err == nil || !steady && !isLocalBlock(err) {
			return nil
		}
	}
	if len(hosts) == 0 {
		return nil
	}
	return errors.New("none of the hosts that have been passing challenges can be reached")
}

func isLocalBlock(err error) bool {
	return errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EPERM) || errors.Is(err, syscall.EACCES)
}
