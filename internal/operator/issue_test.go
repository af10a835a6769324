package operator

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
)

// atOnce is a core that takes calls with no loop.
type atOnce struct{ *slicer.Core }

func (c atOnce) Do(f func(*slicer.Core)) { f(c.Core) }

func TestATicketOutlivesTheCoreAndServesEachCallerOnce(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	ts, it := newTickets(), sealtest.Item(p, 1, 0)
	reopen := func() *slicer.Core {
		core, err := slicer.Restore(slicer.Config{Policy: p, Self: 1, Keys: message.NewKeyring(1), Boot: 1, Log: slog.New(slog.DiscardHandler)}, time.Now(), nil)
		logtest.Must(t, err)
		ts.attach(nil)
		ts.attach(atOnce{core})
		return core
	}
	var heard [3][]slicer.Stage
	issue := func(caller int) func() {
		return ts.issue(it.ID, it.Request, p.Members(), func(a slicer.Answer) { heard[caller] = append(heard[caller], a.Stage) })
	}
	answer := func(stages ...slicer.Stage) {
		for _, stage := range stages {
			ts.hear([]slicer.Answer{{ID: it.ID, Stage: stage}})
		}
		ts.deliver()
	}
	issue(0)
	withdraw := issue(1)
	reopen()
	answer(slicer.Sealed, slicer.Included)
	core := reopen()
	if withdraw(); core.Summary().Held.Requests != 1 {
		t.Fatal("the new core lacks a request that a caller still wants")
	}
	issue(2)
	answer(slicer.Sealed, slicer.Complete)
	all := []slicer.Stage{slicer.Sealed, slicer.Included, slicer.Complete}
	if !slices.Equal(heard[0], all) || !slices.Equal(heard[1], all[:2]) || !slices.Equal(heard[2], all[1:]) {
		t.Errorf("the callers heard %v", heard)
	}
	if issue(0)(); len(ts.byID) > 0 || core.Summary().Held.Requests > 0 {
		t.Error("a request that nobody wants is kept")
	}
}

func TestACallerHearsThatASealWasVoided(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	ts, it := newTickets(), sealtest.Item(p, 1, 0)
	var heard [2][]slicer.Stage
	all := []slicer.Stage{slicer.Sealed, slicer.Opposed}
	for caller := range heard {
		ts.issue(it.ID, it.Request, p.Members(), func(a slicer.Answer) { heard[caller] = append(heard[caller], a.Stage) })
		if caller == 0 {
			ts.hear([]slicer.Answer{{ID: it.ID, Stage: slicer.Sealed}, {ID: it.ID, Stage: slicer.Opposed}})
		}
		ts.deliver()
	}
	if !slices.Equal(heard[0], all) || !slices.Equal(heard[1], all[1:]) {
		t.Errorf("the callers heard %v", heard)
	}
}
