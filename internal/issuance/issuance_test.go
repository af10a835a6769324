package issuance

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestARecordOutlivesTheSlicerAndServesEachCallerOnce(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	ts, it := New(), sealtest.Item(p, 1, 0)
	reopen := func() *slicer.Machine {
		machine, err := slicer.Restore(slicer.Config{Policy: p, Self: 1, Keys: message.NewKeyring(1), Boot: 1, Log: slog.New(slog.DiscardHandler)}, time.Now(), nil)
		logtest.Must(t, err)
		ts.Attach(nil)
		ts.Attach(func(f func(Slicer)) { f(machine) })
		return machine
	}
	var heard [3][]slicer.Stage
	issue := func(caller int) func() {
		return ts.Issue(it.ID, it.Request, p.Members(), func(_ slicer.Stage, a slicer.Answer) { heard[caller] = append(heard[caller], a.Stage) })
	}
	answer := func(stages ...slicer.Stage) {
		for _, stage := range stages {
			ts.Hear([]slicer.Answer{{ID: it.ID, Stage: stage}})
		}
		ts.Deliver()
	}
	issue(0)
	withdraw := issue(1)
	reopen()
	answer(slicer.Sealed, slicer.Included)
	machine := reopen()
	if withdraw(); machine.Summary().Footprint.Requests != 1 {
		t.Fatal("the new slicer lacks a request that a caller still wants")
	}
	issue(2)
	answer(slicer.Sealed, slicer.Complete)
	all := []slicer.Stage{slicer.Sealed, slicer.Included, slicer.Complete}
	if !slices.Equal(heard[0], all) || !slices.Equal(heard[1], all[:2]) || !slices.Equal(heard[2], all[1:]) {
		t.Errorf("the callers heard %v", heard)
	}
	if issue(0)(); len(ts.open) > 0 || machine.Summary().Footprint.Requests > 0 {
		t.Error("a request that nobody wants is kept")
	}
}

func TestACallerHearsThatASealWasVoided(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	ts, it := New(), sealtest.Item(p, 1, 0)
	var heard [2][]slicer.Stage
	all := []slicer.Stage{slicer.Sealed, slicer.Opposed}
	for caller := range heard {
		ts.Issue(it.ID, it.Request, p.Members(), func(_ slicer.Stage, a slicer.Answer) { heard[caller] = append(heard[caller], a.Stage) })
		if caller == 0 {
			ts.Hear([]slicer.Answer{{ID: it.ID, Stage: slicer.Sealed}, {ID: it.ID, Stage: slicer.Opposed}})
		}
		ts.Deliver()
	}
	if !slices.Equal(heard[0], all) || !slices.Equal(heard[1], all[1:]) {
		t.Errorf("the callers heard %v", heard)
	}
}

// oneRequest is a slicer that, like the real one, keeps the first copy of a request.
type oneRequest struct{ has *request.Request }

func (c *oneRequest) Submit(r *request.Request, _ policy.Set) { c.has = cmp.Or(c.has, r) }
func (*oneRequest) Passed(request.ID, policy.Set)             {}
func (c *oneRequest) Withdraw(request.ID)                     { c.has = nil }

func TestAnOrderHasOneRecordHoweverOftenItIsFinalized(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	ts, it, machine := New(), sealtest.Item(p, 1, 0), new(oneRequest)
	ts.Attach(func(f func(Slicer)) { f(machine) })
	var heard [][2]slicer.Stage
	finalize := func(signer []byte) (*request.Request, *Record) {
		r := new(*it.Request)
		return r, ts.Finalize(it.ID, r, signer, p.Members(), func() Listener {
			return func(last slicer.Stage, a slicer.Answer) { heard = append(heard, [2]slicer.Stage{last, a.Stage}) }
		})
	}
	refuse := func(stage slicer.Stage) {
		ts.Hear([]slicer.Answer{{ID: it.ID, Stage: stage, Reasons: []slicer.Reason{{Operator: 2}}}})
		ts.Deliver()
	}
	first, record := finalize([]byte("old"))
	_, changed := record.Progress()
	refuse(slicer.Opposed)
	for _, signer := range [][]byte{[]byte("old"), nil} {
		_, again := finalize(signer)
		if latest, _ := again.Progress(); again != record || machine.has != first || len(latest.Reasons) != 1 || !pace.IsClosed(changed) {
			t.Fatalf("a repeat by %q has started the order again", signer)
		}
	}
	second, _ := finalize([]byte("new"))
	if latest, _ := record.Progress(); machine.has != second || len(latest.Reasons) > 0 {
		t.Fatal("the copy from a newer key has no new start")
	}
	refuse(slicer.Opposed)
	if latest, _ := record.Progress(); len(latest.Reasons) != 1 {
		t.Fatal("the noes to the newer copy are not recorded")
	}
	refuse(slicer.Rejected)
	ts.Prune(it.ID.Batch())
	if _, again := finalize([]byte("newest")); again != record || ts.Order(it.ID) != record || machine.has != nil {
		t.Error("a rejected order was forgotten, or is pursued again")
	}
	if ts.Prune(it.ID.Batch() + 1); ts.Order(it.ID) != nil {
		t.Error("a rejected order outlasts its batch")
	}
	if want := [][2]slicer.Stage{{0, slicer.Opposed}, {slicer.Opposed, slicer.Rejected}}; !slices.Equal(heard, want) {
		t.Errorf("its door heard %v", heard)
	}
}

func TestAFinalizeLeavesTheCopyThatAnUpgradeIsSettling(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	ts, it, machine, deaf := New(), sealtest.Item(p, 1, 0), new(oneRequest), func(slicer.Stage, slicer.Answer) {}
	ts.Attach(func(f func(Slicer)) { f(machine) })
	withdraw := ts.Issue(it.ID, it.Request, p.Members(), deaf)
	if ts.Order(it.ID) != nil {
		t.Error("a request that no client has finalized passes for an order")
	}
	for _, signer := range []string{"old", "new"} {
		ts.Finalize(it.ID, new(*it.Request), []byte(signer), p.Members(), func() Listener { return deaf })
	}
	if withdraw(); machine.has != it.Request || ts.Order(it.ID) == nil {
		t.Error("the first copy was replaced or withdrawn")
	}
}
