//go:build drill

package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/window"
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

// readClose reports, from the release's write-ahead log, whether an operator has voted on a batch only for no value, and whether it has decided it.
func (c consortium) readClose(n *cluster.Node, batch uint64) (abstained, decided bool) {
	const tagVotes, tagDecided = 6, 14
	var forNone, forValue bool
	check(c.T, wal.Inspect(filepath.Join(n.Data, "wal"), func(folder wal.FS) error {
		log, err := wal.Open(folder, func(e wal.Entry, load func() ([]byte, error)) error {
			raw, err := load()
			switch _, body, _ := message.Split(raw); e.Tag {
			case tagDecided:
				w, err := window.Parse(c.Policy, wire.NewReader(body).Bytes())
				decided = err == nil && w.Number == batch
				return err
			case tagVotes:
				votes, err := agree.ParseVotes(c.Policy, body)
				for _, v := range votes {
					if v.Operator == n.Number && v.Batch == batch {
						forNone, forValue = forNone || v.Value.IsNil(), forValue || !v.Value.IsNil()
					}
				}
				return err
			}
			return err
		})
		if err != nil {
			return err
		}
		return log.Close()
	}))
	return forNone && !forValue, decided
}

// isLocked is false only if the disks show that a stall had an operator vote for no value, or that enough have decided to finish the batch.
func (c consortium) isLocked(batch uint64) bool {
	deciders := 0
	for _, n := range c.Operators {
		abstained, decided := c.readClose(n, batch)
		if decided {
			deciders++
		}
		if abstained || deciders > c.Policy.Faults() {
			c.Logf("the close is not locked: %s voted for no value: %t; %d have decided", n.Name, abstained, deciders)
			return false
		}
	}
	return true
}

// goBackForAClose upgrades after all have precommitted. The batch may be decided, and only the release can tell.
func (b builds) goBackForAClose(t *testing.T) {
	o, receipts, batch := b.cutInAClose(t, scenario.Precommitted)
	for tries := 1; !o.isLocked(batch); tries++ {
		if tries == 3 {
			t.Fatal("three closes in a row were not cut while they were locked")
		}
		o, receipts, batch = b.cutInAClose(t, scenario.Precommitted)
	}
	o.start(o.Operators...)
	for _, n := range o.Operators {
		o.awaitHealth(n, "has voted on that batch's close")
		if _, err := os.Stat(filepath.Join(n.Data, "wal", "ready")); err == nil {
			t.Fatalf("%s has pledged", n.Name)
		}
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
	o.start(o.Operators...)
	o.wantSlicesAfter(batch)
	o.verify(o.wantOutcomes(o.Operators, receipts))
}
