package load

import (
	"context"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/nameservice"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/policy"
)

// An internet is what lies between the doors and owners who have only the consortium's URL.
type internet struct {
	directory string // that URL
	name      *nameservice.Service
	doors     map[string]int // by address
	// dark has the times at which an address's machine has no power. On loopback it would refuse
	// connections, and reset the open ones, which tells a client far more than it would learn.
	dark map[string][]span
}

// A span lasts to the end of the run if to is zero.
type span struct{ from, to time.Time }

func (s span) overlaps(from, to time.Time) bool {
	return !s.from.After(to) && (s.to.IsZero() || !s.to.Before(from))
}

// spanOf returns when an event is in force.
func spanOf(e scenario.Event, p *policy.Policy, first uint64) span {
	s := span{from: e.Due(p, first)}
	if !e.ForGood() {
		s.to = s.from.Add(e.For.Duration)
	}
	return s
}

func newInternet(s *scenario.Scenario, p *policy.Policy, servers []nameservice.Server) *internet {
	n := &internet{
		directory: p.SharedURL + acme.PathConsortium, name: nameservice.New(servers),
		doors: make(map[string]int), dark: make(map[string][]span),
	}
	for _, server := range servers {
		var dark []span
		for _, e := range s.Events {
			if e.Action == scenario.PowerCut && slices.Contains(e.Operators, server.Operator) && (!server.Worker || e.WithWorkers) {
				dark = append(dark, spanOf(e, p, s.Load.First))
			}
		}
		for _, address := range []string{server.Public, server.Shared} {
			if address != "" {
				n.doors[address], n.dark[address] = server.Operator, dark
			}
		}
	}
	return n
}

// isDark reports whether nothing at all comes back from an address just now. n may be nil.
func (n *internet) isDark(address string) bool {
	now := time.Now()
	return n != nil && slices.ContainsFunc(n.dark[address], func(s span) bool { return s.overlaps(now, now) })
}

// awaitPower waits while an address is dark, and returns an error if ctx ends first.
func (n *internet) awaitPower(ctx context.Context, address string) error {
	for n.isDark(address) {
		if !pace.For(ctx, pollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// reach is how a client connects, and how long it waits.
type reach struct {
	connect time.Duration // for each address
	// sharesConnect clients have that time for all addresses together, as Go's dialer does.
	sharesConnect bool
	answer        time.Duration // once it is connected
}

// dial tries a host's addresses in turn, and returns the first that takes a connection. One that then says nothing is not left.
func (n *internet) dial(ctx context.Context, host string, r reach) (conn net.Conn, address string, err error) {
	addresses := []string{host}
	if host == nameservice.Name {
		addresses = n.name.Lookup()
	}
	began := time.Now()
	for i, address := range addresses {
		patience := r.connect
		if r.sharesConnect {
			patience = (r.connect - time.Since(began)) / time.Duration(len(addresses)-i)
		}
		n.noteReached(ctx, address)
		try, cancel := context.WithTimeout(ctx, patience)
		if err = n.awaitPower(try, address); err == nil {
			conn, err = (&net.Dialer{KeepAlive: -1}).DialContext(try, "tcp", address)
		}
		if cancel(); err == nil || ctx.Err() != nil {
			return conn, address, err
		}
	}
	return nil, "", err
}

type reachedKey struct{}

// telling returns a context whose calls tell of each door that they try.
func telling(ctx context.Context, reached func(door int)) context.Context {
	return context.WithValue(ctx, reachedKey{}, reached)
}

func (n *internet) noteReached(ctx context.Context, address string) {
	if reached, ok := ctx.Value(reachedKey{}).(func(int)); ok {
		reached(n.doors[address])
	}
}

// isHealthy is the name's health check, as deploy/gdnsd/config makes it.
func (l *Load) isHealthy(ctx context.Context, address string) bool {
	r, err := http.NewRequestWithContext(ctx, http.MethodGet, l.policy.SharedURL+acme.PathHealth, nil)
	if err != nil || l.internet.awaitPower(ctx, address) != nil {
		return false
	}
	r.URL.Host = address
	resp, err := (&connections{trusted: &l.trusted, single: true}).RoundTrip(r)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}
