package resolver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/miekg/dns"
)

// A resolver in permissive mode verifies what is genuine, and passes what is forged as if its zone
// were unsigned. Only a bogus answer shows that, and a CA must not depend on a stranger's zone for
// one. So deploy/unbound-bogus.conf has a zone that does not match its trust anchor.
const (
	// BogusName heads that zone.
	BogusName = "lantern-bogus."
	// MarkerName has a TXT record in a resolver that has the anchor.
	MarkerName = "lantern-marker."
)

// ErrPermissive means that the resolver answered for [BogusName].
var ErrPermissive = errors.New("the resolver passes an answer that it should call bogus")

// RefusesBogus returns nil if the resolver refuses [BogusName] as bogus. Unless that is required, it also
// does so for one without the anchor, since a lab's may have none.
func (c *Client) RefusesBogus(ctx context.Context, required bool, timeout time.Duration) error {
	if !required {
		marker, err := c.Probe(ctx, MarkerName, dns.TypeTXT, timeout)
		if errors.Is(err, ErrTimeout) {
			return err
		} else if len(marker.Records) == 0 {
			return nil
		}
	}
	switch _, err := c.Probe(ctx, BogusName, dns.TypeSOA, timeout); {
	case err == nil:
		return ErrPermissive
	case !errors.Is(err, errServerFailure):
		return err
	}
	// A zone that is only broken gives SERVFAIL too, in any mode.
	s := c.Begin(ctx, timeout)
	defer s.Close()
	s.probe = true
	s.ask(BogusName, dns.TypeSOA).packet[3] |= uncheckedBit
	if _, err := s.Get(BogusName, dns.TypeSOA); err != nil {
		return fmt.Errorf("the zone %s fails even without validation: %w", BogusName, err)
	}
	return nil
}
