package origins_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// A story makes slices, and remembers them.
type story struct {
	testing.TB
	*apply.State
	slices  []origins.Slice
	sites   int
	windows []*window.Window
	entries map[request.ID][]uint64
}

func newStory(t testing.TB) *story {
	p, _ := policytest.New(policy.Policy{WindowLength: 6, Instant: true}, 7)
	p.Period = origins.Retention / 4 // longer than any may be, so that so short a window outlasts that
	return &story{TB: t, State: apply.Found(p), entries: map[request.ID][]uint64{}}
}

func (s *story) next(c *apply.Change) {
	c.Number, c.Batch = s.Number()+1, s.Batch()
	var err error
	s.State, err = s.Next(c)
	logtest.Must(s, err)
	s.slices = append(s.slices, origins.Slice{Head: s.Head(), Change: c, Opening: s.Opening()})
}

func (s *story) close() {
	s.next(&apply.Change{Rules: seal.CurrentRules, Time: s.Policy().Close(s.Batch())})
	s.windows = append(s.windows, s.Window())
}

func (s *story) slice(items ...seal.Item) {
	c, index := &apply.Change{Rules: seal.CurrentRules, Time: s.Earliest()}, s.Size()
	for _, it := range items {
		r := apply.Record{Request: it.Request, ID: it.ID, Door: 1 + int(index%7), Stamp: s.Batch(), Validators: s.Policy().Members()}
		if it.Request.Revocation != nil {
			r.Revoked = it.Request.Revocation.List
		} else {
			r.Index, r.Related, index = index, sealtest.Entries(s.entries[r.ID]...), index+1
			s.entries[r.ID] = append(s.entries[r.ID], r.Index)
		}
		c.Records = append(c.Records, r)
	}
	s.next(c)
}

func (s *story) fresh(count int) (items []seal.Item) {
	for range count {
		items, s.sites = append(items, sealtest.Item(s.Policy(), s.sites, s.Batch())), s.sites+1
	}
	return items
}

// varied has slices that end inside, at and past the ends of tiles, repeated entries, and revocations.
func varied(t testing.TB) *story {
	s := newStory(t)
	first := s.fresh(3)
	s.slice(first...)
	s.slice()
	s.slice(append(s.fresh(252), first[0])...)
	s.slice(append(s.fresh(1), sealtest.Revocation(s.Policy(), 1, 0, 257, true))...)
	s.slice(append(s.fresh(529), first[2])...)
	s.close()
	s.close()
	s.slice(first[0], sealtest.Revocation(s.Policy(), 2, 2, 258, false))
	s.slice(s.fresh(2)...)
	return s
}

// check compares o with a plain reading of the slices that it says it has.
func (s *story) check(o *origins.Origins) {
	s.Helper()
	last, _ := o.Last()
	want := map[request.ID]origins.Found{}
	var revoked []apply.Record
	for _, slice := range s.slices[:last] {
		head, err1 := o.Head(slice.Head.Number)
		change, err2 := o.Change(slice.Head.Number)
		if !bytes.Equal(head, slice.Head.Marshal()) || !bytes.Equal(change, slice.Change.Marshal()) {
			s.Fatalf("slice %d is not as it was stored: %v", slice.Head.Number, errors.Join(err1, err2))
		}
		if opening, err := o.Opening(slice.Head.Batch); slice.Head.Closes() && !bytes.Equal(opening, slice.Opening) {
			s.Fatalf("the opening after batch %d is not as it was stored: %v", slice.Head.Batch, err)
		}
		for _, r := range slice.Change.Records {
			if r.Revoked != nil {
				want[r.ID], revoked = origins.Found{Granted: true}, append(revoked, r)
				continue
			}
			entry := origins.Entry{Batch: slice.Head.Batch, Index: r.Index, Door: r.Door, Validators: r.Validators}
			want[r.ID] = origins.Found{Entries: append(want[r.ID].Entries, entry)}
			if r.Index%256 > 5 && r.Index%256 < 253 {
				continue
			}
			for _, read := range []func(uint64) (apply.Record, error){o.RequestOf, o.FoundRequest} {
				if got, err := read(r.Index); err != nil || got.ID != r.ID || !slices.Equal(got.Request.Names, r.Request.Names) {
					s.Fatalf("entry %d has the request %v: %v", r.Index, got.ID, err)
				}
			}
		}
	}
	for id, f := range want {
		for i, e := range f.Entries {
			f.Entries[i].Revoked = slices.ContainsFunc(revoked, func(r apply.Record) bool { return r.Revoked.HasIndex(e.Index) })
		}
		if len(f.Entries) > 0 {
			s.checkRepeats(o, id, f.Entries[len(f.Entries)-1].Index)
		}
		if got, err := o.Find(id); err != nil || got.Granted != f.Granted || !slices.Equal(got.Entries, f.Entries) {
			s.Fatalf("after slice %d a request has %+v, want %+v: %v", last, got, f, err)
		}
	}
	if got := o.Listed(sha256.Sum256(sealtest.Key(1))); got != (len(revoked) > 0) || o.Listed(sha256.Sum256(sealtest.Key(2))) {
		s.Fatalf("after slice %d the listed keys are wrong", last)
	}
}

// checkRepeats checks that o has a request's entries up to an index, and none that are not the request's.
func (s *story) checkRepeats(o *origins.Origins, id request.ID, upTo uint64) {
	s.Helper()
	got, err := o.Repeats(id)
	all := s.entries[id]
	for _, index := range all {
		alone, upToIt := revocation.New([]revocation.Range{revocation.One(index)}, nil), revocation.New([]revocation.Range{{End: index + 1}}, nil)
		if (len(o.Parted(alone)) > 0) != got.HasIndex(index) || slices.Contains(o.Parted(upToIt), index) != (got.HasIndex(index) && index+1 < got.End()) {
			s.Fatalf("of %v, entry %d alone is parted in %v, and with all before it in %v", all, index, o.Parted(alone), o.Parted(upToIt))
		}
	}
	due := slices.DeleteFunc(slices.Clone(all), func(index uint64) bool { return index > upTo })
	if err != nil || got == nil && len(due) > 1 || got != nil && (got.Count() < uint64(len(due)) || got.Hash() != sealtest.Entries(all[:got.Count()]...).Hash()) {
		s.Fatalf("a request with the entries %v has %v: %v", due, slices.Collect(got.Ranges()), err)
	}
}

type disks [2]*simdisk.Disk

func newDisks(seed uint64) disks {
	return disks{simdisk.New(rand.New(rand.NewPCG(seed, 0))), simdisk.New(rand.New(rand.NewPCG(seed, 1)))}
}

func (s *story) open(d disks) *origins.Origins {
	s.Helper()
	o, err := origins.Open(s.Policy(), d[0], d[1])
	logtest.Must(s, err)
	return o
}

func TestSlicesAreFoundHoweverTheyAreGrouped(t *testing.T) {
	s := varied(t)
	for group := 1; group <= len(s.slices); group++ {
		d := newDisks(0)
		for end := group; end < len(s.slices)+group; end += group {
			o := s.open(d)
			logtest.Must(t, o.Append(0, s.slices[:min(end, len(s.slices))]...)) // a start repeats slices
			s.check(o)
		}
		o := s.open(d)
		s.check(o)
		if last, open := o.Last(); last != s.Number() || open != 2 {
			t.Errorf("it ends at slice %d, in batch %d", last, open)
		}
		for _, index := range []uint64{0, 255, s.slices[5].Head.Size, s.Size(), math.MaxUint64} {
			if _, err := o.RequestOf(index); !errors.Is(err, origins.ErrNotFound) {
				t.Errorf("index %d, which has no request, gave %v", index, err)
			}
		}
	}
}

// A failed mutation of a simulated disk may be lost, torn or stored.
func TestSlicesSurviveAFailureAtEveryWrite(t *testing.T) {
	s := varied(t)
	for seed := range uint64(4) {
		for which := range 2 {
			for call, struck := 0, true; struck; call++ {
				d := newDisks(seed + 4*uint64(call))
				o, promised, group := s.open(d), uint64(0), 1+seed/2*2
				d[which].Fail(call, math.MaxInt32)
				for struck = false; promised < s.Number() && !struck; {
					if struck = o.Append(0, s.slices[promised:promised+group]...) != nil; !struck {
						promised += group
					}
				}
				if d[which].Fail(0, 0); seed%2 == 0 {
					d[0].Crash()
					d[1].Crash()
				}
				o = s.open(d)
				if last, _ := o.Last(); last != promised && last != promised+group {
					t.Fatalf("it stored %d slices, and has %d", promised, last)
				}
				s.check(o)
				logtest.Must(t, o.Append(0, s.slices...))
				s.check(o)
			}
		}
	}
}

func TestOnlyASkipLeavesAGap(t *testing.T) {
	s, d := varied(t), newDisks(0)
	o := s.open(d)
	logtest.Must(t, o.Append(0, s.slices[0]))
	if err := o.Append(0, s.slices[7:]...); !errors.Is(err, origins.ErrBehind) {
		t.Fatalf("slices after a gap gave %v", err)
	}
	s.skip(o, 1)
	o = s.open(d)
	logtest.Must(t, o.Append(0, s.slices[7:]...))
	if o.Whole() != 2 {
		t.Errorf("after a skip to batch 2 it is whole from batch %d", o.Whole())
	}
	if opening, _ := o.Opening(1); !bytes.Equal(opening, s.slices[6].Opening) {
		t.Error("the opening that it skipped to is lost")
	}
	if _, err := o.RequestOf(s.Size() - 1); err != nil {
		t.Error(err)
	}
}

func TestDamageIsNeverTakenForAbsence(t *testing.T) {
	for table := range 2 {
		s, d := varied(t), newDisks(0)
		if table == 0 { // The records of an unfinished tile are in recent.
			s = newStory(t)
			s.slice(s.fresh(3)...)
		}
		o := s.open(d)
		logtest.Must(t, o.Append(0, s.slices[:min(len(s.slices), 3)]...))
		id := s.slices[0].Change.Records[1].ID
		names, _ := d[table].List()
		damaged := 0
		for offset := range int64(len(d[table].Snapshot()[names[0]])) / 16 {
			if d[table].Rot("", 0); table == 0 { // A record that has been read stays in memory.
				o = s.open(d)
			}
			d[table].Rot(names[0], 16*offset)
			f, err := o.Find(id)
			if errors.Is(err, wal.ErrDamaged) {
				damaged++
			} else if err != nil || len(f.Entries) != 1 || f.Entries[0].Index != 257 {
				t.Fatalf("with byte %d of table %d damaged, the request has %+v: %v", 16*offset, table, f, err)
			}
		}
		if damaged == 0 {
			t.Errorf("no damage was met in table %d", table)
		}
	}
}

func TestWhatOutlastsARequestDoesNotGrowWithSlices(t *testing.T) {
	const lifetime = 2
	var used [2][2]int64
	for i, slicesOfBatch := range []int{1, 256} {
		s, d := newStory(t), newDisks(0)
		o, twice := s.open(d), s.fresh(1)
		for batch := range uint64(12) {
			for range slicesOfBatch {
				s.slice(s.fresh(256 / slicesOfBatch)...)
			}
			if batch == 6 || batch == 7 {
				s.slice(twice...)
			}
			s.close()
			logtest.Must(t, o.Append(batch-min(batch, lifetime), s.slices...))
			if batch == 4 {
				used[i][0] = d[0].Used()
			}
		}
		if now := d[0].Used(); now > used[i][0]*11/10 {
			t.Errorf("the recent slices grew from %d bytes to %d", used[i][0], now)
		}
		used[i][1] = d[1].Used()
		for _, slice := range s.slices {
			for _, r := range slice.Change.Records[:min(len(slice.Change.Records), 1)] {
				if _, err := o.RequestOf(r.Index); (err == nil) != (slice.Head.Batch >= 6) {
					t.Fatalf("entry %d, of batch %d, gave %v", r.Index, slice.Head.Batch, err)
				}
			}
		}
		s.checkRepeats(o, twice[0].ID, math.MaxUint64)
	}
	// A run has a frame of 8 bytes, so there are at most that many for each entry.
	if used[1][1] > used[0][1]+8*6*256 {
		t.Errorf("the same entries take %d bytes in few slices, and %d in many", used[0][1], used[1][1])
	}
}

// A revocation can name thousands of neighbouring entries, and its door packs nothing while it looks them up.
func TestNeighbouringEntriesDoNotParseTheirTileAgain(t *testing.T) {
	s := newStory(t)
	s.slice(s.fresh(256)...)
	o, err := origins.Open(s.Policy(), simdisk.New(rand.New(rand.NewPCG(1, 1))), simdisk.New(rand.New(rand.NewPCG(1, 1))))
	logtest.Must(t, err)
	logtest.Must(t, o.Append(0, s.slices...))
	records := s.slices[0].Change.Records
	allocations := testing.AllocsPerRun(len(records)-1, func() {
		if got, err := o.RequestOf(records[0].Index); err != nil || got.ID != records[0].ID {
			t.Errorf("entry %d has the request %v: %v", records[0].Index, got.ID, err)
		}
		records = records[1:]
	})
	if allocations >= 256 {
		t.Errorf("a look-up makes %v allocations", allocations)
	}
}
