package format

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"filippo.io/mldsa"
)

const (
	oidName    = "oid/1.3.6.1.4.1."
	maxLogSize = 1 << 48
)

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
	// Lists has, in format 2, the hash of each batch's revocation list, or zero.
	Lists []Hash
	// Boundary is the first batch in format 2. In a window of format 1 it is
	// above every batch.
	Boundary uint64

	inForce, onItsWay Hash // of policies
}

// SignatureSize returns the size of an operator's signature on w.
func (w *Window) SignatureSize() uint64 {
	if w.signsSubtree() {
		return 7269
	}
	return 4849
}

func (w *Window) signsSubtree() bool {
	return w.Number >= w.Boundary && len(w.Batches) > 0 && w.Newest().End > w.Newest().Start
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
func (p *Policy) ParseWindow(raw []byte) (*Window, error) {
	r := reader{rest: raw}
	version := r.uint(1)
	r.require((version == 0x11 || version == 0x12) && r.hash() == p.Hash)
	w := &Window{Hash: Sum(p.message("window", raw)), Boundary: math.MaxUint64, inForce: p.Hash}
	w.Number, w.Size, w.Root, w.Previous = r.uint(8), r.uint(8), r.hash(), r.hash()
	r.take(64) // the cut and the outcomes
	if version == 0x12 {
		w.inForce, w.onItsWay = r.hash(), r.hash()
		w.Boundary = r.uint(8)
		r.require(w.Boundary <= w.Number)
	}
	for n := r.uint(2); n > 0 && !r.failed; n-- {
		w.Batches = append(w.Batches, Batch{r.uint(8), r.uint(8), r.hash()})
		if version == 0x12 {
			w.Lists = append(w.Lists, r.hash())
			r.require(w.Number+1-n >= w.Boundary || w.Lists[len(w.Lists)-1] == Hash{})
		}
	}
	if r.end() != nil {
		return nil, errors.New("the window is malformed, or is of another policy")
	}
	if n := uint64(len(w.Batches)); n == 0 || n != min(w.Number+1, p.WindowLength) {
		return nil, fmt.Errorf("window %d lists %d batches", w.Number, n)
	}
	return w, w.checkLayout()
}

func (w *Window) checkLayout() error {
	var size uint64
	for i, b := range w.Batches {
		if w.Oldest()+uint64(i) >= w.Boundary {
			size++ // at least one null entry
		}
		if i == 0 && w.Oldest() > 0 {
			size = max(size, b.Start)
		}
		if b.End < b.Start || b.End >= maxLogSize || b.Start != place(size, b.End-b.Start) {
			return fmt.Errorf("window %d misplaces batch %d", w.Number, w.Oldest()+uint64(i))
		}
		size = b.End
	}
	if size != w.Size || (w.Number == 0) != (w.Previous == Hash{}) {
		return fmt.Errorf("window %d has the wrong size or previous hash", w.Number)
	}
	return nil
}

// place returns where a batch of count entries starts, in a log of that size.
func place(size, count uint64) uint64 {
	if count == 0 {
		return size
	}
	unit := max(256, uint64(1)<<bits.Len64(count-1))
	return (size + unit - 1) / unit * unit
}

// SignedMessages returns what an operator signs for w: the input of its window
// signature, of its checkpoint cosignature and, if w has one, of its subtree signature.
func (p *Policy) SignedMessages(w *Window, operator int, timestamp uint64) [][]byte {
	o := p.at(w.Number).operators[operator]
	messages := [][]byte{
		p.message("window signature", be(8, w.Number), w.Hash[:]),
		p.cosigned(o, timestamp, Batch{0, w.Size, w.Root}),
	}
	if w.signsSubtree() {
		messages = append(messages, p.cosigned(o, 0, w.Newest()))
	}
	return messages
}

func (p *Policy) cosigned(o Operator, timestamp uint64, b Batch) []byte {
	return slices.Concat([]byte("subtree/v1\n\x00"), vector(1, o.cosigner), be(8, timestamp),
		vector(1, oidName+p.caID+".0.1"), be(8, b.Start), be(8, b.End), b.Head[:])
}

// VerifySignature checks every part of a signature on w. It returns the signer,
// and the time on the signer's clock, which is zero if it signed after a later window.
func (p *Policy) VerifySignature(w *Window, raw []byte) (operator int, signedAt time.Time, err error) {
	r, size := reader{rest: raw}, uint64(mldsa.MLDSA44().SignatureSize())
	operator, first, timestamp := int(r.uint(1)), r.take(size), r.uint(8)
	parts := [][]byte{first, r.take(size)}
	if w.signsSubtree() {
		parts = append(parts, r.take(size))
	}
	if r.end() != nil || !p.MembersAt(w.Number).Has(operator) {
		return 0, signedAt, errors.New("the signature is malformed, or is not by an operator in force")
	}
	if err := p.checkRevisions(w); err != nil {
		return 0, signedAt, err
	}
	for i, message := range p.SignedMessages(w, operator, timestamp) {
		if mldsa.Verify(p.at(w.Number).operators[operator].cosignKey, message, parts[i], nil) != nil {
			return 0, signedAt, fmt.Errorf("operator %d's signature on window %d does not verify", operator, w.Number)
		}
	}
	if timestamp != 0 {
		signedAt = time.Unix(int64(timestamp), 0)
	}
	return operator, signedAt, nil
}
