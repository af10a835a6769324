package statuspage

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A laggard is an operator whose own log has stopped.
type laggard struct {
	member
	store *logstore.Store
}

func (l laggard) Health() api.Health {
	h := l.member.Health()
	h.Published = l.store.Count()
	return h
}

func TestAnOperatorThatIsCutOffDoesNotVouchForItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{})
		old, _ := f.Status(t.Context(), f.first.ID(f.Policy))
		world, store := &consortium{Issuer: f.Issuer, down: everyone}, copyOf(t, f.Store, 0)
		page := New(Options{Store: store, Operator: laggard{member{world, 1}, store}, HTTP: &http.Client{Transport: world}, Now: time.Now})
		for _, q := range []string{asPEM("CERTIFICATE", old[0].Certificate), asPEM("CERTIFICATE", f.certificate), "issued.test"} {
			wantText(t, submit(page, asking(q)), 200, "This operator is behind", "!Certificate Valid", "!not verify", "!No entry")
		}
	})
}

func TestOperatorsThatAreRecoveringVouchForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{})
		old, _ := f.Status(t.Context(), f.first.ID(f.Policy))
		for _, down := range []policy.Set{0, 0b11100000} {
			world := &consortium{Issuer: f.Issuer, empty: 0b11110, down: down}
			page := New(Options{Store: copyOf(t, f.Store, 0), HTTP: &http.Client{Transport: world}, Now: time.Now})
			wantText(t, submit(page, asking(asPEM("CERTIFICATE", old[0].Certificate))), 200, "This mirror is behind", "!Certificate Valid")
		}
	})
}

// A pausing transport lets time pass for the page once its calls have been answered.
type pausing struct {
	http.RoundTripper
	pause func()
}

func (p pausing) RoundTrip(r *http.Request) (*http.Response, error) {
	defer p.pause()
	return p.RoundTripper.RoundTrip(r)
}

func TestReportsFromBeforeAPauseVouchForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{})
		var paused atomic.Int64
		page := New(Options{
			Store: f.Store, Now: func() time.Time { return time.Now().Add(time.Duration(paused.Load())) },
			HTTP: &http.Client{Transport: pausing{&consortium{Issuer: f.Issuer}, func() { paused.Store(int64(time.Hour)) }}},
		})
		wantText(t, submit(page, asking(asPEM("CERTIFICATE", f.certificate))), 200, "This mirror is behind", "!Certificate Valid")
	})
}

func TestAdviceFollowsTheReason(t *testing.T) {
	for want, v := range map[string]api.Verdict{
		"mend the redirect": {Problem: request.Connection.String(), Detail: `a redirect to "/x" makes a loop`},
		"throttling":        {Problem: request.Unauthorized.String(), Detail: "after a redirect to https://b.test: the site answered with status 429, not 200"},
		"put up":            {Problem: request.Unauthorized.String(), Detail: "the site answered with status 404, not 200"},
	} {
		if got := fixFor(v); !strings.Contains(got, want) {
			t.Errorf("for %q: %s", v.Detail, got)
		}
	}
}

func TestNoRequestIsCalledSafeWhileIssuanceHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // or a slow machine outlasts the wait for health
		f := newFixture(t, policy.Policy{})
		page := (&consortium{Issuer: f.Issuer, failing: issuertest.Set(5, 6, 7)}).page(f.Store, 1)
		wantText(t, submit(page, nil), 200, "Issuance has stopped", "may be forgotten", "!are kept")
	})
}

func TestAStallShowsThoughEveryOperatorIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{})
		page := (&consortium{Issuer: f.Issuer, waiting: issuertest.Set(5, 6, 7)}).page(f.Store, 0)
		wantText(t, submit(page, nil), 200, "Issuance has stalled", "waited 11 seconds")
		wantText(t, submit(page, asking(f.pending.ID(f.Policy).String())), 200, "Issuance has stalled", "!within seconds")
		page = (&consortium{Issuer: f.Issuer, waiting: issuertest.Set(6, 7)}).page(f.Store, 0)
		wantText(t, submit(page, nil), 200, "!Issuance has stalled", "Operator 6 says: requests have waited 11s")
	})
}

func TestAnExpiredEntryIsMarkedWhileTheLogStands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{WindowLength: 4})
		page := operatorPage(f.Issuer)
		wantText(t, submit(page, asking("issued.test")), 200, "!expired")
		time.Sleep(5 * time.Hour)
		wantText(t, submit(page, asking("issued.test")), 200, "expired")
	})
}

func TestNoVerdictOfARejectedRequestIsForNow(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	r, l := new(result), &lookUp{now: &situation{policy: f.Policy, newest: f.Policy}}
	l.addVerdicts(r, &api.Status{State: api.Rejected, Verdicts: []api.Verdict{{Operator: 1, Problem: request.Unauthorized.String()}}})
	if got := r.Rows[0].Verdict.Text; got != "no" {
		t.Errorf("its verdict is %q", got)
	}
}
