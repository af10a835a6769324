package statuspage

import (
	"context"
	"crypto/sha256"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/day"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// Those who return sign the overdue batches like anyone else, and may outrun those who stayed.
func TestThoseWhoHeldABatchUpAreMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{})
		world := withDays{&consortium{Issuer: f.Issuer}, map[int]day.Report{}}
		options := Options{Store: f.Store, HTTP: &http.Client{Transport: world}, Now: time.Now}
		for _, stayed := range []int{1, 2, 6} {
			world.reports[stayed] = day.Report{3: {HeldUp: map[uint64]policy.Set{2: issuertest.Set(3, 4, 5), 3: issuertest.Set(3, 4, 5)}}}
		}
		time.Sleep(2*time.Hour + 5*time.Minute)
		for range 2 {
			f.Publish(issuertest.Set(3, 4, 5, 6, 7))
		}
		wantText(t, submit(New(options), nil), 200,
			"operator-1 up signed Batches 0 to 0, held up Batches 1 to 1 Batches 2 to 3, held up 100%", "operator-3 up signed Batches 0 to 0, held up Batches 1 to 1 Batches 2 to 3 33%")
		delete(world.reports, 6) // Two may be lying.
		wantText(t, submit(New(options), nil), 200,
			"operator-1 up signed Batches 0 to 0, held up Batches 1 to 1 Batches 2 to 3, held up 100%", "operator-3 up signed Batches 0 to 0, held up Batches 1 to 1 Batches 2 to 3, held up 100%")
	})
}

func TestAReportFromBeforeTheLookUpVouchesForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, afterClose := range []time.Duration{-time.Second / 2, time.Second / 2} {
			f := newFixture(t, policy.Policy{})
			page, q := (&consortium{Issuer: f.Issuer}).page(copyOf(t, f.Store, 0, 1), 0), asking("257")
			time.Sleep(time.Until(f.Policy.Close(2).Add(afterClose)))
			wantText(t, submit(page, q), 200, "signed by its validators")
			time.Sleep(time.Second)
			f.TakeBack(revocation.New([]revocation.Range{revocation.One(257)}, nil))
			f.Publish(everyone)
			wantText(t, submit(page, q), 200, "This mirror is behind", "!signed by its validators")
		}
	})
}

// A stalled operator cannot say how a request stands.
type stalled struct{ member }

func (stalled) Status(context.Context, ...request.ID) ([]*api.Status, []error) {
	return []*api.Status{nil}, []error{&api.RetryError{Reason: "no quorum"}}
}

func TestAnOutagePromisesNothingWithoutAReceiptAndLinksToTheLiving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{})
		q := asking(f.pending.ID(f.Policy).String())
		world := &consortium{Issuer: f.Issuer, down: issuertest.Set(3, 4, 5), hung: everyone}
		operator := New(Options{Store: f.Store, Operator: stalled{member{world, 1}}, HTTP: &http.Client{Transport: world}, Now: time.Now})
		wantText(t, submit(world.page(f.Store, 0), q), 503, "!Nothing is lost", "no receipt", "Ask an operator: operator-1 operator-2 operator-6 operator-7")
		wantText(t, submit(operator, q), 503, "no receipt", "Ask an operator: operator-2 operator-6 operator-7")
		world = &consortium{Issuer: f.Issuer, down: world.down}
		wantText(t, submit(world.page(f.Store, 1), q), 200, "Pending", "no receipt")
	})
}

func TestAStopShowsItsAgeAndNoCountdown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{})
		world := &consortium{Issuer: f.Issuer, down: issuertest.Set(3, 4, 5)}
		page := world.page(f.Store, 0)
		for range 60 {
			submit(page, nil)
			time.Sleep(followFront * time.Second)
		}
		wantText(t, submit(page, nil), 200, "stopped for at least 5 minutes", "!The next closes")
		world.set(&world.down)
		time.Sleep(5 * time.Second)
		wantText(t, submit(page, nil), 200, "!stopped for", "The next closes")
		world.set(&world.down, 3, 4, 5)
		time.Sleep(75 * time.Minute)
		wantText(t, submit(page, nil), 200, "stopped for at least 20 minutes")
	})
}

func TestAnUnknownRequestMayHaveBeenRefused(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	wantText(t, submit(operatorPage(f.Issuer), asking(request.ID{}.String())), 404, "No such request is known If it was refused", "your client's output")
}

func TestAnIDMayBeBrokenOverLines(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	id := f.pending.ID(f.Policy).String()
	wantText(t, submit(operatorPage(f.Issuer), asking(id[:40]+" "+id[40:])), 200, "Pending")
}

func TestARejectedRevocationLeavesTheCertificateValid(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	page := New(Options{Store: f.Store, Operator: revoking{f}, HTTP: &http.Client{Transport: &consortium{Issuer: f.Issuer}}, Now: time.Now})
	wantText(t, submit(page, asking(f.rejected.ID(f.Policy).String())), 200, "Rejected", "Nothing was revoked")
}

func TestAMirrorsPageMarksANegatedKeyWhereverItHasTheKey(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	c, err := mtc.ParseCertificate(f.certificate)
	logtest.Must(t, err)
	f.TakeBack(revocation.New(nil, []mtc.Hash{sha256.Sum256(revocation.Negated(c.PublicKey))}))
	f.Publish(everyone)
	page := (&consortium{Issuer: f.Issuer}).page(f.Store, 0)
	for _, q := range []string{asPEM("CERTIFICATE", f.certificate), f.issued.ID(f.Policy).String()} {
		wantText(t, submit(page, asking(q)), 200, "Revoked", "listed as compromised in batch 2")
	}
	wantText(t, submit(page, asking("512")), 200, "Paste the certificate to check")
}

func TestAdviceFitsTheReason(t *testing.T) {
	const redirected = "after a redirect to https://b.test: "
	for _, c := range []struct {
		problem      request.Problem
		detail, want string
	}{
		{request.Connection, "192.0.2.1:80: connected, then timed out waiting for an answer", "answer sooner"},
		{request.Connection, "192.0.2.1:80: the connection closed before the answer was complete", "a whole HTTP answer"},
		{request.Connection, "192.0.2.1:80: connection refused", "on every address of a.test"},
		{request.Connection, redirected + "192.0.2.1:443: connection refused", "on every address of b.test"},
		{request.DNS, redirected + "NXDOMAIN", "make b.test resolve"},
		{request.DNS, "NXDOMAIN", "make a.test and its challenge record resolve"},
		{request.TLS, redirected + "192.0.2.1:443: the TLS handshake failed", "server of b.test"},
		{request.Unauthorized, "the site answered with status 401, not 200", "without a login"},
		{request.Unauthorized, "the site answered with status 403, not 200", "without a login"},
		{request.Unauthorized, "the site answered with status 303; only 301, 302, 307 and 308 are followed", "mend the redirect of a.test"},
		{request.IncorrectResponse, `the body is not the key authorization; it begins "connected, then timed out"`, "put up"},
	} {
		if got := fixes([]api.Verdict{{Problem: c.problem.String(), Name: "a.test", Detail: c.detail}}); !strings.Contains(got[0], c.want) {
			t.Errorf("for %q: %s", c.detail, got)
		}
	}
}

func TestASignatureWellAfterTheQuorumsIsMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, policy.Policy{})
		time.Sleep(3 * time.Second)
		f.Sign(issuertest.Set(7))
		wantText(t, submit(operatorPage(f.Issuer), nil), 200,
			"operator-6 up signed Batches 0 to 0, held up Batches 1 to 1 100%", "operator-7 up signed Batches 0 to 0, held up Batches 1 to 1, late 100%")
	})
}

func TestASecondStopHasItsOwnAge(t *testing.T) {
	for unwatched, noQuorum := range map[time.Duration]time.Duration{40 * time.Second: 0, 5 * time.Second: 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, policy.Policy{})
			world := &consortium{Issuer: f.Issuer, down: issuertest.Set(3, 4, 5)}
			page := world.page(f.Store, 0)
			for range 4 {
				submit(page, nil)
				time.Sleep(followFront * time.Second)
			}
			wantText(t, submit(page, nil), 200, "stopped for at least 20 seconds")
			time.Sleep(unwatched) // It resumes, and stops again.
			world.noQuorum = noQuorum
			wantText(t, submit(page, nil), 200, "stopped for at least "+about(noQuorum))
		})
	}
}

// refusing is an operator that has rejected every request, with some noes.
type refusing struct {
	member
	noes []request.Verdict
}

func (r refusing) Status(_ context.Context, ids ...request.ID) ([]*api.Status, []error) {
	status := &api.Status{ID: ids[0], State: api.Rejected, SoFar: true, Names: []string{"a.test"}}
	for i, no := range r.noes {
		status.Verdicts = append(status.Verdicts, api.NewVerdict(i+1, no, status.Names))
	}
	return []*api.Status{status}, []error{nil}
}

func TestAnOutageExcusesOnlyWhatItCanCause(t *testing.T) {
	f := newFixture(t, policy.Policy{})
	id := f.rejected.ID(f.Policy)
	world := withDays{&consortium{Issuer: f.Issuer}, map[int]day.Report{1: {id.Batch(): {Stopped: 45}}}}
	caa := request.Refusal(request.CAA, 0, "CAA records do not allow this CA")
	gone := request.Refusal(request.Unauthorized, 0, "the site answered with status 404, not 200")
	login := request.Refusal(request.Unauthorized, 0, "the site answered with status 401, not 200")
	for _, c := range []struct {
		noes []request.Verdict
		want string
	}{
		{[]request.Verdict{caa, caa, caa}, "!needs no fix"},
		{[]request.Verdict{caa, caa, caa, gone}, "!needs no fix"},
		{[]request.Verdict{login, login, login}, "!needs no fix"},
		{[]request.Verdict{gone, gone, gone}, "needs no fix"},
		{[]request.Verdict{gone, gone, caa}, "needs no fix"},
	} {
		page := New(Options{Store: f.Store, Operator: refusing{member{world.consortium, 1}, c.noes}, HTTP: &http.Client{Transport: world}, Now: time.Now})
		wantText(t, submit(page, asking(id.String())), 200, "Rejected so far", "!not tried again", "To fix", c.want)
	}
}
