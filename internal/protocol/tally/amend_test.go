package tally_test

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A consortium tallies batches whose lanes have only amendments and signatures.
type consortium struct{ tally.Result }

func (c *consortium) close(signers policy.Set, offered ...*policy.Amendment) *policy.Policy {
	in := &tally.Input{Policy: c.Policy, Format: window.Format2, Window: c.Window, Outcomes: c.Outcomes}
	in.Signed = func(window.Signature) bool { return true }
	var batch uint64
	if c.Window != nil {
		batch = c.Window.Number + 1
	}
	for i, a := range offered {
		in.Tips = append(in.Tips, &lane.Link{Operator: i + 1, Batch: batch, Amendment: a.Marshal()})
	}
	for operator := range signers.All() {
		in.Tips = append(in.Tips, &lane.Link{Operator: operator, Batch: batch, Cosignature: &window.Signature{}})
	}
	c.Result = *tally.Run(in, &tally.Cache{})
	return c.Policy
}

func found() (*policy.Policy, *consortium) {
	p, _ := policytest.New(policy.Policy{}, 7)
	return p, &consortium{tally.Result{Policy: p}}
}

func TestNoAmendmentThatNeedsSlicesIsRecorded(t *testing.T) {
	p, c := found()
	if c.close(0, policytest.Amendment(p, policytest.Instant(true)), policytest.Amendment(p, policytest.FollowDraft(mtc.Draft9))) != p {
		t.Error("batches of format 2 would be issued under a policy that needs format 3")
	}
}

func TestOneAmendmentAtATime(t *testing.T) {
	p, c := found()
	twin := *c
	a, b := policytest.Amendment(p, policytest.Evict(7)), policytest.Amendment(p, policytest.Rotate(1))
	draft, _ := policytest.Draft(p, policytest.Evict(6))
	if c.close(0, policytest.Approve(p, draft, 1, 2, 3, 4)) != p || twin.close(0) != p {
		t.Fatal("four approvals have made an amendment")
	}
	first := c.close(0, a, b)
	if twin.close(0, b, a); first.First() != 3 || c.Window.Amendment != first.RevisionHash() || c.Window.Hash() != twin.Window.Hash() {
		t.Fatalf("of two amendments in either order, the log took %v and %v", c.Window.Amendment, twin.Window.Amendment)
	}
	next := policytest.Amendment(first, policytest.Rotate(2))
	if c.close(0, a, b, next) != first {
		t.Error("an amendment was taken while another was pending")
	}
	if c.close(0, a, b) != first {
		t.Error("an amendment was replayed")
	}
	if c.close(0, a, b, next).Revision() != 2 {
		t.Error("dead amendments kept a good one out")
	}
}

func TestNewcomersMustSignBeforeMoreJoin(t *testing.T) {
	p, c := found()
	p = c.close(0, policytest.Amendment(p, policytest.Evict(6), policytest.Evict(7), policytest.Admit(8), policytest.Admit(9)))
	c.close(0)
	evict := policytest.Amendment(p, policytest.Evict(5))
	if c.close(0, evict) != p {
		t.Fatal("only four operators would be known to work")
	}
	before := *c
	if c.close(policy.Set(0).With(8), evict) == p {
		t.Error("a newcomer that has signed still counts as unproven")
	}
	if before.close(0, policytest.Amendment(p, policytest.Evict(9))) == p {
		t.Error("a newcomer that has not signed cannot be removed")
	}
}

func TestHistoryCoversEachRequestsOwnLifetime(t *testing.T) {
	p, c := found()
	for batch := range uint64(40) {
		var offered []*policy.Amendment
		if lifetime, ok := map[uint64]uint64{8: 7, 18: 3, 20: 5}[batch]; ok {
			offered = append(offered, policytest.Amendment(p, func(next *policy.Policy) { next.Lifetime = lifetime }))
		}
		p = c.close(0, offered...)
		want := uint64(0)
		for want+p.At(want).Lifetime+1 < batch {
			want++
		}
		if got := tally.FirstKept(p, batch); got != want {
			t.Errorf("with batch %d, the first list kept is %d, want %d", batch, got, want)
		}
	}
}
