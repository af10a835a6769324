package window

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A relying party needs only the signatures on the window itself, which are a
// third of the whole, and only the rows that it lacks.

// Bare returns s without the signatures on the checkpoint and the subtree.
func (s *Signed) Bare() *Signed {
	bare := &Signed{Window: s.Window, Signatures: make([]Signature, len(s.Signatures))}
	for i, signature := range s.Signatures {
		bare.Signatures[i] = Signature{Operator: signature.Operator, Window: signature.Window}
	}
	return bare
}

// Bare returns the view with each of its windows bare.
func (v View) Bare() View {
	bare := make(View, len(v))
	for i, s := range v {
		bare[i] = s.Bare()
	}
	return bare
}

// IsBare reports whether any signature has only its part on the window.
func (s *Signed) IsBare() bool {
	return slices.ContainsFunc(s.Signatures, func(s Signature) bool { return len(s.Checkpoint) == 0 })
}

// VerifyBare is [Signed.Verify] for the signatures on the window alone. It is
// enough to trust the window, and not enough to store it and serve it to others.
func (s *Signed) VerifyBare(p *policy.Policy) error {
	if err := s.verifyEach(p, Signature.verifyBare); err != nil {
		return err
	}
	return s.checkQuorum(p)
}

// MarshalDelta returns the encoding of s, bare, for a reader that holds window
// number since: the rows of that batch and of older ones are left out.
func (s *Signed) MarshalDelta(since uint64) []byte {
	fresh := min(s.Number-min(since, s.Number), uint64(len(s.Batches)))
	return s.Bare().appendTo([]byte{deltaV1}, s.marshalFrom(len(s.Batches)-int(fresh)))
}

// ParseDelta parses a delta of at most MaxSignedSize bytes, and takes the rows
// that it leaves out from base. It verifies no signature. The result is bare, and
// aliases b.
func ParseDelta(p *policy.Policy, base *Window, b []byte) (*Signed, error) {
	s := cryptobyte.String(b)
	if _, err := readVersion(&s, "delta", deltaV1); err != nil {
		return nil, err
	}
	var body []byte
	if !readBlock(&s, &body) {
		return nil, errors.New("delta is cut short")
	}
	w, err := decode(body)
	if err != nil {
		return nil, err
	}
	if err := w.fill(p, base); err != nil {
		return nil, err
	}
	if err := w.check(p); err != nil {
		return nil, err
	}
	return readSignatures(p, w, s, bareSize)
}

// fill puts the rows that w lacks in front of those that it has.
func (w *Window) fill(p *policy.Policy, base *Window) error {
	count := w.liveCount(p)
	var batches []mtc.Subtree
	var revocations []mtc.Hash
	var covers []mtc.Cover
	for i := range max(count-len(w.Batches), 0) {
		n := w.Number + 1 - uint64(count-i)
		batch, ok := base.Batch(n)
		if !ok {
			return fmt.Errorf("the delta to window %d leaves out batch %d, which window %d does not list", w.Number, n, base.Number)
		}
		batches, revocations, covers = append(batches, batch), append(revocations, base.RevocationsOf(n)), append(covers, base.coverOf(n))
	}
	w.Batches = append(batches, w.Batches...)
	if w.Format >= Format2 {
		w.Revocations = append(revocations, w.Revocations...)
	}
	if w.Format == Format3 {
		w.Covers = append(covers, w.Covers...)
	}
	return nil
}
