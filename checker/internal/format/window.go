package format

import (
	"errors"
	"fmt"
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
}

// Oldest returns the number of the first batch that w lists.
func (w *Window) Oldest() uint64 { return w.Number + 1 - uint64(len(w.Batches)) }

// Newest returns the batch that has w's number.
func (w *Window) Newest() Batch { return w.Batches[len(w.Batches)-1] }

// ParseWindow reads a window, and checks its policy hash and its layout.
func (p *Policy) ParseWindow(raw []byte) (*Window, error) {
	r := reader{rest: raw}
	r.require(r.uint(1) == 0x11 && r.hash() == p.Hash)
	w := &Window{Hash: Sum(p.message("window", raw))}
	w.Number, w.Size, w.Root, w.Previous = r.uint(8), r.uint(8), r.hash(), r.hash()
	r.take(64) // the cut and the outcomes
	for n := r.uint(2); n > 0 && !r.failed; n-- {
		w.Batches = append(w.Batches, Batch{r.uint(8), r.uint(8), r.hash()})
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
	if w.Oldest() > 0 {
		size = w.Batches[0].Start
	}
	for i, b := range w.Batches {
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
// signature, and of its checkpoint cosignature.
func (p *Policy) SignedMessages(w *Window, operator int, timestamp uint64) [2][]byte {
	return [2][]byte{
		p.message("window signature", be(8, w.Number), w.Hash[:]),
		slices.Concat([]byte("subtree/v1\n\x00"), vector(1, p.Operators[operator-1].cosigner), be(8, timestamp),
			vector(1, oidName+p.caID+".0.1"), be(8, 0), be(8, w.Size), w.Root[:]),
	}
}

// VerifySignature checks both parts of a signature on w. It returns the signer,
// and the time on the signer's clock.
func (p *Policy) VerifySignature(w *Window, raw []byte) (int, time.Time, error) {
	r, size := reader{rest: raw}, uint64(mldsa.MLDSA44().SignatureSize())
	operator, first, timestamp, second := int(r.uint(1)), r.take(size), r.uint(8), r.take(size)
	if r.end() != nil || !p.Members().Has(operator) {
		return 0, time.Time{}, errors.New("the signature is malformed, or is not by an operator")
	}
	key, signed := p.Operators[operator-1].cosignKey, p.SignedMessages(w, operator, timestamp)
	if mldsa.Verify(key, signed[0], first, nil) != nil || mldsa.Verify(key, signed[1], second, nil) != nil {
		return 0, time.Time{}, fmt.Errorf("operator %d's signature on window %d does not verify", operator, w.Number)
	}
	return operator, time.Unix(int64(timestamp), 0), nil
}
