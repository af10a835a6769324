package slicer

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

func TestPagesComeFromSeveralPeersAtOnceAndInAnyOrder(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.op(7).crash()
	for range 15 {
		c.op(1).issue()
	}
	var asked []uint64
	var peers policy.Set
	c.lose = func(_, to int, m *message.Message) bool {
		r, ok := m.Body.(*message.Recall)
		if ok = ok && r.Kind == message.SliceChanges; ok {
			asked, peers = append(asked, r.From), peers.With(to)
		}
		return ok && len(asked) == 1
	}
	c.op(7).boot()
	if c.wait(3 * time.Second); c.op(7).summary().Applied != 15 || !slices.Equal(asked, []uint64{1, 4, 8, 12, 1}) || peers.Len() < pagesAtOnce {
		t.Errorf("it has slice %d, after asking %v for the pages from %v", c.op(7).summary().Applied, peers, asked)
	}
}

func TestALiarsPagesTakeLittleRoomAndHideNoNextOne(t *testing.T) {
	var ps pages
	for number := range uint64(100) {
		ps.add(page{from: 7, links: message.Changes{{Change: &apply.Change{Number: number + 1}}}})
	}
	if wanted := ps.wanted(1, 100); len(ps.waiting) > pagesKept || wanted[0].From != 1 {
		t.Errorf("%d pages wait, and it wants %+v", len(ps.waiting), wanted)
	}
}
