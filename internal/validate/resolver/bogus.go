package resolver

import (
	"context"
	"errors"
	"time"

	"github.com/miekg/dns"
)

// A resolver in permissive mode verifies what is genuine, and passes what is forged as if its zone
// were unsigned. Only a bogus answer shows that, and a CA must not depend on a stranger's zone for
// one. So deploy/unbound.conf has a trust anchor for a name that does not exist.
const (
	// BogusName has that anchor, so that whatever the root says of it is bogus.
	BogusName = "lantern-bogus."
	// MarkerName has a TXT record in a resolver that has the anchor.
	MarkerName = "lantern-marker."
)

// ErrPermissive means that the resolver answered for [BogusName].
var ErrPermissive = errors.New("the resolver passes an answer that it should call bogus")

// RefusesBogus returns nil if the resolver refuses [BogusName]. Unless that is required, it also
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
	return nil
}
