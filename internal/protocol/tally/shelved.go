package tally

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
)

// A reading gets the contents of some requests. A liar can choose their order, so it takes
// note of them all first, and reads each shelved parcel once.
type reading struct {
	sources map[*lane.Parcel]*source
	last    *source
}

// A source is one parcel of a reading.
type source struct {
	parcel    *lane.Parcel
	contents  *lane.Contents
	positions []uint16 // if it is shelved
}

func newReading() *reading { return &reading{sources: map[*lane.Parcel]*source{}, last: &source{}} }

func (r *reading) need(p *lane.Parcel, position uint16) {
	if p != r.last.parcel {
		if r.sources[p] == nil {
			r.sources[p] = &source{parcel: p, contents: p.Contents()}
		}
		r.last = r.sources[p]
	}
	if r.last.contents == nil {
		r.last.positions = append(r.last.positions, position)
	}
}

// load keeps only what is needed of the shelved parcels, since the rest may be junk. It
// fails if one cannot be read back. The tally then has no result.
func (r *reading) load(in *Input) (ok bool) {
	shelved := slices.DeleteFunc(slices.Collect(maps.Values(r.sources)), func(s *source) bool { return s.contents != nil })
	var unread atomic.Bool
	inParallel(len(shelved), func() func(int) {
		return func(i int) {
			if whole := in.Reload(shelved[i].parcel); whole != nil {
				shelved[i].contents = whole.Only(shelved[i].positions)
			} else {
				unread.Store(true)
			}
		}
	})
	return !unread.Load()
}

// of may be called concurrently, once the reading is loaded.
func (r *reading) of(p *lane.Parcel) *lane.Contents { return r.sources[p].contents }
