package acme

import (
	"net/http"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
)

func TestALeaverSendsTheConsortiumsClientsToOneThatStays(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.amend(policytest.Evict(1), policytest.Admit(8))
		got := must(acmeclient.Dial(w.ctx, &http.Client{Transport: w}, doorURL(1)+PathConsortium)).Directory.NewOrder
		if got == doorURL(1)+pathNewOrder || got == basesOf(w.ca.Policy.Operator(8))[0]+pathNewOrder {
			t.Errorf("orders go to %s", got)
		}
	})
}
