package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/request"
)

// docs/design/threat-model.md states this limit. An order is sealed, and no slice has it when every operator comes to refuse it.
func TestYesesOutlastAnAccountByMinutesAtMost(t *testing.T) {
	for cut, issued := range map[time.Duration]bool{2 * time.Second: true, 6 * time.Minute: false} {
		c := newCast(t, hourly, 4)
		all := c.newest.Everyone()
		c.op(1).issue()
		c.lose = dropping(all, all, message.SliceSeal, message.SliceProposal)
		id := c.op(2).submit(c.order())
		c.expect(id, c.founding.Tick()/2, Sealed)
		for _, a := range c.actors {
			a.refuses = request.Refusal(request.Unauthorized, 0, "the account is deactivated")
		}
		c.lose = dropping(all, all)
		c.wait(cut)
		c.lose = nil
		if c.wait(time.Minute); (c.last(id).Stage == Complete) != issued {
			t.Errorf("after a cut of %v the order is %v", cut, c.last(id).Stage)
		}
	}
}
