// Package policytest makes consortia with well-known keys, for tests and the lab.
package policytest

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/policy"
)

// New returns a policy for the given number of operators, and their keys:
// index i holds those of operator i+1, which are the same in every call.
//
// Values that template leaves zero get the CA ID 32473.1, a start at the
// beginning of 2027, the test suffix "test", production's lifetime of three
// batches whatever the period, and the policy's other defaults. Where
// template.Operators has an index i, operator i+1 takes its name, URL and peer
// address. New panics if the result is not a valid policy.
func New(template policy.Policy, operators int) (*policy.Policy, []*keys.Keys) {
	template.CAID = cmp.Or(template.CAID, "32473.1")
	template.Lifetime = cmp.Or(template.Lifetime, 3)
	if template.Start.IsZero() {
		template.Start = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	}
	if template.TestSuffixes == nil {
		template.TestSuffixes = []string{"test"}
	}
	given := make([]policy.Operator, operators)
	copy(given, template.Operators)
	template.Operators = nil

	var secrets []*keys.Keys
	for i, g := range given {
		template.Operators = append(template.Operators, describe(i+1, g))
		secrets = append(secrets, Keys(i+1, 0))
	}
	p, err := policy.New(template)
	if err != nil {
		panic(fmt.Sprintf("policytest: %v", err))
	}
	return p, secrets
}

// describe returns an operator with its first keys, and with what given has of the rest.
func describe(number int, given policy.Operator) policy.Operator {
	o := Keys(number, 0).Public()
	o.Number, o.ACMEURL = number, given.ACMEURL
	o.Name = cmp.Or(given.Name, fmt.Sprintf("operator-%d", number))
	o.URL = cmp.Or(given.URL, fmt.Sprintf("http://127.0.0.1:%d", 8000+number))
	o.PeerAddress = cmp.Or(given.PeerAddress, fmt.Sprintf("127.0.0.1:%d", 7000+number))
	return o
}

func seed(purpose string, operator int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "policytest %s %d", purpose, operator))
}
