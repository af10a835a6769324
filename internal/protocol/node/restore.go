package node

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/window"
)

// Saved is the last decision that a node has written. It is zero if there is none.
type Saved struct {
	Decision  *message.Decision
	History   tally.History  // [tally.HistoryLength] lists, ending with the decision's
	Published *window.Signed // the last that was written, if any
	Waited    message.Wait   // likewise
}

// Restore starts a node from what it has written. The caller's replay gives it
// the lanes of batches from floor on, the parcels that those or the last list
// name, and then the agreement since the decision, each in the order of writing.
// They go to the code that takes messages from peers.
func Restore(c Config, clock time.Time, saved Saved, replay func(floor uint64, add func(*message.Message)) error) (*Node, error) {
	n := newNode(c, clock)
	n.restoring, n.closer.patience.noted = true, saved.Waited
	if saved.Decision != nil {
		n.decide(saved.Decision, saved.History)
	}
	if s := n.signer; saved.Published != nil {
		s.published, s.signers = saved.Published, saved.Published.Signers()
		s.served, s.outcomes = s.head.Number, s.history[:len(s.history)-1]
		n.catchup.receiveWindow(saved.Published)
	}
	n.amender.enter()
	if err := replay(n.signer.floor(), func(m *message.Message) { n.Receive(0, m) }); err != nil {
		return nil, err
	}
	n.restoring = false
	n.amender.recall()
	n.Log.Info("restored", "batch", n.signer.next(), "parcels", len(n.lanes.parcels))
	return n, nil
}
