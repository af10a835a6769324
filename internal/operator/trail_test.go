package operator

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/trail"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

func TestTheTrailHasEachChangeOnceAndNoSecret(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	c := configure(t, p)
	amended, err := p.Amend(policytest.Amendment(p, policytest.Rotate(5)), 0)
	logtest.Must(t, err)
	for _, change := range []func(){
		func() {},
		func() { logtest.Must(t, datadir.Halt(c.Data, "by hand")) },
		func() { c.ACME.Overrides = []acme.Override{{Customer: "host", Key: "the secret", PerHour: 9}} },
		func() { logtest.Must(t, datadir.Resume(c.Data)) },
	} {
		change()
		o, err := Open(c, slog.New(slog.DiscardHandler), Parts{})
		logtest.Must(t, err)
		logtest.Must(t, o.recordAmendments(amended))
		logtest.Must(t, o.dir.Close())
	}
	var events []string
	logtest.Must(t, trail.In(c.Data).Each(func(l trail.Line) { events = append(events, string(l.Event)) }, trail.Start, trail.Settings, trail.Halt, trail.Resume, trail.Amendment))
	if got, want := strings.Join(events, " "), "start settings amendment start halt start settings start resume"; got != want {
		t.Errorf("the trail has %q, want %q", got, want)
	}
	if text, _ := os.ReadFile(string(trail.In(c.Data))); strings.Contains(string(text), "the secret") || !strings.Contains(string(text), `"per_hour":9`) || c.ACME.Overrides[0].Key != "the secret" {
		t.Errorf("the settings are %+v, and the trail has:\n%s", c.ACME, text)
	}
}

func TestNoDecisionIsEndorsedWithoutItsLine(t *testing.T) {
	p := policytest.NewCA(policy.Policy{}).Policy
	o := open(t, configure(t, p))
	logtest.Must(t, o.openACME())
	t.Cleanup(o.acme.Orders.Store.Close)
	endorses := func() bool {
		e := o.newEndorser(&slicer.Examine{Policy: p}, semaphore.NewWeighted(1)).(*endorser)
		e.desks[nativeKind] = new(passingDesk)
		return e.Grant(seal.Ref{Door: 2}, sealtest.Decision(p, 0, revocation.New([]revocation.Range{revocation.One(256)}, nil)), verdict.Order{}).Yes()
	}
	yes := endorses()
	if last, err := o.trail().Last(trail.Revocation); !yes || last.Entries != "256" {
		t.Errorf("with a yes of %t, the trail has %+v, %v", yes, last, err)
	}
	logtest.Must(t, os.Remove(string(o.trail())))
	logtest.Must(t, os.Mkdir(string(o.trail()), 0o700))
	if endorses() {
		t.Error("a decision is endorsed though the trail takes no line")
	}
}
