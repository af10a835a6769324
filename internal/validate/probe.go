package validate

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/policy"
)

// ErrNoDNSSEC marks a resolver that works, but does not check signatures.
var ErrNoDNSSEC = errors.New("does not validate DNSSEC")

var errPermissive = errors.New("does not refuse the bogus name " + resolver.BogusName + "; install deploy/unbound-bogus.conf and its zone, and leave val-permissive-mode off")

func errNoDNSSECFor(zone string) error {
	return fmt.Errorf("%w for the zone %s; turn validation on (in unbound, set auto-trust-anchor-file), or name a signed canary_zone", ErrNoDNSSEC, zone)
}

// ProbeDNSSEC reports why the configured resolver is not fit to validate with:
// it does not answer, cannot reach the canary zone, does not vouch for that
// zone's signatures, or passes what is bogus. The error says what to fix.
func ProbeDNSSEC(ctx context.Context, p *policy.Policy, cfg Config) error {
	cfg = cfg.withDefaults(p)
	client, err := cfg.dialResolver()
	if err != nil {
		return err
	}
	defer client.Close()
	timeout := min(cfg.Timeout.Duration, maxProbeTime)
	if err := probeResolver(ctx, client, cfg.CanaryZone, timeout); err != nil {
		return fmt.Errorf("the resolver at %s does not work (%w); check that it is running, allows this machine and can reach the internet", cfg.Resolver, err)
	}
	switch answer, err := client.Probe(ctx, cfg.CanaryZone, dns.TypeSOA, timeout); {
	case err != nil:
		return fmt.Errorf("the resolver at %s cannot find the zone %s (%w); check its trust anchor and this machine's clock", cfg.Resolver, cfg.CanaryZone, err)
	case !answer.Secure:
		return fmt.Errorf("the resolver at %s %w", cfg.Resolver, errNoDNSSECFor(cfg.CanaryZone))
	}
	switch err := client.RefusesBogus(ctx, len(p.TestSuffixes) == 0, timeout); {
	case errors.Is(err, resolver.ErrPermissive):
		return fmt.Errorf("the resolver at %s %w", cfg.Resolver, errPermissive)
	case err != nil:
		return fmt.Errorf("the resolver at %s does not say whether it refuses what is bogus (%w); install deploy/unbound-bogus.zone as it is", cfg.Resolver, err)
	}
	return nil
}

// ProbeNetwork reports why a site that is silent, at the port of a challenge, or whose DNS answer is large, would get no verdict.
func ProbeNetwork(ctx context.Context, p *policy.Policy, cfg Config) error {
	cfg = cfg.withDefaults(p)
	client, err := cfg.dialResolver()
	if err != nil {
		return err
	}
	defer client.Close()
	sites := &challenge.Client{Resolver: client, Guard: guard.New(guard.From(cfg.SourceAddress), cfg.AllowRanges)}
	hosts := references{sites: sites, timeout: min(cfg.Timeout.Duration, maxProbeTime), urls: cfg.references(p)}
	if len(hosts.locate(ctx, hosts.urls)) == 0 {
		return errors.New("no other operator's URL has a public IPv4 address, so a fault of this machine's network would be blamed on sites")
	}
	for _, port := range []int{cfg.HTTPPort, cfg.HTTPSPort} {
		if err := hosts.probe(ctx, symptom{uint16(port), true}, time.Now()); err != nil {
			return err
		}
	}
	servers := nameServers{sites: sites, port: dnsPort, timeout: hosts.timeout}
	return servers.probe(ctx)
}

// probeResolver asks for a name that no cache can hold, so that the resolver
// must reach the zone's name servers to deny it.
func probeResolver(ctx context.Context, client *resolver.Client, zone string, timeout time.Duration) error {
	if _, err := client.Probe(ctx, "lantern-canary-"+strings.ToLower(rand.Text())+"."+zone, dns.TypeA, timeout); err != nil {
		return fmt.Errorf("a made-up name under %s: %w", zone, err)
	}
	return nil
}
