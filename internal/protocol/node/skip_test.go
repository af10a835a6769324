package node

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A peer answers in order, so the lists would come behind lanes that the skip drops.
func TestOutcomeListsComeBeforeLanesInASkip(t *testing.T) {
	for name, c := range map[string]struct {
		windows           uint64
		recovered, atOnce bool
	}{
		"an empty disk":      {windows: 1, atOnce: true},
		"two batches behind": {windows: 2, recovered: true, atOnce: true},
		"one batch behind":   {windows: 1, recovered: true},
	} {
		s := newStage(t, policy.Policy{Period: 6 * time.Second})
		if c.recovered {
			s.recover()
		}
		var w *window.Window
		var last mtc.Hash
		lists := map[mtc.Hash][]byte{}
		for batch := range c.windows {
			l := tally.Empty(s.Policy, batch, last, mtc.Edge{})
			last, w = l.Name, window.Next(s.Policy, w, mtc.Subtree{Hash: mtc.Root(nil)}, mtc.Edge{}, mtc.Hash{}, l.Name)
			lists[last] = message.Join(message.Header, l.Marshal())
		}
		tip := s.chain(0, 1).Name
		s.tips[2] = []message.Tip{{Operator: liar, Name: tip}}
		s.Receive(2, &message.Message{Body: &window.Signed{Window: w}})
		var lane, list bool
		watch := func() {
			for _, fetched := range s.fetched {
				for _, wanted := range fetched {
					lane, list = lane || wanted.Name == tip, list || wanted.Name == last
				}
			}
		}
		if s.run(catchupGrace*3/4, watch); list != c.atOnce || lane == c.atOnce {
			t.Errorf("%s: it asks for the list: %t, and for the lane: %t", name, list, lane)
		}
		for peer := range s.has {
			s.has[peer] = lists
		}
		if s.run(10*time.Second, watch); s.signer.next() != c.windows || !lane {
			t.Errorf("%s: it ends at batch %d, and has asked for the lane: %t", name, s.signer.next(), lane)
		}
	}
}
