package apply

import (
	"slices"

	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// A trace is what one slice did that an endorser before it cannot have known.
type trace struct {
	number  uint64
	entered map[request.ID]struct{} // revocations too
	// again leads from each earlier entry of a request to the one that this slice gave it.
	again map[uint64]uint64
	// keys has the thumbprints that its endings name: true if the key has ended, and false if it was only taken.
	keys map[string]bool
}

func newTrace(number uint64) *trace {
	return &trace{number: number, entered: map[request.ID]struct{}{}, again: map[uint64]uint64{}, keys: map[string]bool{}}
}

func (t *trace) add(r Record) {
	t.entered[r.ID] = struct{}{}
	for earlier := range indexes(r.Related) {
		t.again[earlier] = r.Index
	}
}

// recent has the traces of the open batch's slices for which an endorsement can have waited,
// oldest first. An empty slice leaves none.
type recent []*trace

// with returns the traces after a change, and leaves r as it is.
func (r recent) with(c *Change, lapse uint64) recent {
	r = slices.DeleteFunc(slices.Clone(r), func(t *trace) bool { return t.number+lapse <= c.Number+1 })
	if len(c.Records)+len(c.Endings) == 0 {
		return r
	}
	t := newTrace(c.Number)
	for _, record := range c.Records {
		t.add(record)
	}
	for _, record := range c.Endings {
		t.name(record.Ending)
	}
	return append(r, t)
}

// since returns the traces of the slices after one.
func (r recent) since(number uint64) recent {
	for len(r) > 0 && r[0].number <= number {
		r = r[1:]
	}
	return r
}

// entered returns the number of the last slice that entered a request, or zero.
func (r recent) entered(id request.ID) uint64 {
	for _, t := range slices.Backward(r) {
		if _, ok := t.entered[id]; ok {
			return t.number
		}
	}
	return 0
}

// gained returns the entries that were added for the requests whose entries a list names.
// It walks the smaller side, since a door chooses the size of both.
func (r recent) gained(list *revocation.List) (entries []revocation.Range) {
	count := list.Count()
	for _, t := range r {
		if count > uint64(len(t.again)) {
			for earlier, later := range t.again {
				if list.HasIndex(earlier) {
					entries = append(entries, revocation.One(later))
				}
			}
			continue
		}
		for earlier := range indexes(list) {
			if later, ok := t.again[earlier]; ok {
				entries = append(entries, revocation.One(later))
			}
		}
	}
	return entries
}
