package window

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// An operator may sign a slice and be gone before the close. Its signature on the log up
// to that slice still vouches for every entry below, so a view carries it, proved against
// one of its windows. Without that, an entry with just a quorum of validators would have
// a standalone form and never a compact one.

const (
	maxProofLength = 48 + 1 // for a size of 48 bits
	// MaxCosignatureSize is the size of the largest encoded Cosignature.
	MaxCosignatureSize = 1 + 8 + mtc.HashSize + mldsa44.SignatureSize + 1 + maxProofLength*mtc.HashSize
)

// A Cosignature is an operator's subtree signature on the log up to some slice.
type Cosignature struct {
	Operator  int      `json:"operator"`
	Size      uint64   `json:"size"`
	Root      mtc.Hash `json:"root"`
	Signature []byte   `json:"-"`
	// Proof is the consistency proof between that log and the log of the window that
	// carries it, from the smaller to the larger.
	Proof []mtc.Hash `json:"-"`
}

// Cosignatures returns those of s's signers, with no proofs. There are none if only the
// head is signed.
func (s *SignedSlice) Cosignatures() (all []Cosignature) {
	for _, signature := range s.Signatures {
		if len(signature.Subtree) > 0 {
			all = append(all, Cosignature{Operator: signature.Operator, Size: s.Size, Root: s.Root, Signature: signature.Subtree})
		}
	}
	return all
}

// Cosignatures returns those that w carries, in ascending order of operator. The caller
// must not change the slice.
func (w *Window) Cosignatures() []Cosignature { return w.cosignatures }

func (c Cosignature) log() mtc.Subtree { return mtc.Subtree{End: c.Size, Hash: c.Root} }

// inOrder returns c's log and w's, the smaller first.
func (c Cosignature) inOrder(w *Window) (smaller, larger mtc.Subtree) {
	if c.Size > w.Size {
		return w.log(), c.log()
	}
	return c.log(), w.log()
}

// Verify returns nil if c is consistent with w's log, and is by the key in force for the
// batch that its size lies in. So no key signs beyond the size at which it retired. Any
// size beyond w's is taken to lie in the next batch.
func (c Cosignature) Verify(p *policy.Policy, w *Window) error {
	batch := w.reaching(c.Size)
	if c.Size <= w.Batches[0].Start || w.FormatOf(batch) != Format3 {
		return fmt.Errorf("operator %d's signed size %d lies in no live batch of format 3", c.Operator, c.Size)
	}
	p = w.chain.Newest(p).At(batch)
	if o := p.Operator(c.Operator); o == nil || !verifyMLDSA(o, subtreeMessage(p, o, c.log()), c.Signature) {
		return fmt.Errorf("operator %d's signature on the log of size %d is not by a key in force for batch %d", c.Operator, c.Size, batch)
	}
	return c.checkProof(w)
}

func (c Cosignature) checkProof(w *Window) error {
	smaller, larger := c.inOrder(w)
	if err := mtc.CheckConsistency(smaller, larger.End, larger.Hash, c.Proof); err != nil {
		return fmt.Errorf("operator %d's log of size %d and that of window %d: %w", c.Operator, c.Size, w.Number, err)
	}
	return nil
}

// reach returns the size up to which v shows that an operator has signed the log.
func (v View) reach(operator int) (size uint64) {
	for _, s := range v {
		if s.Signers().Has(operator) {
			size = max(size, s.Size)
		}
		for _, c := range s.cosignatures {
			if c.Operator == operator {
				size = max(size, min(c.Size, s.Size))
			}
		}
	}
	return size
}

// Needs reports whether c, proved against v's newest window, would count for a live entry
// of format 3 for which v has no signature by that operator.
func (v View) Needs(c Cosignature) bool { return len(v) > 0 && v.needs(c, v[0].Window) }

func (v View) needs(c Cosignature, carrier *Window) bool {
	first, ok := v[0].Batch(max(v[0].First(), v[0].Boundary3))
	return ok && v[0].Format == Format3 && min(c.Size, carrier.Size) > max(first.Start, v.reach(c.Operator))
}

// keepFarthest drops, in place, each cosignature that adds nothing to the rest of v. That
// leaves an operator at most one, on the newest window that will do.
func (v View) keepFarthest() {
	for i, s := range slices.Backward(v) {
		v[i] = s.cosigned(nil)
		v[i] = s.cosigned(slices.DeleteFunc(slices.Clone(s.cosignatures), func(c Cosignature) bool { return !v.needs(c, s.Window) }))
	}
}

// WithCosignatures returns v with its newest window carrying those of the cosignatures
// that it needs, proved from the log's nodes. The caller must have verified their
// signatures. It fails if one is not of that log, or the nodes do not reach its size.
func (v View) WithCosignatures(nodes mtc.Nodes, more ...Cosignature) (View, error) {
	for _, c := range more {
		if !v.Needs(c) {
			continue
		}
		smaller, larger := c.inOrder(v[0].Window)
		var err error
		if c.Proof, err = nodes.Consistency(0, smaller.End, larger.End); err != nil {
			return nil, fmt.Errorf("proving operator %d's log of size %d: %w", c.Operator, c.Size, err)
		}
		if err := c.checkProof(v[0].Window); err != nil {
			return nil, err
		}
		v = slices.Clone(v)
		v[0] = v[0].Carrying(c)
	}
	return NewView(v...), nil
}

// Carrying returns s with more cosignatures, which have their proofs against it. Each
// operator's largest is kept. Only [Signed.Verify] checks them.
func (s *Signed) Carrying(more ...Cosignature) *Signed {
	all := slices.Concat(s.cosignatures, more)
	slices.SortStableFunc(all, func(a, b Cosignature) int {
		return cmp.Or(cmp.Compare(a.Operator, b.Operator), cmp.Compare(b.Size, a.Size))
	})
	return s.cosigned(slices.CompactFunc(all, func(a, b Cosignature) bool { return a.Operator == b.Operator }))
}

// cosigned returns s carrying just the given cosignatures.
func (s *Signed) cosigned(cosignatures []Cosignature) *Signed {
	if len(cosignatures) == 0 && len(s.cosignatures) == 0 {
		return s
	}
	w := *s.Window
	w.cosignatures = cosignatures
	return &Signed{Window: &w, Signatures: s.Signatures}
}

// SignersOf returns the operators that vouch for the entry at index. They are its batch's
// Signers and, if that batch is of format 3 and its policy is Instant, those whose
// cosignatures reach above the index.
func (v View) SignersOf(p *policy.Policy, index uint64) policy.Set {
	if len(v) == 0 {
		return 0
	}
	batch, _, ok := v[0].SubtreeOf(index)
	if !ok {
		return 0
	}
	signers := v.Signers(batch)
	if v[0].FormatOf(batch) != Format3 || !v.Newest(p).At(batch).Instant {
		return signers
	}
	for _, s := range v {
		for _, c := range s.cosignatures {
			if c.Size > index && s.listsAs(v[0].Window, batch) {
				signers = signers.With(c.Operator)
			}
		}
	}
	return signers
}

func (v View) hasCosignatures() bool {
	return slices.ContainsFunc(v, func(s *Signed) bool { return len(s.cosignatures) > 0 })
}

// Marshal returns the cosignature's one encoding.
func (c Cosignature) Marshal() []byte {
	b := binary.BigEndian.AppendUint64([]byte{byte(c.Operator)}, c.Size)
	b = append(append(b, c.Root[:]...), c.Signature...)
	return mtc.AppendHashes(append(b, byte(len(c.Proof))), c.Proof)
}

// ParseCosignature parses at most MaxCosignatureSize bytes, without verifying them.
func ParseCosignature(b []byte) (c Cosignature, _ error) {
	if s := cryptobyte.String(b); !c.read(&s) || !s.Empty() {
		return Cosignature{}, errors.New("signed size is malformed")
	}
	return c, nil
}

func (c *Cosignature) read(s *cryptobyte.String) bool {
	var operator, length uint8
	c.Signature = make([]byte, mldsa44.SignatureSize)
	ok := s.ReadUint8(&operator) && s.ReadUint64(&c.Size) && s.CopyBytes(c.Root[:]) && s.CopyBytes(c.Signature) &&
		s.ReadUint8(&length) && length <= maxProofLength && mtc.ReadHashes(s, &c.Proof, int(length))
	c.Operator = int(operator)
	return ok && operator >= 1 && operator <= policy.MaxOperator && c.Size <= mtc.MaxLogSize
}

func (w *Window) appendCosignatures(b []byte) []byte {
	b = append(b, byte(len(w.cosignatures)))
	for _, c := range w.cosignatures {
		b = append(b, c.Marshal()...)
	}
	return b
}

// readCosignatures returns s carrying what appendCosignatures wrote.
func (s *Signed) readCosignatures(b *cryptobyte.String) (*Signed, error) {
	var count uint8
	if !b.ReadUint8(&count) || count > policy.MaxOperator {
		return nil, fmt.Errorf("window %d has no count of signed sizes", s.Number)
	}
	all := make([]Cosignature, count)
	for i := range all {
		if !all[i].read(b) || i > 0 && all[i].Operator <= all[i-1].Operator {
			return nil, fmt.Errorf("a signed size with window %d is malformed, repeated or out of order", s.Number)
		}
	}
	return s.cosigned(all), nil
}
