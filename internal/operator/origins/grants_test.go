package origins_test

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
)

// granted returns a batch's grants.
func (s *story) granted(batch uint64) (grants []apply.Grant) {
	for _, slice := range s.slices {
		if slice.Head.Batch == batch && slice.Change.Rules != seal.Rules0 {
			grants = append(grants, slice.Change.Grants()...)
		}
	}
	return grants
}

// lackingGrants returns the last of those that a gap lacks, from the start of a page.
func (s *story) lackingGrants(gap apply.Gap, count int) apply.GrantRun {
	grants := s.granted(gap.To - 1)[:gap.Grants.Count]
	first := max(0, len(grants)-count) / apply.GrantsPerPage * apply.GrantsPerPage
	return apply.GrantRun{Before: apply.GrantChain{}.With(s.Policy(), grants[:first]...), Grants: grants[first:]}
}

func (s *story) revocations(count int) (items []seal.Item) {
	for range count {
		items, s.sites = append(items, sealtest.Revocation(s.Policy(), s.sites, s.Batch(), uint64(s.sites), s.sites%2 == 0)), s.sites+1
	}
	return items
}

// revoking has slices that end inside, at and past the ends of pages, and a batch with several buckets.
func revoking(t testing.TB) *story {
	s := newStory(t)
	s.slice(s.revocations(2)...)
	s.slice(append(s.fresh(3), s.revocations(254)...)...)
	s.slice(s.revocations(900)...)
	late := s.revocations(1)
	s.close()
	s.slice(append(late, s.revocations(255)...)...)
	s.close()
	s.close()
	return s
}

// checkGrants checks that o, whose horizon is past them, says of each revocation all that is true, or else that it cannot tell.
func (s *story) checkGrants(o *origins.Origins) {
	s.Helper()
	for _, slice := range s.slices {
		for i, g := range slice.Change.Grants() {
			if i%50 > 2 {
				continue
			}
			want := origins.Grant{Batch: slice.Head.Batch, Slice: g.Slice, ListsKeys: g.ListsKeys, Validators: g.Validators}
			found, err := o.FindOld(s.Policy(), g.ID)
			if errors.Is(err, origins.ErrGap) && !o.Gap().IsEmpty() {
				continue
			}
			if err != nil || !found.Granted || found.Grant != want {
				s.Fatalf("got %+v, %v; want %+v", found, err, want)
			}
			if g.ID[len(g.ID)-1]++; o.Gap().IsEmpty() {
				if found, err := o.FindOld(s.Policy(), g.ID); err != nil || found.Granted {
					s.Fatalf("another request has %+v, %v", found, err)
				}
			}
		}
	}
}

func TestAGrantOutlastsTheHorizon(t *testing.T) {
	s := revoking(t)
	for _, atOnce := range []int{1, len(s.slices)} {
		d := newDisks(0)
		for some := range slices.Chunk(s.slices, atOnce) {
			logtest.Must(t, s.open(d).Append(some[len(some)-1].Head.Batch, some...))
		}
		s.checkGrants(s.open(d))
	}
}

func TestAGrantFromBeforeTheUpgradeIsStillFound(t *testing.T) {
	s := newStory(t)
	it := s.revocations(1)[0]
	s.next(&apply.Change{Rules: seal.Rules0, Time: s.Earliest(), Records: []apply.Record{{Request: it.Request, ID: it.ID, Revoked: it.Request.Revocation.List}}})
	s.slice(s.revocations(2)...)
	s.close()
	o := s.open(newDisks(0))
	logtest.Must(t, o.Append(1, s.slices...))
	s.checkGrants(o)
	if page, err := o.Grants(0, 0); err != nil || len(page.Grants) != 2 {
		t.Errorf("the chain has %+v, %v", page, err)
	}
}

func TestARebuiltOperatorCopiesTheGrantsThoughAnyWriteFails(t *testing.T) {
	s := revoking(t)
	for which := range 2 {
		for call, struck := 0, true; struck; call++ {
			d := newDisks(uint64(call))
			o := s.open(d)
			s.skip(o, 2)
			d[which].Fail(call, math.MaxInt32)
			for struck = false; !struck && !o.Gap().IsEmpty(); {
				s.checkGrants(o)
				struck = s.fill(o, 300) != nil
			}
			d[which].Fail(0, 0)
			d[0].Crash()
			d[1].Crash()
			for o = s.open(d); !o.Gap().IsEmpty(); {
				logtest.Must(t, s.fill(o, 1))
			}
			s.checkGrants(s.open(d))
		}
	}
}

func TestOnlyTrueGrantsFitAGap(t *testing.T) {
	s := revoking(t)
	w := s.windows[0]
	opening := s.slices[w.Closing.Number-1].Opening
	gap, _ := apply.Gap{To: 1, End: w.Size}.Less(s.Policy(), w, &apply.Page{Opening: opening, Records: s.entered(0)})
	skip := func(count int) func(*apply.GrantRun) {
		return func(r *apply.GrantRun) {
			r.Before, r.Grants = r.Before.With(s.Policy(), r.Grants[:count]...), r.Grants[count:]
		}
	}
	for name, forge := range map[string]func(*apply.GrantRun){
		"another request":   func(r *apply.GrantRun) { r.Grants[1].ID[20]++ },
		"other validators":  func(r *apply.GrantRun) { r.Grants[300].Validators++ },
		"a missing first":   func(r *apply.GrantRun) { r.Grants = r.Grants[1:] },
		"a missing last":    func(r *apply.GrantRun) { r.Grants = r.Grants[:len(r.Grants)-1] },
		"a hidden first":    func(r *apply.GrantRun) { skip(256)(r); r.Before.Count = 0 },
		"part of a page":    skip(1),
		"none, of the true": skip(len(s.granted(0))),
	} {
		page := &apply.Page{Opening: opening, Grants: s.lackingGrants(gap, math.MaxInt)}
		if left, ok := gap.Less(s.Policy(), w, page); gap.IsEmpty() || !ok || !left.IsEmpty() {
			t.Fatalf("the true page leaves %+v of %+v", left, gap)
		}
		forge(&page.Grants)
		if _, ok := gap.Less(s.Policy(), w, page); ok {
			t.Errorf("a page with %s fits", name)
		}
	}
}
