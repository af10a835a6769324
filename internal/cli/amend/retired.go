package amend

import (
	"context"
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/policy"
)

// Retired returns the policy that has taken the keys' place, if a signed window proves
// that the log has gone on without them. Until then it fails: the last window of the
// old policy may need them, however long ago its batch closed.
func (c *Consortium) Retired(ctx context.Context, k *keys.Keys) (*policy.Policy, error) {
	newest, unsure := c.Newest(ctx)
	var without *policy.Policy
	for p := range newest.History() {
		if !lists(p, k) {
			without = p
			continue
		}
		switch {
		case without != nil:
			return without, c.checkBegun(ctx, without)
		case unsure != nil:
			return nil, fmt.Errorf("keep these keys: no amendment is known to retire them, and %w", unsure)
		}
		return nil, fmt.Errorf("keep these keys: the newest policy lists them, after %d amendments", newest.Revision())
	}
	return nil, errors.New("keep these keys: no known policy of this consortium lists them, and an amendment may yet bring them in")
}

func lists(p *policy.Policy, k *keys.Keys) bool {
	for _, o := range p.Operators {
		if k.Are(&o) {
			return true
		}
	}
	return false
}

// checkBegun fails unless the first window under p is published.
func (c *Consortium) checkBegun(ctx context.Context, p *policy.Policy) error {
	published, err := c.sources.Published(ctx, callTimeout, p.First()+1)
	if err != nil {
		return fmt.Errorf("keep these keys until window %d is published: %w", p.First(), err)
	} else if published <= p.First() {
		return fmt.Errorf("keep these keys until window %d is published: the newest is %d", p.First(), published-1)
	}
	return nil
}
