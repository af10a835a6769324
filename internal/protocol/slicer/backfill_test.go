package slicer

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// withGap returns a cast whose operator 4 starts without the records of batch 0, which only operator 3 can serve.
func withGap(t *testing.T) (*cast, *message.Records) {
	c := newCast(t, policy.Policy{Instant: true, Period: 10 * time.Second}, 4)
	c.op(1).issue()
	c.op(2).issue()
	c.passClose()
	c.wait(time.Second)
	a, size := c.op(4), c.op(4).windows[0].Size
	page := apply.Page{Opening: a.openings[0]}
	for slice := range a.windows[0].Closing.Number {
		page.Records = append(page.Records, a.steps[slice+1].Change.Records...)
	}
	c.op(3).tiles = map[uint64][]apply.Record{size / bundle.Width: page.Records}
	a.crash()
	a.gap = apply.Gap{To: 1, End: size}
	a.boot()
	return c, &message.Records{Asked: message.Recall{Kind: message.SliceRecords, From: 1, To: size}, Page: page}
}

func TestAnOperatorIsForgetfulUntilItsGapIsFilled(t *testing.T) {
	c, _ := withGap(t)
	c.lose = dropping(set(3), set(4), message.SliceRecords)
	c.wait(time.Second)
	for range 4 {
		c.op(4).issue()
	}
	if !c.op(4).summary().Forgetful {
		t.Error("it trusts itself without the records")
	}
	c.lose = nil
	if c.wait(10 * time.Second); c.op(4).summary().Forgetful || !c.op(4).gap.IsEmpty() {
		t.Errorf("it still lacks %+v", c.op(4).gap)
	}
}

func TestAFloodOfFalsePagesCostsOneCheckForEachAsk(t *testing.T) {
	c, lie := withGap(t)
	lie.Page.Records = slices.Clone(lie.Page.Records)
	lie.Page.Records[0].Door++
	checks, asks := 0, 0
	c.op(4).stalls = func(task Task) bool {
		if b, ok := task.(*Backfill); ok && b.page != nil {
			checks++
		}
		return false
	}
	c.lose = func(from, _ int, m *message.Message) bool {
		if from == 4 && m.Kind == message.SliceRecall {
			asks++
		}
		return from == 3 && m.Kind == message.SliceRecords
	}
	flood := func() {
		for range 300 {
			c.forge(1, 4, message.SliceRecords, lie)
			c.wait(10 * time.Millisecond)
		}
	}
	if flood(); checks == 0 || checks > asks || c.op(4).gap.IsEmpty() {
		t.Fatalf("after %d asks and %d checks it lacks %+v", asks, checks, c.op(4).gap)
	}
	c.lose = nil
	if flood(); !c.op(4).gap.IsEmpty() {
		t.Error("the flood has kept out the true page")
	}
}
