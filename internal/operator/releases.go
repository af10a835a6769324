package operator

import "github.com/lantern-trust/lantern/policy"

// upgraded returns the operators that are known to run a later release than the second, which
// reads no long heartbeats.
func (o *Operator) upgraded() policy.Set {
	if s, err := o.ready(); err == nil {
		return s.view.Load().ReadLong
	}
	return 0
}

// TakeAuthorizations implements acme.Issuer.
func (c clerk) TakeAuthorizations() policy.Set { return c.upgraded() }
