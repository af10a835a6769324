package format

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

const maxLogSize = 1 << 48

// A Batch is a range of the log, and the root of its entries.
type Batch struct {
	Start, End uint64
	Head       Hash
}

// A Window lists the live batches, up to the one with its number.
type Window struct {
	Hash, Previous, Root Hash
	Number, Size         uint64
	Batches              []Batch // oldest first
	// Lists has the hash of each batch's revocation list, or zero.
	Lists []Hash
	// Boundary is the first batch after format 1. In a window of format 1 it is
	// above every batch.
	Boundary uint64
	Closing  *Slice // in format 3

	named
	version   uint64
	boundary3 uint64  // the first batch in format 3, or above every batch
	covers    []cover // one for each batch
}

// A row is all that a window says of a batch. What its format lacks is zero.
type row struct {
	Batch
	cover
	list Hash
}

func (b row) encode(version uint64) []byte {
	all := slices.Concat(be(8, b.Start), be(8, b.End), b.Head[:], b.list[:], be(8, b.from), b.left[:], b.right[:])
	return all[:[]int{48, 80, 152}[version-0x11]]
}

func (w *Window) lists(n uint64) bool { return w.Oldest() <= n && n <= w.Number }

// row returns that of a batch which w lists.
func (w *Window) row(n uint64) row {
	i := n - w.Oldest()
	return row{w.Batches[i], w.covers[i], w.Lists[i]}
}

// Dense reports whether w shows that batch n is in format 3.
func (w *Window) Dense(n uint64) bool { return n >= w.boundary3 }

// SignatureSize returns the size of an operator's signature on w.
func (w *Window) SignatureSize() uint64 {
	if w.signsSubtree() {
		return 7269
	}
	return 4849
}

func (w *Window) signsSubtree() bool {
	return w.Closing != nil || w.Number >= w.Boundary && len(w.Batches) > 0 && w.Newest().End > w.Newest().Start
}

// Follows reports whether w keeps the boundary and the revocations of the window before it.
func (w *Window) Follows(before *Window) bool {
	for n := w.Oldest(); n <= before.Number; n++ {
		if w.List(n) != before.List(n) {
			return false
		}
	}
	return w.Boundary == before.Boundary || w.Boundary == w.Number && before.Boundary == math.MaxUint64
}

// Oldest returns the number of the first batch that w lists.
func (w *Window) Oldest() uint64 { return w.Number + 1 - uint64(len(w.Batches)) }

// Newest returns the batch that has w's number.
func (w *Window) Newest() Batch { return w.Batches[len(w.Batches)-1] }

// ParseWindow reads a window, and checks its policy hash and its layout.
func (p *Policy) ParseWindow(raw []byte) (*Window, error) { return p.parseWindow(raw, nil) }

// parseWindow reads a whole window or, given its base, that of a delta.
func (p *Policy) parseWindow(raw []byte, base *Window) (*Window, error) {
	r := reader{rest: raw}
	w := p.readWindowFields(&r)
	fields, sent, count := raw[:len(raw)-len(r.rest)], r.uint(2), min(w.Number+1, p.WindowLength)
	if r.failed || w.Number >= 1<<48 || sent > count {
		return nil, errors.New("the window is malformed, or is of another policy")
	}
	whole := slices.Concat(fields, be(2, count))
	for n := w.Number + 1 - count; n < w.Number+1-sent; n++ {
		if base == nil || !base.lists(n) {
			return nil, fmt.Errorf("window %d lacks batch %d", w.Number, n)
		}
		whole = append(whole, base.row(n).encode(w.version)...)
	}
	whole = append(whole, r.rest...)
	r.rest = whole[len(fields)+2:]
	for range count {
		w.readRow(&r)
	}
	if r.end() != nil {
		return nil, fmt.Errorf("the list of window %d is malformed", w.Number)
	}
	w.Hash = Sum(p.message("window", whole))
	if w.Closing != nil {
		rest := Sum(p.message("window rest", whole[1+sliceFields:]))
		w.Hash = Sum(p.message("slice", []byte{0x14}, whole[1:1+sliceFields], rest[:]))
		w.Closing.Hash = w.Hash
	}
	return w, w.checkLayout()
}

// readWindowFields reads a window up to its list.
func (p *Policy) readWindowFields(r *reader) *Window {
	w := &Window{version: r.uint(1), Boundary: math.MaxUint64, boundary3: math.MaxUint64, named: named{inForce: p.Hash}}
	if w.version == 0x13 {
		s := p.readSliceFields(r)
		s.closes = true
		w.Closing, w.Number, w.Size, w.Root, w.named = s, s.Batch, s.Size, s.Root, s.named
		w.Previous, w.Boundary, w.boundary3 = r.hash(), r.uint(8), r.uint(8)
		r.require(p.timely(s) && w.Boundary <= w.boundary3 && w.boundary3 <= w.Number && s.Number > w.Number-w.boundary3)
		return w
	}
	r.require((w.version == 0x11 || w.version == 0x12) && r.hash() == p.Hash)
	w.Number, w.Size, w.Root, w.Previous = r.uint(8), r.uint(8), r.hash(), r.hash()
	r.take(64) // the cut and the outcomes
	if w.version == 0x12 {
		w.named, w.Boundary = named{r.hash(), r.hash()}, r.uint(8)
		r.require(w.Boundary <= w.Number)
	}
	return w
}

func (w *Window) readRow(r *reader) {
	b, list, c := Batch{r.uint(8), r.uint(8), r.hash()}, Hash{}, cover{}
	if w.version >= 0x12 {
		list = r.hash()
	}
	if w.version >= 0x13 {
		c = cover{r.uint(8), r.hash(), r.hash()}
	}
	w.Batches, w.Lists, w.covers = append(w.Batches, b), append(w.Lists, list), append(w.covers, c)
}

func (w *Window) checkLayout() error {
	var size uint64
	for n := w.Oldest(); n <= w.Number; n++ {
		if !w.placed(n, size) {
			return fmt.Errorf("window %d misplaces batch %d, or says what its format cannot", w.Number, n)
		}
		size = w.row(n).End
	}
	if size != w.Size || (w.Number == 0) != (w.Previous == Hash{}) {
		return fmt.Errorf("window %d has the wrong size or previous hash", w.Number)
	}
	return nil
}

// placed reports whether batch n follows a log of that size by the rule of its own format.
func (w *Window) placed(n, size uint64) bool {
	b, sizeKnown := w.row(n), n == 0 || n > w.Oldest()
	switch {
	case b.End < b.Start || b.End >= maxLogSize || n < w.Boundary && b.list != Hash{}:
		return false
	case w.Dense(n):
		return (b.from == size || !sizeKnown) && b.from < b.Start && b.Start == denseStart(b.from)
	case n >= w.Boundary:
		size++ // at least one null entry
	}
	if !sizeKnown {
		size = max(size, b.Start)
	}
	return b.cover == cover{} && b.Start == place(size, b.End-b.Start)
}

// place returns where a batch of count entries starts, in a log of that size.
func place(size, count uint64) uint64 {
	if count == 0 {
		return size
	}
	unit := max(256, uint64(1)<<bits.Len64(count-1))
	return (size + unit - 1) / unit * unit
}
