package operator

import (
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/policy"
)

// idleOperator has been opened on an empty disk, and never run. Its slicer knows of so many windows.
func idleOperator(t *testing.T, p *policy.Policy, resolver string, windows uint64) *Operator {
	c := configure(t, p.At(0))
	c.Validation.Resolver = resolver
	o := open(t, c)
	o.space.level.Store(int32(roomy))
	o.standing.Store(&slicehost.View{Summary: slicer.Summary{Policy: p, Windows: windows}})
	logtest.Must(t, o.openACME())
	close(o.started)
	return o
}

func TestPeersAreToldThatNoYesCanFollow(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	for windows, lacks := range map[uint64]bool{0: false, 1: true} {
		o := idleOperator(t, p, "127.0.0.1:1", windows)
		if !o.isUnable() {
			t.Error("it is able with its accounts closed")
		}
		runAccounts(t, o)
		if failing := o.currentHealth().Failing; o.isUnable() != lacks || (failing == "copy of the log") != lacks {
			t.Errorf("with none of %d lists, it is unable: %t, and its health names %q", windows, o.isUnable(), failing)
		}
	}
}

func runAccounts(t *testing.T, o *Operator) {
	var running sync.WaitGroup
	running.Go(func() { _ = o.acme.Run(t.Context()) })
	t.Cleanup(running.Wait)
	logtest.Eventually(t, "the accounts are open", func() bool { return !o.acme.Accounts.Unreadable() })
}

func TestAnOperatorWhoseSlicerHasStoppedSaysWhatItHasPublished(t *testing.T) {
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
	for windows, want := range map[uint64]string{ca.Policy.First() - 1: "copy of the log", ca.Policy.First(): "signing key"} {
		if got := idleOperator(t, ca.Policy, "127.0.0.1:1", windows).currentHealth().Failing; got != want {
			t.Errorf("after %d windows its health names %q, want %q", windows, got, want)
		}
	}
}
