package observe

import (
	"fmt"
	"iter"

	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/policy"
)

// An entering is one entry's batch and validators. The zero value is none.
type entering struct {
	batch      uint64
	validators policy.Set
}

// A story is how a site was entered in the log: once, or once more in the next
// batch with further validators.
type story [2]entering

// A history keeps every site's story in four bytes, since few stories differ.
type history struct {
	population *population.Population
	sites      map[int][]uint32 // by the serial's batch and index: a place in told
	told       []story          // told[0] is that of a site with no entry
	counts     []int            // of the sites that have each
	places     map[story]uint32
}

func newHistory(p *population.Population) *history {
	return &history{population: p, sites: make(map[int][]uint32), told: []story{{}}, counts: []int{0}, places: make(map[story]uint32)}
}

// add notes an entry, and fails if the site should not have it.
func (h *history) add(serial population.Serial, e entering) error {
	if h.sites[serial.Batch()] == nil {
		h.sites[serial.Batch()] = make([]uint32, h.population.Count(serial.Batch()))
	}
	place := &h.sites[serial.Batch()][serial.Index()]
	s := h.told[*place]
	switch first := s[0]; {
	case *place == 0:
		s[0] = e
	case s[1] == entering{} && e.batch == first.batch+1 && e.validators&^first.validators != 0:
		s[1] = e
	default:
		return fmt.Errorf("entered in batch %d by %v, and again in batch %d by %v", first.batch, first.validators, e.batch, e.validators)
	}
	if h.places[s] == 0 {
		h.places[s], h.told, h.counts = uint32(len(h.told)), append(h.told, s), append(h.counts, 0)
	}
	h.counts[*place]--
	*place = h.places[s]
	h.counts[*place]++
	return nil
}

// stories yields each story that some site has.
func (h *history) stories() iter.Seq[story] {
	return func(yield func(story) bool) {
		for i, s := range h.told {
			if h.counts[i] > 0 && !yield(s) {
				return
			}
		}
	}
}
