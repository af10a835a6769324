package validate

import (
	"context"
	"errors"
	"fmt"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/policy"
)

// ErrNoDNSSEC marks a resolver that works, but does not check signatures.
var ErrNoDNSSEC = errors.New("does not validate DNSSEC")

// ProbeDNSSEC reports why the configured resolver is not fit to validate with:
// it does not answer, cannot reach the canary zone, or does not vouch for that
// zone's signatures. The error says what to fix.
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
	s := client.Begin(ctx, timeout)
	defer s.Close()
	answer, err := s.Get(cfg.CanaryZone, dns.TypeSOA)
	switch {
	case err != nil:
		return fmt.Errorf("the resolver at %s cannot find the zone %s (%w); check its trust anchor and this machine's clock", cfg.Resolver, cfg.CanaryZone, err)
	case !answer.Secure:
		return fmt.Errorf("the resolver at %s %w for the zone %s; turn validation on (in unbound, set auto-trust-anchor-file), or name a signed canary_zone", cfg.Resolver, ErrNoDNSSEC, cfg.CanaryZone)
	}
	return nil
}
