package order_test

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestADoorCannotChangeARevocation(t *testing.T) {
	ca, key, other := policytest.NewCA(policy.Policy{}), ordertest.NewKey("site"), ordertest.NewKey("other")
	der := ca.Issue(policytest.Subject{Key: key.SPKI, Names: []string{"a.test"}, Validators: ca.Policy.Members()})[0]
	index := ca.Window.Head().Start
	for _, c := range []struct {
		name   string
		signer *ordertest.Key
		path   string
		reason int
		index  uint64
		keys   []mtc.Hash
		good   bool
	}{
		{"as asked", key, order.PathRevoke, 4, index, nil, true},
		{"compromised", key, order.PathRevoke, 1, index, []mtc.Hash{key.Hash()}, true},
		{"the key added", key, order.PathRevoke, 4, index, []mtc.Hash{key.Hash()}, false},
		{"the key left out", key, order.PathRevoke, 1, index, nil, false},
		{"another entry", key, order.PathRevoke, 4, index + 1, nil, false},
		{"another signer", other, order.PathRevoke, 4, index, nil, false},
		{"another URL", key, order.PathFinalize, 4, index, nil, false},
	} {
		r := &request.Request{
			Method: request.ACME, Account: key.SPKI, Key: key.SPKI, Names: []string{"a.test"},
			Revocation: &request.Revocation{List: revocation.New([]revocation.Range{revocation.One(c.index)}, c.keys)},
			Proof:      c.signer.Sign(c.path, fmt.Sprintf(`{"certificate":%q,"reason":%d}`, base64.RawURLEncoding.EncodeToString(der), c.reason)),
		}
		if err := order.VerifyProof(ca.Policy, r); (err == nil) != c.good {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}
