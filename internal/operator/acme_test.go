package operator

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func thumbprintOf(name string) string {
	thumbprint, _ := request.Thumbprint(ordertest.NewKey(name).SPKI)
	return thumbprint
}

func refuseAccount(t *testing.T, rules *validate.Rules, name string) {
	t.Helper()
	refusals, err := validate.NewRefusals([]validate.Refusal{{Accounts: []string{thumbprintOf(name)}, Reason: "abuse"}})
	logtest.Must(t, err)
	rules.Refuse(refusals)
}

func TestARefusalOfAnAccountOutlastsItsKey(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	rules := validate.DefaultRules(p)
	refuseAccount(t, rules, "first")
	accounts := ordertest.NewKeeper()
	accounts.Add(ordertest.NewKey("first").ChangeTo(thumbprintOf("first"), ordertest.NewKey("second")))
	for signer, refused := range map[string]bool{"first": true, "second": true, "stranger": false} {
		if v := refusalOfAccount(rules, accounts, &request.Request{Account: ordertest.NewKey(signer).SPKI}); v.Final != refused || v.Yes() == refused {
			t.Errorf("the %s key gets %+v", signer, v)
		}
	}
}
