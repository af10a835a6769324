package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
)

func TestOneFalseAnnouncementDoesNotOutlastItsLiar(t *testing.T) {
	c := newCast(t, instant, 4)
	c.op(1).issue()
	ps := c.op(1).machine.peers
	lie := *ps.find(3).pulse
	lie.Synced = []message.Synced{{Number: 1 << 30}}
	ps.hear(ps.find(3), &lie)
	c.op(3).restart(newDisk())
	c.wait(10 * time.Second)
	c.op(1).issue()
	c.op(4).crash()
	c.wait(5 * time.Second)
	c.expect(c.op(1).submit(c.request()), 20*time.Second, Complete)
}
