package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// An Identity is who an operator is, and in which consortium.
type Identity struct {
	Policy *policy.Policy
	Keys   *keys.Keys
	Number int
	// Next is nil unless the keys are being replaced.
	Next *keys.Keys
}

// AllKeys returns Keys, and Next if there is one.
func (id *Identity) AllKeys() []*keys.Keys {
	if id.Next == nil {
		return []*keys.Keys{id.Keys}
	}
	return []*keys.Keys{id.Keys, id.Next}
}

// CheckPledges returns an error if p lacks a policy that any of the key files names.
func (id *Identity) CheckPledges(p *policy.Policy) error {
	for _, k := range id.AllKeys() {
		if err := k.CheckPledges(p); err != nil {
			return err
		}
	}
	return nil
}

// PassSecret returns the key of the MACs by which the operator knows its own ACME
// passes. It comes from the newest keys: whoever has retired ones could otherwise
// make the operator say yes to any name.
func (id *Identity) PassSecret() [32]byte {
	return cmp.Or(id.Next, id.Keys).Secret("ACME seals") // Stored requests depend on this label.
}

// Keyring returns what signs with them.
func (id *Identity) Keyring() message.Keyring {
	if id.Next == nil {
		return message.NewKeyring(id.Number, id.Keys)
	}
	return message.NewKeyring(id.Number, id.Keys, id.Next)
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
	id := &Identity{Policy: p, Keys: k, Number: number}
	if c.NextKeys == "" {
		return id, nil
	}
	if id.Next, err = keys.Load(c.NextKeys); err != nil {
		return nil, fmt.Errorf("next_keys: %w", err)
	}
	if err := id.Next.Allows(p); err != nil {
		return nil, fmt.Errorf("%s: %w", c.NextKeys, err)
	}
	return id, nil
}

// CheckPeers refuses an address for an operator that the newest policy has never had.
func (c *Config) CheckPeers(p *policy.Policy) error {
	for _, peer := range c.Peers {
		if !p.Everyone().Has(peer.Number) {
			return fmt.Errorf("the configuration has an address for peer %d, but the policy's operators are %v: "+
				"remove that [[peer]] table, or get the current policy file with `lantern amend fetch`", peer.Number, p.Members())
		}
	}
	return nil
}

// CheckDoor refuses an acme.url that is not one of the consortium's under the newest policy.
// Its accounts would have URLs that no CAA accounturi can name, and their orders would be rejected.
func (c *Config) CheckDoor(p *policy.Policy) error {
	door := strings.TrimRight(c.ACME.URL, "/")
	if door != "" && door == p.SharedURL {
		return fmt.Errorf("acme.url: %s is the consortium's shared URL, and an order's calls must reach the operator that made it: remove the setting", door)
	}
	if door == "" || slices.Contains(c.Validation.Doors(p), door) {
		return nil
	}
	fix := "remove it, and give it to `lantern amend draft --acme-url`"
	if len(p.CAAIdentities) == 0 {
		fix = "have every operator add it to validation.acme_urls; or " + fix
	}
	return fmt.Errorf("acme.url: the policy does not have %s, so a CAA accounturi under it would name no account: %s", door, fix)
}
