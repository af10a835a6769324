package lane_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func newPool(p *policy.Policy) *lane.Pool {
	return lane.NewPool(p, func(request.ID) bool { return false })
}

func parcelOf(p *policy.Policy, batch uint64, first, count int) *lane.Parcel {
	var requests []*request.Request
	for i := range count {
		requests = append(requests, lanetest.Request(batch, first+i))
	}
	return lanetest.Parse(p, lanetest.Parcel(batch, 0, requests...))
}

func holding(parcel *lane.Parcel) lane.Record {
	return lane.Record{Operator: 2, Batch: parcel.Batch, Holds: []lane.ParcelRef{parcel.Ref()}, Yes: parcel.IDs}
}

func TestChainCompletesWithItsLastPart(t *testing.T) {
	p := consortium()
	for seed := range uint64(50) {
		pool, parts := newPool(p), []func() []*lane.Link{}
		var tip *lane.Record
		for i := range 3 {
			parcel := parcelOf(p, 0, i, 1)
			record := lanetest.Record(p, tip, holding(parcel))
			tip, parts = record, append(parts,
				func() []*lane.Link { return pool.AddParcel(parcel) }, func() []*lane.Link { return pool.AddRecord(record) })
		}
		var order []int
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(parts)) {
			if pool.Complete(tip.Name) != nil {
				t.Fatalf("seed %d: complete with a part missing", seed)
			}
			for _, link := range parts[i]() {
				order = append(order, link.Seq)
			}
		}
		if got := pool.Tip(2, 0); got.Name != tip.Name || got.Load.Held != 3 || !slices.Equal(order, []int{0, 1, 2}) {
			t.Fatalf("seed %d: completed %v, up to %+v", seed, order, got)
		}
	}
}

func TestLyingRecordsNeverComplete(t *testing.T) {
	p := consortium()
	for name, lie := range map[string]func(c *lane.Record, large *lane.Parcel){
		"no lie":            func(*lane.Record, *lane.Parcel) {},
		"another's parent":  func(c *lane.Record, _ *lane.Parcel) { c.Operator = 3 },
		"the lane before":   func(c *lane.Record, _ *lane.Parcel) { c.Batch = 1 },
		"a skipped place":   func(c *lane.Record, _ *lane.Parcel) { c.Seq = 2 },
		"a false cost":      func(c *lane.Record, _ *lane.Parcel) { c.Holds[0].Cost = 0 },
		"more than the cap": func(c *lane.Record, large *lane.Parcel) { c.Holds[0] = large.Ref() },
	} {
		pool, small, large := newPool(p), parcelOf(p, 0, 0, 1), parcelOf(p, 0, 1, 16)
		first := lanetest.Record(p, nil, holding(large))
		second := lanetest.Record(p, first, holding(small))
		lie(second, large)
		second.Sign(p, lanetest.Unsigned)
		pool.AddParcel(small)
		pool.AddParcel(large)
		pool.AddRecord(first)
		if complete := len(pool.AddRecord(second)) > 0; complete != (name == "no lie") {
			t.Errorf("%s: complete is %t", name, complete)
		}
	}
}

func TestForksShareTheCapAndYieldToOwnChain(t *testing.T) {
	p := consortium()
	pool, large := newPool(p), parcelOf(p, 0, 0, 16)
	pool.AddParcel(large)
	own := lanetest.Record(p, nil, lane.Record{Operator: 2, Holds: []lane.ParcelRef{large.Ref()}})
	pool.Write(own)

	fork := lanetest.Record(p, nil, holding(large))
	if rival, forked := pool.Rival(fork); !forked || rival != own.Name || pool.HasRoom(fork) {
		t.Errorf("forked is %t, and room is %t", forked, pool.HasRoom(fork))
	}
	pool.AddRecord(fork)
	pool.AddRecord(lanetest.Record(p, fork, lane.Record{}))
	if pool.Tip(2, 0).Name != own.Name || pool.At(large.Slots[0]).Yes != 0 {
		t.Error("a longer fork has displaced the chain that this process writes")
	}
}

func TestTrailFindsWhatIsMissing(t *testing.T) {
	p := consortium()
	pool, parcel := newPool(p), parcelOf(p, 0, 0, 1)
	chain := []*lane.Record{lanetest.Record(p, nil, lane.Record{Operator: 2})}
	for range 3 {
		chain = append(chain, lanetest.Record(p, chain[len(chain)-1], lane.Record{}))
	}
	tip := lanetest.Record(p, chain[3], holding(parcel))
	pool.AddRecord(chain[0])
	pool.AddRecord(tip)
	trail := pool.Trail(tip.Name)
	gap, _ := trail.Walk(10)
	if gap.Record != chain[3].Name || gap.Ancestors != 2 || !slices.Equal(slices.Collect(trail.Parcels(10)), tip.Holds) || !pool.Awaited(parcel.Ref()).Has(2) {
		t.Errorf("got %+v", gap)
	}
}

func TestTipOverTheCapHidesNoGap(t *testing.T) {
	p := consortium()
	pool, first := newPool(p), lanetest.Record(p, nil, holding(parcelOf(p, 0, 0, 16)))
	reported := lanetest.Record(p, first, lane.Record{})
	over := lanetest.Record(p, reported, holding(parcelOf(p, 0, 16, 16)))
	for _, c := range []*lane.Record{first, reported, over} {
		pool.AddRecord(c)
	}
	lacks := func(tip *lane.Record) []lane.ParcelRef {
		trail := pool.Trail(tip.Name)
		trail.Walk(10)
		return slices.Collect(trail.Parcels(10))
	}
	if hopeless, gap := lacks(over), lacks(reported); hopeless != nil || !slices.Equal(gap, first.Holds) {
		t.Errorf("got %+v, and then %+v", hopeless, gap)
	}
}

func TestPruneKeepsWhatALaterBatchNeeds(t *testing.T) {
	p := consortium()
	pool, old, named, carried := newPool(p), parcelOf(p, 0, 0, 1), parcelOf(p, 0, 1, 1), parcelOf(p, 0, 2, 1)
	for _, parcel := range []*lane.Parcel{old, named, carried} {
		pool.AddParcel(parcel)
	}
	pool.AddRecord(lanetest.Record(p, nil, holding(old)))
	pool.AddRecord(lanetest.Record(p, nil, lane.Record{Operator: 2, Batch: 1, Holds: []lane.ParcelRef{named.Ref()}}))
	pool.Prune(1, func(c *lane.Parcel) bool { return c == carried })
	for !pool.Sweep(1, func(lane.Slot) {}) {
	}
	for parcel, want := range map[*lane.Parcel]bool{old: false, named: true, carried: true} {
		if _, slot := pool.Find(parcel.IDs[0]); slot != want || (pool.Parcel(parcel.Name) != nil) != want {
			t.Errorf("parcel of %v: has a slot is %t, want %t", parcel.IDs, slot, want)
		}
	}
	if pool.Tip(2, 0) != nil || pool.Tip(2, 1) == nil {
		t.Error("the wrong lanes are left")
	}
}

func TestWhichForkIsFollowed(t *testing.T) {
	p := consortium()
	late := parcelOf(p, 0, 0, 1)
	first := lanetest.Record(p, nil, holding(late))
	fork := lanetest.Record(p, nil, lane.Record{Operator: first.Operator})
	longer := lanetest.Record(p, fork, lane.Record{Operator: first.Operator})
	for self, want := range map[int]*lane.Record{0: first, first.Operator: longer} {
		pool := newPool(p)
		pool.Self = self
		for _, c := range []*lane.Record{first, fork, longer} {
			pool.AddRecord(c)
		}
		// A restart may read the parcel last.
		if pool.AddParcel(parcelOf(p, 0, 0, 1)); pool.Tip(first.Operator, 0).Name != want.Name {
			t.Errorf("operator %d follows the other fork", self)
		}
	}
}
