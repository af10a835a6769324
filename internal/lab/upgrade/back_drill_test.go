//go:build drill

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/log/logclient"
)

// cutInAClose has the release take requests, and lose its power at a step of a close. It returns that batch.
func (b builds) cutInAClose(t *testing.T, step scenario.Step) (*owner, []receipt, uint64) {
	const batch = 2
	c := b.found(t, fmt.Sprintf(`
event = [{ action = "power-cut", operators = [1, 2, 3, 4], batch = %d, when = %q }]
consortium = { operators = 4, period = "6s", lifetime = 48 }
load = { batches = 4 }`, batch, step))
	o := c.newOwner()
	receipts := o.submit(c.Operator(1))
	c.Play(t.Context())
	c.install(b.current)
	c.start(c.Operators...)
	return o, receipts, batch
}

// wantSlicesAfter waits for a window of format 3, and wants a batch to be of an earlier one.
func (c consortium) wantSlicesAfter(batch uint64) {
	c.awaitWindow(c.Operator(1), c.Policy.OpenBatch(time.Now()))
	source, err := logclient.New(c.Operator(1).URL, c.Policy, nil)
	check(c.T, err)
	view, err := source.View(c.Context())
	check(c.T, err)
	if view[0].Boundary3 <= batch {
		c.Errorf("the release had agreed on batch %d, and format 3 begins at %d", batch, view[0].Boundary3)
	}
	c.awaitRun(append([]string{"audit", "--policy", c.PolicyPath}, c.URLs()...)...)
}

// allHaveVoted waits until all say so, or one is ready.
func (c consortium) allHaveVoted() (all bool) {
	c.await(func() (waiting error) {
		for _, n := range c.Operators {
			health, err := n.Health(c.Context())
			said := fmt.Sprintf("%+v", health)
			if _, absent := os.Stat(filepath.Join(n.Data, "wal", "ready")); absent == nil || strings.Contains(said, "this one is ready") {
				return nil
			}
			if !strings.Contains(said, "has voted on that batch's close") {
				waiting = fmt.Errorf("%s has neither voted nor is ready: %s, %w", n.Name, said, err)
			}
		}
		all = waiting == nil
		return waiting
	})
	return all
}

// goBackForAClose upgrades after all have precommitted. The batch may be decided, and only the release can tell.
func (b builds) goBackForAClose(t *testing.T) {
	o, receipts, batch := b.cutInAClose(t, scenario.Precommitted)
	for tries := 1; !o.allHaveVoted(); tries++ { // After a stall, some precommit for no value.
		if tries == 3 {
			t.Fatal("operators that had precommitted are ready")
		}
		o.stop(o.Operators...)
		o, receipts, batch = b.cutInAClose(t, scenario.Precommitted)
	}
	o.stop(o.Operators...)
	o.install(b.release)
	o.start(o.Operators...)
	o.cutBetweenCloses(o.Operators, func() { receipts = append(receipts, o.submit(o.Operator(2))...) })
	o.install(b.current)
	o.start(o.Operators...)
	o.wantSlicesAfter(batch)
	o.verify(o.wantOutcomes(o.Operators, receipts))
}

// finishADecidedClose upgrades after all have recorded a window, and before any has signed it.
func (b builds) finishADecidedClose(t *testing.T) {
	o, receipts, batch := b.cutInAClose(t, scenario.Recorded)
	o.wantSlicesAfter(batch)
	o.verify(o.wantOutcomes(o.Operators, receipts))
}
