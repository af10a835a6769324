package operator

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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
	answer := httptest.NewRecorder()
	if o.public.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "/v1/names/a.test", nil)); answer.Code != http.StatusServiceUnavailable {
		t.Errorf("a name gives %d", answer.Code)
	}
}

func TestThePolicyIsServedInAnOutageAndSaysThatItMayBeOld(t *testing.T) {
	restarted := open(t, configure(t, policytest.NewCA(policy.Policy{}).Policy))
	for name, o := range map[string]*Operator{"restarted": restarted, "cut off": cutOffOperator(t)} {
		impatient, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		answer := httptest.NewRecorder()
		o.public.ServeHTTP(answer, httptest.NewRequestWithContext(impatient, http.MethodGet, api.PathPolicy, nil))
		cancel()
		p, err := policy.Parse(answer.Body.Bytes())
		if err != nil || p.Hash() != o.policy.Hash() || !strings.HasPrefix(answer.Body.String(), "# This operator cannot tell") {
			t.Errorf("%s, it gives %d %.80q: %v", name, answer.Code, answer.Body, err)
		}
	}
}

func TestAnOperatorThatWasJustCutOffDeniesNoNotice(t *testing.T) {
	o := cutOffOperator(t)
	hearOfNoNotice(t, o)
	impatient, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	answer := httptest.NewRecorder()
	if o.public.ServeHTTP(answer, httptest.NewRequestWithContext(impatient, http.MethodGet, api.PathNotice, nil)); answer.Code != http.StatusServiceUnavailable {
		t.Errorf("it says %d %s", answer.Code, answer.Body)
	}
}

func TestADiskThatStaysSlowIsAProblem(t *testing.T) {
	o := open(t, configure(t, policytest.NewCA(policy.Policy{}).Policy))
	for _, takes := range []time.Duration{4 * time.Second, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			o.disk.run(ctx, func() error { time.Sleep(takes); return nil })
		})
		if problems := strings.Join(o.currentHealth().Problems, "; "); strings.Contains(problems, "each sync") != (takes > time.Second) {
			t.Errorf("with syncs of %v, the problems are %q", takes, problems)
		}
	}
}
