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
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// A ballot is what one operator's write-ahead log says of the slices: the heads that it has precommitted, and those that it has decided.
type ballot struct{ locked, decided map[uint64]mtc.Hash }

func (c consortium) readBallot(n *cluster.Node) ballot {
	b := ballot{map[uint64]mtc.Hash{}, map[uint64]mtc.Hash{}}
	check(c.T, wal.Inspect(filepath.Join(n.Data, "wal"), func(folder wal.FS) error {
		log, err := wal.Open(folder, func(e wal.Entry, load func() ([]byte, error)) error {
			if kind := message.Kind(e.Tag); kind != message.SliceVotes && kind != message.SliceDecided {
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
				b.decided[body.Change.Number] = body.Head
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
	const slice = 1 // An idle log has none before its first close.
	c := b.found(t, `consortium = { operators = 4, period = "1h", mirrors = 0 }`)
	o := c.newOwner()
	ready := o.validate(c.register(c.Operator(1), o.key))
	for _, n := range c.Operators {
		n.SetSyncDelay(time.Second / 2) // for which a precommit is written, and has not left
	}
	var finalize sync.WaitGroup
	finalize.Go(func() { _ = ready.account.Finalize(t.Context(), ready.Order, c.newKey()) }) // Its door dies.
	var head mtc.Hash
	c.await(func() error {
		locked := 0
		for _, n := range c.Operators {
			if h, ok := c.readBallot(n).locked[slice]; ok {
				head, locked = h, locked+1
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
		if len(c.readBallot(n).decided) > 0 {
			t.Logf("%s had decided the slice", n.Name)
		}
	}

	c.install(b.current)
	c.start(c.Operators...)
	o.verify(o.collect(ready))
	o.verify(o.collect(o.finalize(o.validate(ready.account))))
	for _, n := range c.Operators {
		c.await(func() error {
			if c.readBallot(n).decided[slice] != head {
				return errors.New(n.Name + " has not decided the head that was locked")
			}
			return nil
		})
	}
}
