package observe

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// extraBatches is how far past its lifetime a request may be entered again. An ACME order may be until it expires.
	extraBatches = 2
	// leastOrderLife is for how long an ACME order lasts, however short the period.
	leastOrderLife = 2 * time.Minute
)

// An entering is one entry, but for its index.
type entering struct {
	batch      uint64
	validators policy.Set
	usable     time.Time // in compact form, if it was by the time of its audit
	private    bool      // one of its validators lies, and may have shown its signature to only some
}

// A story is how a request was entered in the log: its last entry, after the
// story at an earlier place.
type story struct {
	last   entering
	before uint32
}

// A history keeps every request's story in four bytes, since few stories differ.
type history struct {
	population *population.Population
	seen       func(window uint64) time.Time // when it first had a quorum's signatures
	sites      map[cohort][]uint32           // by the serial's index: a place in told
	told       []story                       // told[0] is that of a request with no entry
	counts     []int                         // of the requests that have each
	places     map[story]uint32
	repeats    int // entries that were not their request's first
}

// A cohort is one attempt of each site of a batch.
type cohort struct{ batch, attempt int }

func newHistory(p *population.Population, seen func(uint64) time.Time) *history {
	return &history{population: p, seen: seen, sites: make(map[cohort][]uint32), told: []story{{}}, counts: []int{0}, places: make(map[story]uint32)}
}

// add notes an entry, and fails if the request should not have it. p is the policy in force for it.
func (h *history) add(p *policy.Policy, serial population.Serial, attempt int, e entering) error {
	c := cohort{serial.Batch(), attempt}
	if h.sites[c] == nil {
		h.sites[c] = make([]uint32, h.population.Count(serial.Batch()))
	}
	place := &h.sites[c][serial.Index()]
	if entries := h.entries(*place); entries != nil {
		h.repeats++
		until := entries[0].batch + p.Lifetime + extraBatches
		if e.batch > until && h.population.Site(serial).ACME {
			until = orderEnd(p, entries[0].batch, e.batch, h.seen)
		}
		if last := entries[len(entries)-1]; e.batch > until || !mayFollow(p, entries, e.batch, e.validators) {
			return fmt.Errorf("entered in batch %d by %v, and again in batch %d by %v", last.batch, last.validators, e.batch, e.validators)
		}
	}
	s := story{e, *place}
	if h.places[s] == 0 {
		h.places[s], h.told, h.counts = uint32(len(h.told)), append(h.told, s), append(h.counts, 0)
	}
	h.counts[*place]--
	*place = h.places[s]
	h.counts[*place]++
	return nil
}

// orderEnd returns the last batch of an order that was made by the batch first, as far as the windows before the open
// one show. Its second lifetime counts from when the first was signed for.
func orderEnd(p *policy.Policy, first, open uint64, seen func(uint64) time.Time) uint64 {
	var lifetime uint64
	for q := range p.History() {
		lifetime = max(lifetime, q.Lifetime)
	}
	second := first + lifetime + 1
	if second <= open {
		second = max(second, p.OpenBatch(seen(second-1)))
	}
	return max(second+lifetime, first+uint64(leastOrderLife/p.Period))
}

// mayFollow reports whether a request with some entries may get another in batch n. It may not if one was surely
// complete: all are its validators, so that any quorum's signatures do, or its signatures were public before the batch opened
// and the new one has no other validator. Those may be on different heads, which makes a compact form and no standalone one.
func mayFollow(p *policy.Policy, entries []entering, n uint64, validators policy.Set) bool {
	complete := func(e entering) bool {
		return e.validators == p.Members() || !e.private && !e.usable.IsZero() && e.usable.Before(p.Opening(n)) && validators&^e.validators == 0
	}
	return len(entries) < verdict.MaxEntries*len(p.Operators) && !slices.ContainsFunc(entries, complete)
}

// has reports whether an attempt has an entry.
func (h *history) has(serial population.Serial, attempt int) bool {
	places := h.sites[cohort{serial.Batch(), attempt}]
	return places != nil && places[serial.Index()] != 0
}

// entries returns those of the story at a place, oldest first.
func (h *history) entries(place uint32) []entering {
	if place == 0 {
		return nil
	}
	return append(h.entries(h.told[place].before), h.told[place].last)
}

// stories yields the entries of each story that some request has, and how many do.
func (h *history) stories() iter.Seq2[[]entering, int] {
	return func(yield func([]entering, int) bool) {
		for place, count := range h.counts {
			if count > 0 && !yield(h.entries(uint32(place)), count) {
				return
			}
		}
	}
}
