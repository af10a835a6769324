package operator

import (
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/policy"
)

// TakeAuthorizations implements acme.Issuer. The release that first let authorizations
// revoke is the one that first read long heartbeats.
func (c clerk) TakeAuthorizations() policy.Set {
	var takers policy.Set
	if s, err := c.ready(); err == nil && s.ask(func(n *node.Node) { takers = n.ReadLong() }) == nil {
		return takers
	}
	return 0
}
