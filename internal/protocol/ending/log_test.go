package ending_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/policy"
)

// A past is some endings, of which record n changes key 2n to key 2n+1, and a log that has them all.
type past struct {
	*testing.T
	policy  *policy.Policy
	records []ending.Record
	whole   *ending.Log
}

func newPast(t *testing.T, count int) *past {
	p := &past{T: t}
	p.policy, _ = policytest.New(policy.Policy{}, 4)
	for n := range count {
		p.records = append(p.records, change(2*n, 2*n, 2*n+1).Record(1+n%4))
	}
	p.whole = p.open(new(endingtest.Store))
	p.must(p.whole.Append(p.page(0, count)))
	return p
}

func (p *past) must(err error) {
	if p.Helper(); err != nil {
		p.Fatal(err)
	}
}

func (p *past) open(s ending.Store) *ending.Log {
	l, err := ending.Open(p.policy, s)
	p.must(err)
	return l
}

func (p *past) page(from, to int) ending.Page {
	return ending.Page{Before: ending.Chain{}.With(p.policy, p.records[:from]...), Records: slices.Clone(p.records[from:to])}
}

// check compares each look-up with the first count records, and reports whether the log could tell.
func (p *past) check(l *ending.Log, count int) (told bool) {
	p.Helper()
	for n, r := range p.records {
		ended, err := l.At(uint64(count)).Ended(r.Thumbprint)
		took, again := l.At(uint64(count)).Took(r.NextThumbprint)
		if errors.Is(err, ending.ErrNotCopied) && errors.Is(again, ending.ErrNotCopied) {
			return false
		}
		if p.must(errors.Join(err, again)); (ended != nil) != (n < count) || (took != nil) != (n < count) || n < count && (!r.Same(ended) || !r.Same(took)) {
			p.Fatalf("as of %d endings, number %d is found as %v and %v", count, n, ended, took)
		}
	}
	return true
}

func TestATableShowsNothingOfLaterSlices(t *testing.T) {
	p := newPast(t, 3)
	for count := range 4 {
		if !p.check(p.whole, count) {
			t.Errorf("it cannot tell as of %d", count)
		}
	}
	if p.check(p.whole, 4) {
		t.Error("it answers for an ending that it lacks")
	}
}

func TestOnlyTheTruePageFillsAGap(t *testing.T) {
	p := newPast(t, 6)
	l := p.open(new(endingtest.Store))
	p.must(l.Append(p.page(4, 6)))
	for name, forge := range map[string]func(*ending.Page){
		"that lacks its first": func(page *ending.Page) { page.Before.Count, page.Records = 1, page.Records[1:] },
		"that lacks its last":  func(page *ending.Page) { page.Records = page.Records[:3] },
		"with another ending":  func(page *ending.Page) { page.Records[2] = deactivation(4, 4).Record(3) },
		"with nothing":         func(page *ending.Page) { *page = ending.Page{} },
	} {
		page := p.page(0, 4)
		forge(&page)
		if p.must(l.Fill(page)); l.Gap().To.Count != 4 || p.check(l, 6) {
			t.Fatalf("it takes a page %s", name)
		}
	}
	if p.must(l.Fill(p.page(0, 4))); !p.check(l, 6) {
		t.Error("it refuses the true page")
	}
}

func TestTheTableOfAnotherLogIsDamaged(t *testing.T) {
	p := newPast(t, 2)
	other := ending.Chain{}.With(p.policy, p.records[1], p.records[0])
	if err := p.whole.Append(ending.Page{Before: other}); !errors.Is(err, ending.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// A failingStore loses a write, or makes it and says that it has not.
type failingStore struct {
	*endingtest.Store
	*rand.Rand
}

func (s failingStore) Put(values map[string][]byte) error {
	fault := s.IntN(8)
	if fault != 0 {
		_ = s.Store.Put(values) // It never fails.
	}
	if fault <= 1 {
		return errors.New("the disk fails")
	}
	return nil
}

func TestNoLeapFaultOrOldCopyHidesAnEnding(t *testing.T) {
	p := newPast(t, 24)
	for seed := range uint64(100) {
		store, backup := failingStore{new(endingtest.Store), rand.New(rand.NewPCG(seed, 0))}, new(endingtest.Store)
		l, reached := p.open(store), 0
		for step := 0; reached < len(p.records) || !p.check(l, reached); step++ {
			var err error
			switch next, gap := min(reached+store.IntN(4), len(p.records)), l.Gap(); store.IntN(8) {
			case 0: // a leap
				err, reached = l.Append(p.page(next, next)), next
			case 1:
				backup = store.Clone()
			case 2:
				store.Store = backup.Clone()
				l = p.open(store)
			case 3, 4: // some slices, of which a start repeats a few
				err, reached = l.Append(p.page(max(reached-store.IntN(3), 0), next)), next
			default:
				page, failed := p.whole.Page(gap.From, gap.To.Count, 1+store.IntN(4000))
				p.must(failed)
				err = l.Fill(page)
			}
			if err != nil {
				l = p.open(store)
			}
			if p.check(l, reached); step == 10_000 {
				t.Fatalf("seed %d: the gap stays %+v", seed, l.Gap())
			}
		}
	}
}
