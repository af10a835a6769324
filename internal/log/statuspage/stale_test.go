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

func TestAMirrorThatLacksASliceDeniesNothing(t *testing.T) {
	f := newFixture(t, policy.Policy{Instant: true})
	later := func() time.Time { return f.Policy.Opening(f.Store.Count()).Add(2 * time.Minute) }
	pageIn := func(world *consortium) *Page {
		return New(Options{Store: f.Store, HTTP: &http.Client{Transport: world}, Now: later})
	}
	for _, world := range []*consortium{{Issuer: f.Issuer, slice: 1000}, {Issuer: f.Issuer, down: everyone}} {
		wantText(t, submit(pageIn(world), asking("nobody.test")), 200, "This mirror is behind", "!No entry for this name")
		wantText(t, submit(pageIn(world), asking("1000000")), 503, "This mirror is behind")
	}
	level := pageIn(&consortium{Issuer: f.Issuer})
	wantText(t, submit(level, asking("nobody.test")), 200, "No entry for this name")
	wantText(t, submit(level, asking("1000000")), 404, "No live batch")
}

func TestLinksThatAreDownLeaveFewerToSpare(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	for unlinked, want := range map[policy.Set]string{0: "2 can be lost", issuertest.Set(1, 2): "1 more can be lost", issuertest.Set(1, 2, 5): "no operator to spare"} {
		wantText(t, submit((&consortium{Issuer: f.Issuer, unlinked: unlinked}).page(f.Store, 0), nil), 200, want)
	}
}
