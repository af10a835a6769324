package origins_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/mtc"
)

// entered returns the records of a batch's entries.
func (s *story) entered(batch uint64) (records []apply.Record) {
	for _, slice := range s.slices {
		for _, r := range slice.Change.Records {
			if slice.Head.Batch == batch && r.Revoked == nil {
				records = append(records, r)
			}
		}
	}
	return records
}

func (s *story) skip(o *origins.Origins, batch uint64) {
	w := s.windows[batch]
	logtest.Must(s, o.Skip(w, s.slices[w.Closing.Number-1].Opening))
}

// fill gives o a page of at most so many records.
func (s *story) fill(o *origins.Origins, count int) error {
	gap := o.Gap()
	w := s.windows[gap.To-1]
	records := slices.DeleteFunc(s.entered(w.Number), func(r apply.Record) bool { return r.Index >= gap.End })
	first := max(0, len(records)-count)
	page := &apply.Page{
		Opening: s.slices[w.Closing.Number-1].Opening, Before: apply.ChainEntries(s.Policy(), mtc.Hash{}, records[:first]...), Records: records[first:],
	}
	if gap.LacksOnlyGrants() {
		page = &apply.Page{Opening: page.Opening, Grants: s.lackingGrants(gap, count)}
	}
	left, ok := gap.Less(s.Policy(), w, page)
	if !ok {
		s.Fatalf("a true page does not fit %+v", gap)
	}
	return o.Fill(gap, left, page)
}

// checkClosed checks that o says of each closed entry all that is true, or else that it cannot tell.
func (s *story) checkClosed(o *origins.Origins) {
	s.Helper()
	_, open := o.Last()
	for batch := range open {
		chain := mtc.Hash{}
		for _, r := range s.entered(batch) {
			before := chain
			chain = apply.ChainEntries(s.Policy(), chain, r)
			if r.Index%bundle.Width > 2 && r.Index%50 > 0 && len(s.entries[r.ID]) == 1 {
				continue
			}
			got, err := o.RequestOf(r.Index)
			if errors.Is(err, origins.ErrGap) && !o.Gap().IsEmpty() {
				continue
			}
			if err != nil || got.ID != r.ID {
				s.Fatalf("entry %d has the request %v: %v", r.Index, got.ID, err)
			}
			s.checkRepeats(o, r.ID, math.MaxUint64)
			if stored, _, err := o.Tile(r.Index / bundle.Width); r.Index%bundle.Width == 0 && stored != before {
				s.Fatalf("the tile of entry %d has the wrong chain: %v", r.Index, err)
			}
		}
	}
}

func TestAGapIsFilledThoughAnyWriteFails(t *testing.T) {
	s := varied(t)
	s.close()
	for which := range 2 {
		for call, struck := 0, true; struck; call++ {
			d := newDisks(uint64(call))
			o := s.open(d)
			logtest.Must(t, o.Append(0, s.slices[0]))
			s.skip(o, 1)
			logtest.Must(t, o.Append(0, s.slices[7:]...))
			d[which].Fail(call, math.MaxInt32)
			for struck = false; !struck && !o.Gap().IsEmpty(); {
				s.checkClosed(o)
				struck = s.fill(o, 300) != nil
			}
			d[which].Fail(0, 0)
			d[0].Crash()
			d[1].Crash()
			for o = s.open(d); !o.Gap().IsEmpty(); {
				s.checkClosed(o)
				logtest.Must(t, s.fill(o, 170))
			}
			s.checkClosed(s.open(d))
		}
	}
}

func TestASecondSkipKeepsWhatTheFirstLeft(t *testing.T) {
	s := varied(t)
	s.close()
	o := s.open(newDisks(0))
	s.skip(o, 0)
	logtest.Must(t, s.fill(o, 100))
	for s.skip(o, 2); !o.Gap().IsEmpty(); {
		logtest.Must(t, s.fill(o, 1000))
	}
	s.checkClosed(o)
}

func TestHalfAFilledTileHidesNoSliceThatIsReplayed(t *testing.T) {
	s, d := varied(t), newDisks(0)
	o := s.open(d)
	s.skip(o, 0)
	logtest.Must(t, s.fill(o, len(s.entered(0))-100))
	d[0] = newDisks(1)[0] // The recent slices are lost, and the gap with them.
	o = s.open(d)
	logtest.Must(t, o.Append(0, s.slices[0]))
	s.check(o)
	s.check(s.open(d))
}

func TestAGapEndsWhenItsBatchesExpire(t *testing.T) {
	s := varied(t)
	o := s.open(newDisks(0))
	s.skip(o, 1)
	for !o.Gap().IsEmpty() && s.Batch() < 20 {
		s.close()
		logtest.Must(t, o.Append(0, s.slices...))
	}
	if want := 2 + uint64(s.Policy().WindowLength); s.Batch() != want {
		t.Errorf("it ended in batch %d, not %d", s.Batch(), want)
	}
}

func TestOnlyATruePageFitsAGap(t *testing.T) {
	s := varied(t)
	w, records := s.windows[0], s.entered(0)
	gap := apply.Gap{To: 1, End: w.Size}
	for name, forge := range map[string]func(*apply.Page){
		"another door":      func(p *apply.Page) { p.Records[1].Door++ },
		"a hidden repeat":   func(p *apply.Page) { p.Records[255].Related = nil },
		"a missing first":   func(p *apply.Page) { p.Records = p.Records[1:] },
		"a missing last":    func(p *apply.Page) { p.Records = p.Records[:len(p.Records)-1] },
		"an empty batch":    func(p *apply.Page) { p.Records = nil },
		"another's opening": func(p *apply.Page) { p.Opening, p.Records = s.slices[6].Opening, nil },
		"no progress":       func(p *apply.Page) { p.Before, p.Records = apply.ChainEntries(s.Policy(), p.Before, p.Records...), nil },
	} {
		page := &apply.Page{Opening: s.slices[5].Opening, Records: slices.Clone(records)}
		if left, ok := gap.Less(s.Policy(), w, page); !ok || !left.LacksOnlyGrants() {
			t.Fatalf("the true page leaves %+v", left)
		}
		forge(page)
		if _, ok := gap.Less(s.Policy(), w, page); ok {
			t.Errorf("a page with %s fits", name)
		}
	}
}
