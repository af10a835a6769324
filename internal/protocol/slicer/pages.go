package slicer

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
)

const (
	// pagesAtOnce is how many pages of changes are asked for, each of another peer. Under load a page
	// is one slice, and with one in each round trip a distant operator would hardly gain on the log.
	pagesAtOnce = 4
	// pagesKept is how many of one peer's pages may wait for those before them.
	pagesKept = pagesAtOnce
)

// pages are the changes that a [catchup] has asked for.
type pages struct {
	waiting []page
	size    int // of a change, lately
}

type page struct {
	from     int
	links    message.Changes
	revision int // under which its signatures were checked
}

func (p page) first() uint64 { return p.links[0].Change.Number }

// wanted returns what to ask for. Pages end at multiples of a power of two, so that they stay the same as next moves on.
func (ps *pages) wanted(next, last uint64) (recalls []message.Recall) {
	fit := min(max(pageSize/cmp.Or(ps.size, pageSize/4), 1), message.MaxChanges)
	stride := uint64(1) << (bits.Len(uint(fit)) - 1)
	for from, n := next, 0; from <= last && n < pagesAtOnce; from, n = from|(stride-1)+1, n+1 {
		if from == next || !slices.ContainsFunc(ps.waiting, func(p page) bool { return p.first() == from }) {
			recalls = append(recalls, message.Recall{Kind: message.SliceChanges, From: from, To: min(from|(stride-1), last)})
		}
	}
	return recalls
}

// add drops a peer's furthest page if it has too many here.
func (ps *pages) add(p page) {
	if len(p.links) == 0 {
		return
	}
	ps.waiting = append(ps.waiting, p)
	slices.SortStableFunc(ps.waiting, func(a, b page) int { return cmp.Compare(a.first(), b.first()) })
	kept := 0
	ps.waiting = slices.DeleteFunc(ps.waiting, func(other page) bool {
		if other.from == p.from {
			kept++
		}
		return other.from == p.from && kept > pagesKept
	})
}

// take removes a page that begins no later than a slice.
func (ps *pages) take(slice uint64) (p page, ok bool) {
	if ok = len(ps.waiting) > 0 && ps.waiting[0].first() <= slice; ok {
		p = ps.waiting[0]
		ps.waiting = slices.Delete(ps.waiting, 0, 1)
	}
	return p, ok
}

func (ps *pages) measure(c *apply.Change) {
	size := 1
	for _, r := range c.Records {
		size += r.Size()
	}
	for _, r := range c.Endings {
		size += r.Size()
	}
	ps.size = max(size, ps.size*7/8)
}
