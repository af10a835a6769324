package upgrade_test

import (
	"io"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Operators 2 and 3 have staged and signed the batch, so the signature of 1 would publish it.
func TestOneThatUpgradedEarlySignsNoForgedBatch(t *testing.T) {
	for name, forged := range map[string]forgery{
		"nothing":          {},
		"the log's root":   {window: func(w *window.Window) { w.Root[0]++ }},
		"an earlier batch": {window: func(w *window.Window) { w.Batches[0].Hash[0]++ }},
		"the last window":  {window: func(w *window.Window) { w.Previous[0]++ }},
		"the validity": {entry: func(p *policy.Policy, subject []byte) []byte {
			return p.Template(100).AppendEntry(nil, subject, uint64(p.Members()))
		}},
	} {
		inWorld(t, func(w *world) {
			w.decide(w.hold("old", 1, 2, 3).as(tally.Included))
			w.publish(1, 2, 3)
			time.Sleep(w.Policy.Period + time.Second)
			h := w.pass(w.hold("any", 1, 2, 3), 1)
			w.leave(1)
			all := w.operators
			w.operators, w.forge = all[1:3], forged
			w.decide(h.as(tally.Included))
			w.operators = all
			w.leave(2, 3)
			w.start(all[:3]...)
			staged := all[0].log.WriteStaged(io.Discard, w.Window) == nil
			if sound := name == "nothing"; staged != sound || (all[0].log.Count() == 2) != sound {
				t.Errorf("with %s forged: staged is %t, with %d windows", name, staged, all[0].log.Count())
			}
		})
	}
}
