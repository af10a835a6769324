package format

import (
	"fmt"
	"slices"
)

// A signedSize is an operator's signature on the log as it was at some slice.
type signedSize struct {
	operator  int
	log       Batch
	signature []byte
	proof     []Hash
}

func (r *reader) signedSizes() (sizes []signedSize) {
	for n := r.uint(1); n > 0 && !r.failed; n-- {
		s := signedSize{operator: int(r.uint(1)), log: Batch{0, r.uint(8), r.hash()}, signature: r.take(cosignSize)}
		s.proof = (&reader{rest: r.take(32 * r.uint(1))}).hashes()
		r.require(len(s.proof) <= 49 && (len(sizes) == 0 || s.operator > sizes[len(sizes)-1].operator))
		sizes = append(sizes, s)
	}
	return sizes
}

// SignedSizes verifies those that a window carries, and returns them by operator.
func (p *Policy) SignedSizes(w SignedWindow) (map[int]uint64, error) {
	sizes := map[int]uint64{}
	for _, s := range w.sizes {
		if err := p.verifySize(w.Window, s); err != nil {
			return nil, err
		}
		sizes[s.operator] = s.log.End
	}
	return sizes, nil
}

// verifySize checks that s is valid for the window that carries it.
func (p *Policy) verifySize(w *Window, s signedSize) error {
	batch := w.Number + 1
	if i := slices.IndexFunc(w.Batches, func(b Batch) bool { return b.End >= s.log.End }); i >= 0 {
		batch = w.Oldest() + uint64(i)
	}
	o := p.at(batch).operators[s.operator]
	if s.log.End <= w.Batches[0].Start || s.log.End >= maxLogSize || !w.Dense(batch) ||
		!o.signed(p.cosigned(o, 0, s.log), s.signature) || !consistent(s.log, Batch{0, w.Size, w.Root}, s.proof) {
		return fmt.Errorf("operator %d's signed size %d is not valid for window %d", s.operator, s.log.End, w.Number)
	}
	return nil
}
