package window

import (
	"crypto"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"github.com/lantern-trust/lantern/policy"
)

const timestampSize = 8

// The sizes of an encoded Signature.
const (
	bareSize = 1 + mldsa44.SignatureSize
	// SignatureSize is the size without a signature on a subtree.
	SignatureSize = bareSize + timestampSize + mldsa44.SignatureSize
	// MaxSignatureSize is the size with one.
	MaxSignatureSize = SignatureSize + mldsa44.SignatureSize
)

// SignatureSize returns the size of an operator's encoded signature on w.
func (w *Window) SignatureSize() int {
	if w.signsSubtree() {
		return MaxSignatureSize
	}
	return SignatureSize
}

// Signature is one operator's signature on a window or a slice's head, with its
// cosignatures on the checkpoint of the log as of that, and on a subtree.
type Signature struct {
	Operator int
	// Window is the ML-DSA-44 signature on the number and hash of the window or head.
	Window []byte
	// Checkpoint is a C2SP tlog-cosignature timestamped_signature.
	Checkpoint []byte
	// Subtree is the draft's subtree signature on the whole log in format 3, and on
	// the batch's head in format 2, unless that is empty. There is none in format 1.
	Subtree []byte
}

// Sign signs w, its checkpoint and its batch as the given operator. It does not
// guard against signing two windows with one number: the caller must. A signer that
// has seen a later window passes the zero time, since a checkpoint's timestamp
// says that the signer knew of no larger log.
func Sign(p *policy.Policy, w *Window, operator int, key crypto.Signer, now time.Time) (Signature, error) {
	return w.claim(p).sign(operator, key, now)
}

// signsSubtree reports whether a signature on w includes one on a subtree. In format 2
// that is its batch, and an empty batch is no subtree.
func (w *Window) signsSubtree() bool {
	return w.Format == Format3 || w.Format == Format2 && w.Head().Size() > 0
}

func (w *Window) claim(p *policy.Policy) claim {
	if w.Format == Format3 {
		c := w.Slice().claim(w.Under(p))
		c.kind, c.number = "window", w.Number
		return c
	}
	// The number is spelled out so that two signatures and two hashes are enough to
	// prove double signing.
	hash, log := w.Hash(), w.log()
	c := claim{
		kind: "window", number: w.Number, policy: w.Under(p), log: &log,
		message: p.Message("window signature", append(binary.BigEndian.AppendUint64(nil, w.Number), hash[:]...)),
	}
	if w.signsSubtree() {
		c.subtree = new(w.Head())
	}
	return c
}

// Verify checks every part of s against w.
func (s Signature) Verify(p *policy.Policy, w *Window) error { return s.verify(w.claim(p)) }

// Append appends the encoding of s.
func (s Signature) Append(dst []byte) []byte {
	dst = append(append(dst, byte(s.Operator)), s.Window...)
	return append(append(dst, s.Checkpoint...), s.Subtree...)
}

// Clone returns a copy of s that shares no memory with it.
func (s Signature) Clone() Signature {
	return Signature{s.Operator, slices.Clone(s.Window), slices.Clone(s.Checkpoint), slices.Clone(s.Subtree)}
}

// ParseSignature parses exactly SignatureSize or MaxSignatureSize bytes, without
// verifying them. The result aliases b.
func ParseSignature(b []byte) (Signature, error) { return parseSignature(b, SignatureSize) }

func parseSignature(b []byte, shortSize int) (Signature, error) {
	if len(b) != shortSize && len(b) != MaxSignatureSize {
		return Signature{}, errors.New("window signature has the wrong length")
	}
	if b[0] < 1 || b[0] > policy.MaxOperator {
		return Signature{}, fmt.Errorf("window signature names operator %d", b[0])
	}
	return splitSignature(b), nil
}

// splitSignature takes bytes of any of a signature's three sizes.
func splitSignature(b []byte) Signature {
	s := Signature{Operator: int(b[0]), Window: b[1:bareSize:bareSize]}
	if len(b) > bareSize {
		s.Checkpoint = b[bareSize:SignatureSize:SignatureSize]
	}
	if len(b) > SignatureSize {
		s.Subtree = slices.Clip(b[SignatureSize:])
	}
	return s
}
