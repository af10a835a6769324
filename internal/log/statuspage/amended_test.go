package statuspage

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/issuertest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A leaver is operator 7, which said no to a request in batch 0.
type leaver struct{}

func (leaver) Health() api.Health { return api.Health{Operator: 7} }

func (leaver) Status(context.Context, ...request.ID) ([]*api.Status, []error) {
	names := []string{"a.test"}
	no := api.NewVerdict(7, request.Refusal(request.CAA, 0, "not for this CA"), names)
	return []*api.Status{{State: api.Rejected, Batch: new(uint64(0)), Names: names, Verdicts: []api.Verdict{no}}}, []error{nil}
}

func TestThroughAnAmendment(t *testing.T) {
	l := logtest.New(t, 1)
	l.Amend(policytest.Evict(7), policytest.Admit(8))
	p := l.Policy()
	at := func(batch uint64) http.Handler {
		return New(Options{
			Store: l.Store, Operator: leaver{}, HTTP: &http.Client{Transport: &issuertest.Network{Policy: p}},
			Now: func() time.Time { return p.Opening(batch).Add(time.Second) },
		})
	}
	const changes = "Operator 7 (operator-7) leaves. Operator 8 (operator-8) joins."
	wantText(t, submit(at(p.First()-1), nil), 200, "Amendment 1 comes into force", changes)
	wantText(t, submit(at(p.First()), nil), 200, "Amendment 1 comes into force", changes) // The last window before it is overdue.
	l.Append(0, logtest.Everyone)
	wantText(t, submit(at(p.First()), nil), 200, "Amendment 1 is in force", changes)
	wantText(t, submit(at(p.First()), asking(request.ID{}.String())), 200, "as reported by operator-7", "7 operator-7 no caa", "!8 operator-8")
}

func TestASubmittedAmendmentTakesMoreWordsThanMayBeLies(t *testing.T) {
	const news = "Amendment 1 is submitted, and waits for a batch to record it. Operator 7 (operator-7) leaves."
	world := &consortium{Issuer: newFixture(t, policy.Policy{}).Issuer}
	world.set(&world.offering, 1, 2)
	wantText(t, submit(world.page(world.Store, 0), nil), 200, "!submitted")
	wantText(t, submit(world.page(world.Store, 3), nil), 200, "!submitted")
	wantText(t, submit(world.page(world.Store, 1), nil), 200, news)
	world.set(&world.offering, 1, 2, 3)
	wantText(t, submit(world.page(world.Store, 0), nil), 200, news)

	// Reports are kept for a while, and the log may have moved on.
	l := logtest.New(t, 1)
	l.Amend(policytest.Evict(7))
	now := &situation{policy: l.Policy(), newest: l.Policy(), own: new(member{world, 1}.Health())}
	if now.weighSubmitted(map[int]*api.Health{1: now.own}); len(now.submitted) > 0 {
		t.Errorf("a recorded amendment is still submitted: %q", now.submitted)
	}
}

func TestANewNameWaitsUntilItIsInForce(t *testing.T) {
	l := logtest.New(t, 1)
	l.Amend(func(p *policy.Policy) { p.Operators[6].Name = "Seventh" })
	p := l.Policy()
	for batch, want := range map[uint64]string{p.First() - 1: "operator-7", p.First(): "Seventh"} {
		if got := (&situation{policy: p.At(batch), newest: p, own: new(leaver{}.Health())}).title(); got != want {
			t.Errorf("in batch %d the heading is %q, want %q", batch, got, want)
		}
	}
}

func TestANewcomerThatHasNotStartedIsNamed(t *testing.T) {
	l := logtest.New(t, 1)
	l.Amend(policytest.Evict(7), policytest.Admit(8))
	for _, started := range []bool{false, true} {
		now := &situation{policy: l.Policy().Previous(), newest: l.Policy()}
		now.weigh(map[int]*api.Health{1: {Operator: 1, Peers: []api.Peer{{Operator: 8, Up: started}}}})
		if news := strings.Join(now.amendments(), " "); strings.Contains(news, "Operator 8 is not known to be running") == started {
			t.Errorf("it has started: %t; the page says: %s", started, news)
		}
	}
}
