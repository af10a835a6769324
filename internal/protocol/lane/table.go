package lane

import (
	"hash/maphash"
	"slices"
	"unique"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Slot is a pool's own small number for a request ID. Records and parcels
// are turned into slots as they arrive, so that the tally indexes arrays where
// it would otherwise hash millions of IDs at the close. Numbering differs from
// one operator to the next, and never shows in a result.
type Slot uint32

// A SlotSet is a set of slots, one bit each.
type SlotSet []uint64

func (s SlotSet) Has(i Slot) bool { return s[i/64]&(1<<(i%64)) != 0 }
func (s SlotSet) Add(i Slot)      { s[i/64] |= 1 << (i % 64) }
func (s SlotSet) remove(i Slot)   { s[i/64] &^= 1 << (i % 64) }

// Cap returns a number above every slot of the table that the set came from.
func (s SlotSet) Cap() int { return 64 * len(s) }

// A Request is what the lanes seen so far say about one request. It guides this
// operator's own work and its answers on progress. The tally never reads it.
type Request struct {
	ID       request.ID
	Yes, No  policy.Set // No has only the final ones
	Parcel   *Parcel    // the newest that has it; nil if only verdicts name it
	Position uint16

	// stranger is the operator whose verdict brought in the ID, for as long as no
	// parcel or outcome list has had it.
	stranger uint8
	noes     NoList
	refs     uint32
	next     Slot // with the same hash; its own slot ends the chain
}

const tablePage = 1024

// A Table gives a slot to each request that a pool's parcels or records name,
// for as long as one does.
type Table struct {
	// chains is keyed by a short hash. Keyed by ID, it would be as large as the pages.
	chains    map[uint32]Slot
	seed      maphash.Seed
	pages     []*[tablePage]Request
	free      []Slot
	noes      Noes
	strangers [policy.MaxOperator + 1]uint64

	tallied    SlotSet // the requests that an outcome list has
	wasTallied func(request.ID) bool
}

func newTable(wasTallied func(request.ID) bool) Table {
	return Table{chains: map[uint32]Slot{}, seed: maphash.MakeSeed(), wasTallied: wasTallied}
}

// At returns the request in a slot.
func (t *Table) At(s Slot) *Request { return &t.pages[s/tablePage][s%tablePage] }

// Find returns the slot of a request, if it has one.
func (t *Table) Find(id request.ID) (Slot, bool) {
	s, ok := t.chains[t.hash(id)]
	for ok && t.At(s).ID != id {
		s, ok = t.At(s).next, t.At(s).next != s
	}
	return s, ok
}

func (t *Table) hash(id request.ID) uint32 { return uint32(maphash.Bytes(t.seed, id[:])) }

func (t *Table) len() uint64 { return uint64(len(t.pages)*tablePage - len(t.free)) }

// Objections returns each operator's latest no on a request.
func (t *Table) Objections(s Slot) []Objection { return slices.Collect(t.noes.All(t.At(s).noes)) }

// Objectors returns the operators that have said no to a request, finally or not.
func (t *Table) Objectors(s Slot) (operators policy.Set) {
	for o := range t.noes.All(t.At(s).noes) {
		operators = operators.With(o.Operator)
	}
	return operators
}

// Object notes a no.
func (t *Table) Object(s Slot, o Objection) { t.object(s, o.Operator, unique.Make(o.Verdict)) }

func (t *Table) object(s Slot, operator int, reason Reason) {
	r := t.At(s)
	if r.No.Has(operator) {
		return
	}
	if reason.Value().Final {
		r.No = r.No.With(operator)
	}
	*t.noes.Of(&r.noes, operator) = reason
}

// Tallied returns a copy of the set of requests that an outcome list has.
func (t *Table) Tallied() SlotSet { return slices.Clone(t.tallied) }

// IsTallied reports whether an outcome list has the request.
func (t *Table) IsTallied(s Slot) bool { return t.tallied.Has(s) }

// MarkTallied adds the requests of a new outcome list, as the tally gave them.
func (t *Table) MarkTallied(slots SlotSet) {
	for i, bits := range slots {
		t.tallied[i] |= bits
	}
}

// Recheck looks every request up again, after outcome lists came from peers.
func (t *Table) Recheck() {
	for s := range Slot(len(t.pages) * tablePage) {
		if r := t.At(s); r.refs > 0 && !t.tallied.Has(s) && t.wasTallied(r.ID) {
			t.tallied.Add(s)
			t.recognize(r)
		}
	}
}

// acquire returns the slot of a request that an operator's verdict names, or
// a parcel if the operator is 0.
func (t *Table) acquire(id request.ID, operator int) Slot {
	s, ok := t.Find(id)
	if !ok {
		s = t.insert(id)
		if t.wasTallied(id) {
			t.tallied.Add(s)
		} else if operator != 0 {
			t.At(s).stranger = uint8(operator)
			t.strangers[operator]++
		}
	}
	r := t.At(s)
	if r.refs++; operator == 0 {
		t.recognize(r)
	}
	return s
}

func (t *Table) recognize(r *Request) {
	if r.stranger != 0 {
		t.strangers[r.stranger]--
		r.stranger = 0
	}
}

func (t *Table) insert(id request.ID) Slot {
	if len(t.free) == 0 {
		t.grow()
	}
	s, hash := t.free[len(t.free)-1], t.hash(id)
	next, ok := t.chains[hash]
	if !ok {
		next = s
	}
	t.free, t.chains[hash], *t.At(s) = t.free[:len(t.free)-1], s, Request{ID: id, next: next}
	return s
}

func (t *Table) grow() {
	for i := tablePage - 1; i >= 0; i-- {
		t.free = append(t.free, Slot(len(t.pages)*tablePage+i))
	}
	t.pages = append(t.pages, new([tablePage]Request))
	t.tallied = append(t.tallied, make(SlotSet, tablePage/64)...)
}

// release reports whether the slot is now free.
func (t *Table) release(s Slot) bool {
	r := t.At(s)
	if r.refs--; r.refs > 0 {
		return false
	}
	t.unchain(s)
	t.recognize(r)
	t.noes.Remove(&r.noes, ^policy.Set(0))
	t.tallied.remove(s)
	*r = Request{}
	t.free = append(t.free, s)
	return true
}

func (t *Table) unchain(s Slot) {
	hash, next := t.hash(t.At(s).ID), t.At(s).next
	before := t.chains[hash]
	switch {
	case before == s && next == s:
		delete(t.chains, hash)
	case before == s:
		t.chains[hash] = next
	default:
		for t.At(before).next != s {
			before = t.At(before).next
		}
		if t.At(before).next = next; next == s {
			t.At(before).next = before
		}
	}
}
