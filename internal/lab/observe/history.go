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
	sites      map[cohort][]uint32 // by the serial's index: a place in told
	told       []story             // told[0] is that of a site with no entry
	counts     []int               // of the sites that have each
	places     map[story]uint32
}

// A cohort is one attempt of each site of a batch.
type cohort struct{ batch, attempt int }

func newHistory(p *population.Population) *history {
	return &history{population: p, sites: make(map[cohort][]uint32), told: []story{{}}, counts: []int{0}, places: make(map[story]uint32)}
}

// add notes an entry, and fails if the site should not have it.
func (h *history) add(serial population.Serial, attempt int, e entering) error {
	c := cohort{serial.Batch(), attempt}
	if h.sites[c] == nil {
		h.sites[c] = make([]uint32, h.population.Count(serial.Batch()))
	}
	place := &h.sites[c][serial.Index()]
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

// stories yields each story that some site has, and how many do.
func (h *history) stories() iter.Seq2[story, int] {
	return func(yield func(story, int) bool) {
		for i, s := range h.told {
			if h.counts[i] > 0 && !yield(s, h.counts[i]) {
				return
			}
		}
	}
}
