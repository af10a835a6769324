package validate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
)

const (
	// latestSites is how many of the sites that have passed are asked if no reference shows a port open.
	latestSites = 8
	// nearer is how much sooner than a host's own answer a refusal must come, to be another's.
	nearer = time.Millisecond
	// resentAfter is just under the time after which Linux sends a SYN again. Only then does it heed its own firewall's ICMP.
	resentAfter = 900 * time.Millisecond
)

// A symptom is how a connection to a site failed.
type symptom struct {
	port   uint16
	silent bool // or else it was refused, or had no route
}

// references tell a fault of this machine's network from a site's. They are the hosts
// of the other operators' URLs, which no owner can close. They need not listen at the
// ports of challenges, since a refusal shows too that packets get there and back.
//
// Only IPv4 is judged, since IPv6 is not required of an operator.
type references struct {
	sites   *challenge.Client
	timeout time.Duration

	// These belong to the caller of probe.
	located   map[string]netip.AddrPort // by URL
	locatedAt time.Time

	mu   sync.Mutex
	urls []string
	// latest can clear this machine, but never accuse it: owners close their ports once they have passed.
	latest []passedSite
}

type passedSite struct {
	address netip.AddrPort
	at      time.Time
}

func (r *references) follow(urls []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.urls = urls
}

// passed notes a host that has passed a challenge.
func (r *references) passed(address netip.AddrPort) {
	if !address.Addr().Is4() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.latest = slices.DeleteFunc(r.latest, func(s passedSite) bool { return s.address == address })
	r.latest = append(slices.Delete(r.latest, 0, len(r.latest)/latestSites), passedSite{address, time.Now()})
}

// A finding is what one host shows of the way to a port. The greatest stands for all.
type finding int

const (
	unreachable finding = iota // not even at its URL's port
	blocked                    // this machine has no route or no permission
	filtered                   // only at its URL's port
	turnedBack                 // likewise, and something nearer than the host refuses the other
	open
)

// probe reports why the failures with a symptom, up to the given time, may be this
// machine's. The error is guard.ErrBlocked if they surely are.
func (r *references) probe(ctx context.Context, s symptom, upTo time.Time) error {
	r.mu.Lock()
	urls, latest := r.urls, slices.Clone(r.latest)
	r.mu.Unlock()
	latest = slices.DeleteFunc(latest, func(p passedSite) bool { return p.address.Port() != s.port })
	if len(latest) > 0 && latest[len(latest)-1].at.After(upTo) {
		return nil
	}
	hosts := r.locate(ctx, urls)
	if len(hosts) == 0 {
		return nil
	}
	found := best(ctx, hosts, func(ctx context.Context, host netip.AddrPort) finding { return r.ask(ctx, host, s.port) })
	switch {
	case found == open, found == filtered && !s.silent, best(ctx, latest, r.askSite) == open:
		return nil
	case found == blocked:
		return fmt.Errorf("port %d of the other operators' hosts is %w", s.port, guard.ErrBlocked)
	case found == turnedBack:
		return fmt.Errorf("a firewall near this machine refuses connections to port %d", s.port)
	case found == unreachable:
		return errors.New("none of the other operators' hosts can be reached")
	}
	return fmt.Errorf("none of the other operators' hosts answers at port %d, not even to refuse: a firewall here drops it, or each of theirs does", s.port)
}

// best asks all hosts at once.
func best[Host any](ctx context.Context, hosts []Host, ask func(context.Context, Host) finding) (found finding) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	findings := make(chan finding, len(hosts))
	for _, host := range hosts {
		go func() { findings <- ask(ctx, host) }()
	}
	for left := len(hosts); left > 0 && found != open; left-- {
		found = max(found, <-findings)
	}
	return found
}

func (r *references) askSite(ctx context.Context, site passedSite) finding {
	if _, err := r.dial(ctx, site.address); err != nil {
		return unreachable
	}
	return open
}

// ask tries a reference at a port, and if need be at its URL's, to compare.
func (r *references) ask(ctx context.Context, host netip.AddrPort, port uint16) finding {
	took, err := r.dial(ctx, netip.AddrPortFrom(host.Addr(), port))
	if err == nil {
		return open
	} else if errors.Is(err, guard.ErrBlocked) {
		return blocked
	}
	switch roundTrip, ownErr := r.dial(ctx, host); {
	case ownErr != nil:
		return unreachable
	case os.IsTimeout(err):
		return filtered
	case roundTrip > 2*took+nearer, took >= resentAfter && took > 2*roundTrip:
		return turnedBack
	}
	return open
}

func (r *references) dial(ctx context.Context, to netip.AddrPort) (time.Duration, error) {
	began := time.Now()
	conn, err := r.sites.Guard.Dial(ctx, to, began.Add(r.timeout))
	if err == nil {
		defer conn.Close()
	}
	return time.Since(began), err
}

// locate returns the URLs' addresses. One that cannot be looked up keeps its last.
func (r *references) locate(ctx context.Context, urls []string) (hosts []netip.AddrPort) {
	if time.Since(r.locatedAt) > idleGap {
		found := make([]netip.AddrPort, len(urls))
		var lookups sync.WaitGroup
		for i, u := range urls {
			lookups.Go(func() { found[i] = cmp.Or(r.lookUp(ctx, u), r.located[u]) })
		}
		lookups.Wait()
		r.located = make(map[string]netip.AddrPort)
		for i, u := range urls {
			if r.located[u] = found[i]; found[i].IsValid() {
				r.locatedAt = time.Now()
			}
		}
	}
	for _, u := range urls {
		if r.located[u].IsValid() {
			hosts = append(hosts, r.located[u])
		}
	}
	return hosts
}

// lookUp returns an IPv4 address of a URL at which a site might be, if it has one.
func (r *references) lookUp(ctx context.Context, reference string) netip.AddrPort {
	u, err := url.Parse(reference)
	if err != nil {
		return netip.AddrPort{}
	}
	port, err := strconv.ParseUint(cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme]), 10, 16)
	if err != nil {
		return netip.AddrPort{}
	}
	address, err := netip.ParseAddr(u.Hostname())
	if err != nil {
		session := r.sites.Resolver.Begin(ctx, r.timeout)
		defer session.Close()
		address = locateIPv4(r.sites, session, u.Hostname())
	}
	if !address.Is4() || !r.sites.Guard.Permits(address) {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(address, uint16(port))
}

// locateIPv4 returns an address of a host that the guard permits, if it has one.
func locateIPv4(sites *challenge.Client, session *resolver.Session, host string) netip.Addr {
	session.AskAddresses(host)
	addresses, _ := sites.Locate(session, host, 1) // A first attempt may not wait for IPv4.
	for _, address := range addresses {
		if address.Is4() && sites.Guard.Permits(address) {
			return address
		}
	}
	return netip.Addr{}
}
