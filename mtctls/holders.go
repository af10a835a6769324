package mtctls

import "slices"

// maxSpares is how many a handshake reads. Thousands of sites may each have a copy of one ordinary wildcard.
const maxSpares = 4

// holders have the certificates of one name. Handshakes read them with no lock, so their elements never change.
type holders struct {
	added   []*choice
	folders []*folder
	spares  []*folder // have only an ordinary certificate for the name
}

func (h *holders) empty() bool { return len(h.added)+len(h.folders)+len(h.spares) == 0 }

func (h *holders) of(c claim) *[]*folder {
	if c.ordinary {
		return &h.spares
	}
	return &h.folders
}

// choices returns the certificates, newest first.
func (h *holders) choices(name string) []*choice {
	choices := slices.Clone(h.added)
	for _, f := range slices.Concat(h.folders, h.spares[:min(len(h.spares), maxSpares)]) {
		for _, c := range f.choices() {
			if c.has(name) {
				choices = append(choices, c)
			}
		}
	}
	slices.SortStableFunc(choices, newestFirst)
	return choices
}

func without[T any](all []T, drop func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), drop)
}
