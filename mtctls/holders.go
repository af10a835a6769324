package mtctls

import (
	"slices"
	"sort"
)

// maxSpares is how many a handshake reads. Thousands of sites may each have a copy of one ordinary wildcard.
const maxSpares = 4

// holders have the certificates of one name. Handshakes read them with no lock, so their elements never change.
type holders struct {
	added   []*choice
	folders []*folder
	spares  []spare // those that last longest first
	settled int64   // when the handshakes from before the last change were over, in Unix seconds
}

// A spare is a folder that has only ordinary certificates for a name.
type spare struct {
	*folder
	until int64
}

func (h *holders) empty() bool { return len(h.added)+len(h.folders)+len(h.spares) == 0 }

func (h *holders) add(f *folder, c claim) {
	switch i := sort.Search(len(h.spares), func(i int) bool { return h.spares[i].until < c.until }); {
	case !c.ordinary:
		h.folders = append(h.folders, f)
	case i == len(h.spares):
		h.spares = append(h.spares, spare{f, c.until})
	default:
		h.spares = slices.Concat(h.spares[:i], []spare{{f, c.until}}, h.spares[i:])
	}
}

func (h *holders) remove(f *folder, c claim) {
	if c.ordinary {
		h.spares = without(h.spares, func(held spare) bool { return held.folder == f })
	} else {
		h.folders = without(h.folders, func(held *folder) bool { return held == f })
	}
}

// choicesOf returns the certificates for a name that some holders have, newest first.
func choicesOf(name string, all ...holders) (choices []*choice) {
	take := func(from []*choice) {
		for _, c := range from {
			if c.has(name) {
				choices = append(choices, c)
			}
		}
	}
	for _, h := range all {
		take(h.added)
		for _, f := range h.folders {
			take(f.choices())
		}
		for _, f := range h.spares[:min(len(h.spares), maxSpares)] {
			take(f.choices())
		}
	}
	slices.SortStableFunc(choices, newestFirst)
	return choices
}

func without[T any](all []T, drop func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), drop)
}
