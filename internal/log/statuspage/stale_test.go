package statuspage

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/day"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
)

func TestAnOperatorThatIsCutOffDeniesNothingAndVouchesForNothing(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	pageIn := func(world *consortium) *Page {
		return New(Options{
			Store: f.Store, Operator: member{world, 7}, HTTP: &http.Client{Transport: world}, Now: time.Now,
			Current: func(context.Context) error { return &api.RetryError{} },
		})
	}
	page := pageIn(&consortium{Issuer: f.Issuer, apart: issuertest.Set(7)})
	wantText(t, submit(page, asking("nobody.test")), 200, "This operator is behind", "!No certificate that is still valid")
	wantText(t, submit(page, asking("1000000")), 503, "This operator is behind")
	wantText(t, submit(page, asking("257")), 200, "This operator is behind", "!signed by its validators")

	inOutage := pageIn(&consortium{Issuer: f.Issuer, down: issuertest.Set(1, 2, 3)})
	wantText(t, submit(inOutage, asking("257")), 200, "signed by its validators")
}

func TestAMirrorCallsNothingPlainlyValid(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	q := asking(asPEM("CERTIFICATE", f.certificate))
	wantText(t, submit((&consortium{Issuer: f.Issuer}).page(f.Store, 0), q), 200, "Valid, unless revoked since "+utc(f.Policy.Close(1)), "Ask an operator")
	wantText(t, submit(operatorPage(f.Issuer), q), 200, "Valid", "!unless revoked")
}

func TestAStopIsAsOldAsTheOperatorsSay(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	world := &consortium{Issuer: f.Issuer, down: issuertest.Set(3, 4, 5), noQuorum: 45 * time.Second}
	wantText(t, submit(world.page(f.Store, 0), nil), 200, "stopped for at least 45 seconds")
}

func TestAFullBatchIsInTheHeadline(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	for full, want := range map[policy.Set]string{issuertest.Set(1, 2): "Issuing normally", issuertest.Set(1, 2, 3): "Batch 2 is full"} {
		wantText(t, submit((&consortium{Issuer: f.Issuer, full: full}).page(f.Store, 0), nil), 200, want)
	}
}

func TestAnOutageOfMostOperatorsShowsInTheDayAndInItsRejections(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	world := withDays{&consortium{Issuer: f.Issuer}, map[int]day.Report{}}
	for number := range everyone.All() {
		world.reports[number] = day.Report{2: {Stopped: 45, Absent: map[int]uint32{1: 45, 3: 45, 5: 45, 6: 45}}}
		if issuertest.Set(1, 3, 5, 6).Has(number) {
			world.reports[number] = day.Report{2: {Down: 46}}
		}
	}
	page := New(Options{Store: f.Store, HTTP: &http.Client{Transport: world}, Now: time.Now})
	wantText(t, submit(page, nil), 200, "Issuance was stopped for 45 s. Owners who were turned away",
		"Issuance stopped for 45 s, operator-1 absent 45 s, operator-3 absent 45 s, operator-5 absent 45 s, operator-6 absent 45 s", "!operator-7 absent")
	wantText(t, submit(page, asking(f.rejected.ID(f.Policy).String())), 200, "Issuance was stopped for 45 seconds around the time")
}

func TestAnEntryIsFoundAsThePagePrintsIt(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	for _, q := range []string{"entry 257", "Entry 257, in batch 0"} {
		wantText(t, submit(operatorPage(f.Issuer), asking(q)), 200, "signed by its validators")
	}
}
