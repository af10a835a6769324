package client

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// DNSPersist answers dns-persist-01. It has nothing to put up: each name, or a domain above it, keeps a
// TXT record at _validation-persist with the value that [PersistValue] gives.
type DNSPersist struct{}

// Method returns request.DNSPersist01.
func (DNSPersist) Method() request.Method { return request.DNSPersist01 }

// Present does nothing.
func (DNSPersist) Present(context.Context, []Challenge) error { return nil }

// Remove does nothing.
func (DNSPersist) Remove(context.Context, []Challenge) error { return nil }

// PersistValue returns the record that lets the account with a key, in DER, have certificates for a name.
// With "; policy=wildcard" after it, it also covers all the names under that one.
// For an ACME account that may have changed its key, use [PersistValueOf].
func PersistValue(p *policy.Policy, account []byte) (string, error) {
	return PersistValueOf(p, account, "")
}

// PersistValueOf is [PersistValue] for the account with an ID, as [Client.AccountID] gives it.
func PersistValueOf(p *policy.Policy, account []byte, id string) (string, error) {
	if len(p.CAAIdentities) == 0 {
		return "", errors.New("the policy has no CAA identity for a record to name")
	}
	thumbprint, err := request.Thumbprint(account)
	url := strings.TrimRight(cmp.Or(p.Operators[0].ACMEURL, p.Operators[0].URL), "/") + "/acme/account/" + cmp.Or(id, thumbprint)
	return p.CAAIdentities[0] + "; accountdigest=" + request.AccountDigest("*", thumbprint, url), err
}
