//go:build drill

package upgrade

import (
	"errors"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// A ballot is what one operator's write-ahead log says of the slices.
type ballot struct {
	sealed  uint64              // the first whose proposal has a seal, or zero
	locked  map[uint64]mtc.Hash // the heads that it has precommitted
	decided map[uint64]*message.Outcome
}

func (c consortium) readBallot(n *cluster.Node) ballot {
	b := ballot{locked: map[uint64]mtc.Hash{}, decided: map[uint64]*message.Outcome{}}
	check(c.T, wal.Inspect(filepath.Join(n.Data, "wal"), func(folder wal.FS) error {
		log, err := wal.Open(folder, func(e wal.Entry, load func() ([]byte, error)) error {
			if kind := message.Kind(e.Tag); kind != message.SliceVotes && kind != message.SliceDecided && kind != message.SliceBody {
				return nil
			}
			raw, err := load()
			if err != nil {
				return err
			}
			m, err := message.ParseSliced(c.Policy, raw)
			if err != nil {
				return err
			}
			switch body := m.Body.(type) {
			case *message.Outcome:
				b.decided[body.Change.Number] = body
			case *apply.Proposal:
				if b.sealed == 0 && len(body.Seals) > 0 {
					b.sealed = body.Number
				}
			case agree.Votes:
				for _, v := range body {
					if v.Operator == n.Number && v.Step == agree.Precommit && !v.Value.IsNil() {
						b.locked[v.Slice] = v.Value.Window
					}
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		return log.Close()
	}))
	return b
}

// finishALockedSlice upgrades while a quorum is locked on a slice that enters an order, and nobody has decided it.
// The new rules would give that slice another head.
func (b builds) finishALockedSlice(t *testing.T) {
	c := b.found(t, `consortium = { operators = 4, period = "1h", mirrors = 0 }`)
	o := c.newOwner()
	ready := o.validate(c.register(c.Operator(1), o.key))
	for _, n := range c.Operators {
		n.SetSyncDelay(time.Second / 2) // for which a precommit is written, and has not left
	}
	var finalize sync.WaitGroup
	finalize.Go(func() { _ = ready.account.Finalize(t.Context(), ready.Order, c.newKey()) }) // Its door dies.
	var slice uint64                                                                         // An empty one may come first, while the slow disks hold the seal up.
	var head mtc.Hash
	c.await(func() error {
		locked := 0
		for _, n := range c.Operators {
			if b := c.readBallot(n); b.sealed > 0 && b.locked[b.sealed] != (mtc.Hash{}) {
				slice, head, locked = b.sealed, b.locked[b.sealed], locked+1
			}
		}
		if locked < c.Policy.Quorum {
			return errors.New("no quorum has precommitted")
		}
		return nil
	})
	for _, n := range c.Operators {
		n.Kill()
		n.SetSyncDelay(0)
	}
	finalize.Wait()
	for _, n := range c.Operators {
		if c.readBallot(n).decided[slice] != nil {
			t.Logf("%s had decided the slice", n.Name)
		}
	}

	c.install(b.current)
	c.start(c.Operators...)
	o.verify(o.collect(ready))
	o.verify(o.collect(o.finalize(o.validate(ready.account))))
	for _, n := range c.Operators {
		c.await(func() error {
			if d := c.readBallot(n).decided[slice]; d == nil || d.Head != head || len(d.Change.Records) != 1 {
				return errors.New(n.Name + " has not decided the head that was locked, with the order's entry")
			}
			return nil
		})
	}
}
