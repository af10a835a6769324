package operator

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
)

func TestACutOffOperatorConfirmsNoAmendment(t *testing.T) {
	o := cutOffOperator(t)
	if err := o.Amend(t.Context(), policytest.Amendment(o.policy, policytest.Evict(4))); !errors.As(err, new(*api.RetryError)) {
		t.Errorf("the others may have recorded a rival, and it says %v", err)
	}
	logtest.Eventually(t, "it offers the amendment all the same", func() bool { return o.host.Load().View().Offered != nil })
}

func TestAnOperatorVouchesForNoDiskBeforeItHasCaughtUp(t *testing.T) {
	o := open(t, configure(t, policytest.NewCA(policy.Policy{}).Policy))
	if !o.currentHealth().Forgetful {
		t.Error("it is not forgetful")
	}
	for _, path := range []string{api.PathPolicy, "/v1/names/a.test"} {
		answer := httptest.NewRecorder()
		if o.public.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil)); answer.Code != http.StatusServiceUnavailable {
			t.Errorf("%s gives %d", path, answer.Code)
		}
	}
}
