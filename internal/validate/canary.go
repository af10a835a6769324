package validate

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/request"
)

const (
	probeGap     = 50 * time.Millisecond  // between probes, however many failures wait for one
	failingGap   = 500 * time.Millisecond // likewise, while probes fail
	idleGap      = 30 * time.Second       // between probes that nothing waits for
	maxProbeTime = 3 * time.Second

	// The network is at fault if none of the last few hosts that passed a
	// challenge takes a connection. Hosts do go away, so in time they are forgotten.
	landmarkCount = 4
	landmarkLife  = 10 * time.Minute
)

// A canary tells the operator's own failures from those of sites. A lookup or a
// connection that fails counts against its name only if the next probe succeeds,
// and none has failed since the attempt began. Otherwise the check waits, with no
// verdict, and is tried afresh once probes succeed. Nor does a lookup's silence
// count if the resolver was dropping queries, which one probe would not show.
//
// Nothing else stops meanwhile: a right or wrong answer shows that it could be had.
type canary struct {
	sites   *challenge.Client
	zone    string
	timeout time.Duration
	log     *slog.Logger
	wake    chan struct{}
	failing atomic.Bool

	mu          sync.Mutex
	doubts      []doubt
	landmarks   []netip.AddrPort // of distinct hosts, oldest first
	lastPassed  time.Time        // when a site last passed
	lastDoubt   time.Time
	lastShort   time.Time // when a shortage was last logged
	lastDropped time.Time // likewise, dropped queries
}

// A doubt is a failure that may be the operator's own.
type doubt struct {
	check   *check
	failure *challenge.Failure
	since   time.Time // when its step began
}

// A watch is the state of one thing that the canary probes.
type watch struct {
	what    string
	failing bool
	cleared time.Time // when the last outage was seen to be over
	doubts  []doubt
}

func newCanary(sites *challenge.Client, cfg Config, log *slog.Logger) *canary {
	return &canary{sites: sites, zone: cfg.CanaryZone, timeout: min(cfg.Timeout.Duration, maxProbeTime), log: log, wake: make(chan struct{}, 1)}
}

func (c *canary) doubt(d doubt) {
	c.mu.Lock()
	c.doubts, c.lastDoubt = append(c.doubts, d), time.Now()
	c.mu.Unlock()
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// reached notes a host that has passed a challenge.
func (c *canary) reached(addr netip.AddrPort) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastPassed = time.Now()
	if !slices.ContainsFunc(c.landmarks, func(l netip.AddrPort) bool { return l.Addr() == addr.Addr() }) {
		c.landmarks = append(c.landmarks[max(0, len(c.landmarks)+1-landmarkCount):], addr)
	}
}

// shortOf logs, now and then, that the machine could not open a connection.
func (c *canary) shortOf(detail string) {
	c.warn(&c.lastShort, "validation cannot open connections; check source_address, max_connections and the limit on open files", "error", detail)
}

// warn logs a message unless it did so lately, as last records.
func (c *canary) warn(last *time.Time, message string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(*last) > idleGap {
		*last = time.Now()
		c.log.Error(message, args...)
	}
}

func (c *canary) run(ctx context.Context) {
	lookups, network := watch{what: "resolver"}, watch{what: "network"}
	for ctx.Err() == nil {
		c.mu.Lock()
		doubts, since := c.doubts, c.lastDoubt
		c.doubts = nil
		c.mu.Unlock()
		for _, d := range doubts {
			if d.failure.Problem == request.DNS {
				lookups.doubts = append(lookups.doubts, d)
			} else {
				network.doubts = append(network.doubts, d)
			}
		}
		// The resolver needs the network, so its probe speaks for both.
		err := probeResolver(ctx, c.sites.Resolver, c.zone, c.timeout)
		c.conclude(ctx, &lookups, err)
		if err == nil && (network.failing || len(network.doubts) > 0) {
			err = c.probeNetwork(ctx, since)
		}
		c.conclude(ctx, &network, err)
		c.failing.Store(err != nil)
		c.rest(ctx, err != nil)
	}
}

// conclude settles the doubts that waited for a probe.
func (c *canary) conclude(ctx context.Context, w *watch, err error) {
	switch {
	case ctx.Err() != nil:
		return
	case err != nil:
		if !w.failing && !c.failing.Swap(true) {
			c.log.Error("this operator's "+w.what+" is failing; names that do not answer get no verdict", "error", err)
		}
		w.failing = true
		w.doubts = slices.DeleteFunc(w.doubts, func(d doubt) bool {
			unwanted := d.check.Priority() == schedule.Unwanted
			if unwanted {
				d.check.Drop()
			}
			return unwanted
		})
		return
	case w.failing:
		c.log.Info("this operator's " + w.what + " is working")
		w.failing, w.cleared = false, time.Now()
	}
	for _, d := range w.doubts {
		switch {
		case d.since.Before(w.cleared):
			d.check.enqueue()
		case d.failure.Problem == request.DNS && d.failure.Cause == challenge.Silent && c.sites.Resolver.DroppedSince(d.since):
			c.warn(&c.lastDropped, "this operator's resolver is dropping queries; lookups are slowed, and names that do not answer get no verdict")
			d.check.excuse()
		default:
			d.check.blame(d.failure)
		}
	}
	w.doubts = nil
}

func (c *canary) rest(ctx context.Context, failing bool) {
	wait := func(d time.Duration, early <-chan struct{}) {
		select {
		case <-time.After(d):
		case <-early:
		case <-ctx.Done():
		}
	}
	if failing {
		wait(failingGap, nil)
		return
	}
	wait(probeGap, nil)
	wait(idleGap, c.wake)
}

// probeResolver asks for a name that no cache can hold, so that the resolver
// must reach the zone's name servers to deny it.
func probeResolver(ctx context.Context, client *resolver.Client, zone string, timeout time.Duration) error {
	s := client.Begin(ctx, timeout)
	defer s.Close()
	if _, err := s.Get("lantern-canary-"+strings.ToLower(rand.Text())+"."+zone, dns.TypeA); err != nil {
		return fmt.Errorf("a made-up name under %s: %w", zone, err)
	}
	return nil
}

// probeNetwork catches what DNS cannot, such as a firewall that has closed port 80.
// A site that has passed since the last failure is proof enough.
func (c *canary) probeNetwork(ctx context.Context, since time.Time) error {
	c.mu.Lock()
	landmarks, passed := slices.Clone(c.landmarks), c.lastPassed
	c.mu.Unlock()
	if len(landmarks) < landmarkCount || passed.After(since) || time.Since(passed) > landmarkLife {
		return nil
	}
	for _, addr := range slices.Backward(landmarks) {
		if conn, err := c.sites.Guard.Dial(ctx, addr, time.Now().Add(c.timeout)); err == nil {
			conn.Close()
			return nil
		}
	}
	return errors.New("none of the hosts that last passed a challenge takes a connection")
}
