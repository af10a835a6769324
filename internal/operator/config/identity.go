package config

import (
	"fmt"

	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/policy"
)

// An Identity is who an operator is, and in which consortium.
type Identity struct {
	Policy *policy.Policy
	Keys   *keys.Keys
	Number int
}

// Identity reads the policy and key files, and checks that they go with each
// other and with c.
func (c *Config) Identity() (*Identity, error) {
	p, err := policy.Load(c.Policy)
	if err != nil {
		return nil, err
	}
	k, err := keys.Load(c.Keys)
	if err != nil {
		return nil, err
	}
	number, err := k.Number(p)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", c.Keys, err)
	}
	if err := k.Allows(p); err != nil {
		return nil, fmt.Errorf("%s: %w", c.Keys, err)
	}
	for _, peer := range c.Peers {
		if p.Operator(peer.Number) == nil {
			return nil, fmt.Errorf("the configuration has an address for peer %d, but the policy's operators are %v", peer.Number, p.Members())
		}
	}
	return &Identity{Policy: p, Keys: k, Number: number}, nil
}
