package validate

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/request"
)

const (
	probeGap     = 50 * time.Millisecond  // between probes, however many failures wait for one
	failingGap   = 500 * time.Millisecond // likewise, while probes fail
	idleGap      = 30 * time.Second       // between probes that nothing waits for
	busyGap      = 5 * time.Second        // likewise, while a worker has steps, which a lost network would keep for their whole time-out
	dnssecGap    = time.Second            // between looks at whether the resolver still validates
	maxProbeTime = 3 * time.Second
)

// A canary tells a prober's own failures from those of sites. A lookup or a
// connection that fails counts against its name only if the next probe succeeds,
// and none has failed since the attempt began. Nor does a lookup's silence count if
// the resolver was dropping queries, which one probe would not show.
//
// Nothing else stops meanwhile, since a right or wrong answer shows that it could be
// had. But a resolver that has stopped validating DNSSEC is believed in nothing.
type canary struct {
	sites   *challenge.Client
	zone    string
	timeout time.Duration
	log     *slog.Logger
	wake    chan struct{}
	failing atomic.Bool
	hosts   references
	servers nameServers
	steps   atomic.Int64 // that a worker has under way
	unsure  atomic.Bool  // failing rests only on hosts that do not answer

	mu           sync.Mutex
	doubts       []doubt
	lastDoubt    time.Time
	lastShort    time.Time // when a shortage was last logged
	lastUnsigned time.Time // likewise, a lack of DNSSEC
	lastDropped  time.Time // likewise, dropped queries
	lastLost     time.Time // likewise, a large answer that the resolver could not fetch
}

// A doubt is a failure that may be the operator's own.
type doubt struct {
	failure *challenge.Failure
	since   time.Time   // when its step began
	excused chan<- bool // has room for the answer
}

// A watch is the state of one thing that the canary probes.
type watch struct {
	what    string
	failing bool
	shut    bool      // by its own last probe, whatever the resolver does
	cleared time.Time // when the last outage was seen to be over
	doubts  []doubt
}

func newCanary(s Settings, sites *challenge.Client, log *slog.Logger) *canary {
	c := &canary{
		sites: sites, zone: s.CanaryZone, timeout: min(s.Timeout, maxProbeTime), log: log,
		wake:    make(chan struct{}, 1),
		hosts:   references{sites: sites, timeout: min(s.Timeout, maxProbeTime)},
		servers: nameServers{sites: sites, port: dnsPort, timeout: min(s.Timeout, maxProbeTime)},
	}
	if len(s.TestSuffixes) == 0 {
		sites.Resolver.RequireDNSSEC()
	}
	return c
}

// excuses waits for the next probe, and reports whether a failure may be this machine's.
func (c *canary) excuses(ctx context.Context, f *challenge.Failure, since time.Time) bool {
	excused := make(chan bool, 1)
	c.mu.Lock()
	c.doubts, c.lastDoubt = append(c.doubts, doubt{f, since, excused}), time.Now()
	c.mu.Unlock()
	pace.Wake(c.wake)
	select {
	case is := <-excused:
		return is
	case <-ctx.Done():
		return true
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
	lookups, network := &watch{what: "resolver"}, map[symptom]*watch{{}: {what: "network"}}
	for _, port := range []uint16{c.sites.HTTPPort, c.sites.HTTPSPort} {
		network[symptom{port, false}], network[symptom{port, true}] = &watch{what: "network"}, &watch{what: "network"}
	}
	for ctx.Err() == nil {
		c.mu.Lock()
		doubts, latest := c.doubts, c.lastDoubt
		c.doubts = nil
		c.mu.Unlock()
		for _, d := range doubts {
			w := cmp.Or(network[symptom{d.failure.Port, d.failure.Cause == challenge.Silent}], network[symptom{}])
			if d.failure.Problem == request.DNS {
				w = lookups
			}
			w.doubts = append(w.doubts, d)
		}
		// The resolver needs the network, so its probe speaks for both.
		err := c.checkDNSSEC(ctx)
		if err == nil {
			err = probeResolver(ctx, c.sites.Resolver, c.zone, c.timeout)
		}
		if err == nil {
			noTCP := c.probeNameServers(ctx, lookups)
			if err = c.probeNetwork(ctx, network, latest); err == nil && noTCP != nil {
				c.unsure.Store(true)
				err = noTCP
			}
		} else {
			c.unsure.Store(false)
			c.conclude(ctx, lookups, err)
			for _, w := range network {
				c.conclude(ctx, w, err)
			}
		}
		if c.failing.Swap(err != nil) && err == nil {
			c.log.Info("this operator's resolver and network are working")
		}
		c.rest(ctx, err != nil)
	}
}

// probeNameServers settles the lookups that failed at a resolver which works. A block on TCP
// stops no requests, since few names need it.
func (c *canary) probeNameServers(ctx context.Context, lookups *watch) (err error) {
	if lookups.shut || len(lookups.doubts) > 0 {
		err = c.servers.probe(ctx)
	}
	if lookups.shut = err != nil; lookups.shut && !c.failing.Load() {
		c.unsure.Store(true)
	}
	c.conclude(ctx, lookups, err)
	return err
}

// probeNetwork settles each symptom by itself, since a firewall may close one port alone.
// The zero symptom is that of a site which took the connection, and so needs no probe.
func (c *canary) probeNetwork(ctx context.Context, network map[symptom]*watch, upTo time.Time) (faults error) {
	for s, w := range network {
		var err error
		if s.port != 0 && (w.shut || len(w.doubts) > 0) {
			err = c.hosts.probe(ctx, s, upTo)
			w.shut = err != nil
		}
		if faults = errors.Join(faults, err); err != nil {
			c.unsure.Store(!errors.Is(faults, guard.ErrBlocked))
		}
		c.conclude(ctx, w, err)
	}
	return faults
}

// checkDNSSEC reports why the resolver does not vouch for the canary zone.
func (c *canary) checkDNSSEC(ctx context.Context) error {
	switch err := c.sites.Resolver.Validates(ctx); {
	case errors.Is(err, resolver.ErrDistrusted):
		return errNoDNSSECFor(c.zone)
	case errors.Is(err, resolver.ErrPermissive):
		return errPermissive
	default:
		return err
	}
}

func (c *canary) runTrials(ctx context.Context) { c.sites.Resolver.RunTrials(ctx, c.zone, c.timeout) }

// conclude settles the doubts that waited for a probe.
func (c *canary) conclude(ctx context.Context, w *watch, err error) {
	switch {
	case ctx.Err() != nil:
		return
	case err != nil:
		if !w.failing && !c.failing.Swap(true) {
			c.log.Error("this operator's "+w.what+" is failing; names that do not answer get no verdict", "error", err)
		}
		if errors.Is(err, ErrNoDNSSEC) || errors.Is(err, errPermissive) {
			c.warn(&c.lastUnsigned, "this operator's resolver is not to be believed; no name gets a verdict", "error", err)
		}
		w.failing = true
	case w.failing:
		w.failing, w.cleared = false, time.Now()
	}
	for _, d := range w.doubts {
		dropped := d.failure.Problem == request.DNS && d.failure.Cause == challenge.Silent && c.sites.Resolver.DroppedSince(d.since)
		if dropped {
			c.warn(&c.lastDropped, "this operator's resolver is dropping queries; lookups are slowed, and names that do not answer get no verdict")
		}
		d.excused <- dropped || w.failing || d.since.Before(w.cleared) || d.failure.Distrusted
	}
	w.doubts = nil
}

// rest waits for the next reason to probe.
func (c *canary) rest(ctx context.Context, failing bool) {
	idle := func(d time.Duration, early <-chan struct{}) bool {
		select {
		case <-time.After(d):
			return true
		case <-early:
		case <-ctx.Done():
		}
		return false
	}
	if failing {
		idle(failingGap, nil)
		return
	}
	idle(probeGap, nil)
	for rested := dnssecGap; rested <= idleGap; rested += dnssecGap {
		if !idle(dnssecGap, c.wake) || c.checkDNSSEC(ctx) != nil || rested >= busyGap && c.steps.Load() > 0 {
			return
		}
	}
}
