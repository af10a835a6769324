package operator

import (
	"context"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/policy"
)

// idleOperator has been opened on an empty disk, and never run. Its node knows of so many windows.
func idleOperator(t *testing.T, p *policy.Policy, resolver string, windows uint64) *Operator {
	c := configure(t, p.At(0))
	c.Validation.Resolver = resolver
	o := open(t, c)
	o.space.level.Store(int32(roomy))
	ended, end := context.WithCancel(t.Context())
	end()
	s := &session{Operator: o, ctx: ended}
	s.view.Store(&node.Summary{Policy: p, Windows: windows})
	o.session.Store(s)
	return o
}

func TestTheNodeIsToldWhyNoYesCanFollow(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	for windows, lacks := range map[uint64]bool{1: false, 2: true} {
		o := idleOperator(t, p, "127.0.0.1:1", windows)
		if l, failing := o.load(), o.currentHealth().Failing; l.LacksLists != lacks || l.CannotVisit || (failing == "copy of the log") != lacks {
			t.Errorf("with none of %d lists, it lacks some: %t, cannot visit: %t, and its health names %q", windows, l.LacksLists, l.CannotVisit, failing)
		}
	}
	if l := idleOperator(t, p, "", 0).load(); !l.CannotVisit || !l.DiskFails {
		t.Errorf("with no checker it cannot visit: %t; with its accounts closed its disk fails: %t", l.CannotVisit, l.DiskFails)
	}
}

func TestAnOperatorWhoseNodeHasStoppedSaysWhatItHasPublished(t *testing.T) {
	p, keys := policytest.New(policy.Policy{}, 4)
	o, author := idleOperator(t, p, "127.0.0.1:1", 0), &history.Author{Policy: p, Keys: keys}
	bundles := author.Next(0)
	if err := author.Publish(o.store, author.Window, bundles, p.Members()); err != nil {
		t.Fatal(err)
	}
	if got := o.currentHealth().Published; got != 1 {
		t.Errorf("it says %d", got)
	}
}

func TestAnOperatorWithoutItsKeysInForceIsFailing(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	ca.Amend([]policytest.Change{policytest.Rotate(1)})
	for windows, want := range map[uint64]string{ca.Policy.First() - 1: "", ca.Policy.First(): "signing key"} {
		if got := idleOperator(t, ca.Policy, "127.0.0.1:1", windows).currentHealth().Failing; got != want {
			t.Errorf("after %d windows its health names %q, want %q", windows, got, want)
		}
	}
}
