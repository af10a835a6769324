package slicer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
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

// withLongGap returns a cast whose operator 7 starts without the records of batch 0, which are seven pages that all can serve.
func withLongGap(t *testing.T) *cast {
	c := newCast(t, policy.Policy{Instant: true, Period: time.Minute}, 7)
	for range 6 {
		c.op(1).event(func(machine *Machine) {
			for range pageRecords - 1 {
				machine.Submit(c.request(), c.newest.Everyone())
			}
		})
		c.wait(2 * time.Second)
	}
	c.passClose()
	c.wait(time.Second)
	a := c.op(7)
	tiles, before, chain := map[uint64][]apply.Record{}, map[uint64]mtc.Hash{}, mtc.Hash{}
	for slice := range a.windows[0].Closing.Number {
		for _, r := range a.steps[slice+1].Change.Records {
			if r.Index%bundle.Width == 0 {
				before[r.Index/bundle.Width] = chain
			}
			tiles[r.Index/bundle.Width], chain = append(tiles[r.Index/bundle.Width], r), apply.ChainEntries(c.newest, chain, r)
		}
	}
	for _, other := range c.actors {
		other.tiles, other.before = tiles, before
	}
	a.crash()
	a.gap = apply.Gap{To: 1, End: a.windows[0].Size}
	a.boot()
	return c
}

func TestPagesAreAskedOfSeveralPeersAtOnce(t *testing.T) {
	c := withLongGap(t)
	// Each peer reads only when the test lets it, which stands for a round trip.
	reading, asks := false, 0
	for _, a := range c.actors {
		a.stalls = func(task Task) bool { return is[*Recall](task) && !reading }
	}
	c.lose = func(from, _ int, m *message.Message) bool {
		if r, ok := m.Body.(*message.Recall); ok && from == 7 && r.Kind == message.SliceRecords {
			asks++
		}
		reading = reading && m.Kind != message.SliceRecords
		return false
	}
	trips := 0
	for ; !c.op(7).gap.IsEmpty() && trips < 20; trips++ {
		c.wait(200 * time.Millisecond)
		reading = true
		c.settle()
	}
	if trips > 4 || asks != 7 {
		t.Errorf("seven pages took %d round trips and %d questions", trips, asks)
	}
}

func TestFewerPagesAreAskedForAtOnceWhileTheyComeLate(t *testing.T) {
	c := withLongGap(t)
	answered := map[message.Recall]bool{}
	c.lose = func(_, _ int, m *message.Message) (first bool) {
		if r, ok := m.Body.(*message.Records); ok {
			first, answered[r.Asked] = !answered[r.Asked], true
		}
		return first
	}
	var b *backfill
	c.op(7).event(func(machine *Machine) { b, machine.backfill.ahead = machine.backfill, 5 })
	if c.wait(10 * time.Second); !c.op(7).gap.IsEmpty() || b.ahead > 1 {
		t.Errorf("it lacks %+v, and would ask for %d more pages at once", c.op(7).gap, b.ahead)
	}
}

func TestFalsePagesForLaterDoNotKeepOutTheTrueOnes(t *testing.T) {
	c := withLongGap(t)
	c.lose = func(from, _ int, m *message.Message) bool {
		if r, ok := m.Body.(*message.Records); ok && from <= 2 {
			r.Page.Records[0].Door++
		}
		return false
	}
	if c.wait(2 * time.Second); !c.op(7).gap.IsEmpty() {
		t.Errorf("it still lacks %+v", c.op(7).gap)
	}
}

// A tiled archive has one batch's records, from index [bundle.Width] on.
type tiled struct {
	Archive
	policy  *policy.Policy
	records []apply.Record
}

func (a tiled) Tile(number uint64) (mtc.Hash, []apply.Record, error) {
	if number == 0 {
		return mtc.Hash{}, nil, nil
	}
	first := int(number-1) * bundle.Width
	return apply.ChainEntries(a.policy, mtc.Hash{}, a.records[:first]...), a.records[first:min(first+bundle.Width, len(a.records))], nil
}

func TestPagesOfLargeRecordsAreBoundedAndJoinUp(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	large := sealtest.Item(p, 0, 0).Request
	for i := range 99 {
		large.Names = append(large.Names, fmt.Sprintf("z%02d.%stest", i, strings.Repeat(strings.Repeat("a", 60)+".", 2)))
	}
	a := tiled{policy: p}
	for i := range uint64(800) {
		a.records = append(a.records, apply.Record{Request: large, Index: bundle.Width + i})
	}
	chain, end, pages := apply.ChainEntries(p, mtc.Hash{}, a.records...), uint64(bundle.Width+800), 0
	for ; chain != (mtc.Hash{}); pages++ {
		task := &Recall{policy: p, asked: message.Recall{Kind: message.SliceRecords, From: 1, To: end}}
		err := task.readRecords(a, end, nil)
		m, parsing := message.ParseSliced(p, task.answer)
		if err = errors.Join(err, parsing); err != nil || len(task.answer) > pageOfRecordsSize+request.MaxSize {
			t.Fatalf("a page of %d bytes: %v", len(task.answer), err)
		}
		page := m.Body.(*message.Records).Page
		if len(page.Records) == 0 || apply.ChainEntries(p, page.Before, page.Records...) != chain {
			t.Fatalf("the page before index %d does not lead to the one after", end)
		}
		chain, end = page.Before, page.Records[0].Index
	}
	if pages != 3 || end != bundle.Width {
		t.Errorf("%d pages reach index %d", pages, end)
	}
}

// paged has one batch's grants.
type paged struct {
	Archive
	policy *policy.Policy
	grants []apply.Grant
}

func (a paged) Grants(_, page uint64) (apply.GrantRun, error) {
	first := int(page) * apply.GrantsPerPage
	return apply.GrantRun{Before: apply.GrantChain{}.With(a.policy, a.grants[:first]...), Grants: a.grants[first:min(first+apply.GrantsPerPage, len(a.grants))]}, nil
}

func TestPagesOfGrantsAreBoundedAndJoinUp(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 4)
	a := paged{policy: p, grants: make([]apply.Grant, mostGrantsSent+300)}
	pages := 0
	for chain := (apply.GrantChain{}).With(p, a.grants...); chain.Count > 0; pages++ {
		task := &Recall{policy: p, asked: (&backfill{gap: apply.Gap{To: 1, Grants: chain}}).wanted()}
		err := task.readGrants(a, nil)
		m, parsing := message.ParseSliced(p, task.answer)
		if err = errors.Join(err, parsing); err != nil || len(task.answer) > pageSize {
			t.Fatalf("a page of %d bytes: %v", len(task.answer), err)
		}
		run := m.Body.(*message.Records).Page.Grants
		if len(run.Grants) == 0 || run.End(p) != chain {
			t.Fatalf("the page before grant %d does not lead to the one after", chain.Count)
		}
		chain = run.Before
	}
	if pages != 2 {
		t.Errorf("it takes %d pages", pages)
	}
}
