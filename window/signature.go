package window

import (
	"crypto"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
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

// Signature is one operator's signature on a window, with its cosignatures on the
// checkpoint of the log that the window describes and on the window's own batch.
type Signature struct {
	Operator int
	// Window is the ML-DSA-44 signature on the window's number and hash.
	Window []byte
	// Checkpoint is a C2SP tlog-cosignature timestamped_signature.
	Checkpoint []byte
	// Subtree is the draft's subtree signature on the batch's head. There is none
	// for an empty batch, nor in format 1.
	Subtree []byte
}

// Sign signs w, its checkpoint and its batch as the given operator. It does not
// guard against signing two windows with one number: the caller must. A signer that
// has seen a later window passes the zero time, since a checkpoint's timestamp
// says that the signer knew of no larger log.
func Sign(p *policy.Policy, w *Window, operator int, key crypto.Signer, now time.Time) (Signature, error) {
	o := w.Under(p).Operator(operator)
	if o == nil {
		return Signature{}, fmt.Errorf("signing window %d: the policy in force has no operator %d", w.Number, operator)
	}
	signature, err := key.Sign(rand.Reader, w.message(p), crypto.Hash(0))
	if err != nil {
		return Signature{}, fmt.Errorf("signing window %d: %w", w.Number, err)
	}
	timestamp := uint64(max(now.Unix(), 0))
	cosignature, err := key.Sign(rand.Reader, w.cosignedMessage(p, o, timestamp), crypto.Hash(0))
	if err != nil {
		return Signature{}, fmt.Errorf("cosigning checkpoint %d: %w", w.Number, err)
	}
	checkpoint := append(binary.BigEndian.AppendUint64(nil, timestamp), cosignature...)
	s := Signature{Operator: operator, Window: signature, Checkpoint: checkpoint}
	if !w.signsSubtree() {
		return s, nil
	}
	s.Subtree, err = key.Sign(rand.Reader, subtreeMessage(p, o, w.Head()), crypto.Hash(0))
	if err != nil {
		return Signature{}, fmt.Errorf("signing batch %d: %w", w.Number, err)
	}
	return s, nil
}

// message returns what Signature.Window signs. The number is spelled out so
// that two signatures and two hashes are enough to prove double signing.
func (w *Window) message(p *policy.Policy) []byte {
	hash := w.Hash()
	return p.Message("window signature", append(binary.BigEndian.AppendUint64(nil, w.Number), hash[:]...))
}

// Verify checks every part of s against w.
func (s Signature) Verify(p *policy.Policy, w *Window) error { return s.verify(p, w, w.message(p)) }

func (s Signature) verifyBare(p *policy.Policy, w *Window, message []byte) error {
	o := w.Under(p).Operator(s.Operator)
	if o == nil {
		return fmt.Errorf("window %d is signed by unknown operator %d", w.Number, s.Operator)
	}
	if !verifyMLDSA(o, message, s.Window) {
		return fmt.Errorf("operator %d's signature on window %d is invalid", s.Operator, w.Number)
	}
	return nil
}

func (s Signature) verify(p *policy.Policy, w *Window, message []byte) error {
	if err := s.verifyBare(p, w, message); err != nil {
		return err
	}
	o := w.Under(p).Operator(s.Operator)
	if !w.cosignedBy(p, o, s.Checkpoint) {
		return fmt.Errorf("operator %d's cosignature on the checkpoint of window %d is invalid", s.Operator, w.Number)
	}
	if w.signsSubtree() != (len(s.Subtree) > 0) || w.signsSubtree() && !verifyMLDSA(o, subtreeMessage(p, o, w.Head()), s.Subtree) {
		return fmt.Errorf("operator %d's signature on the subtree of batch %d is invalid", s.Operator, w.Number)
	}
	return nil
}

// cosignedBy checks a timestamped_signature on the log's size and root.
func (w *Window) cosignedBy(p *policy.Policy, o *policy.Operator, signature []byte) bool {
	if len(signature) < timestampSize {
		return false
	}
	timestamp := binary.BigEndian.Uint64(signature)
	return timestamp <= math.MaxInt64 && verifyMLDSA(o, w.cosignedMessage(p, o, timestamp), signature[timestampSize:])
}

func verifyMLDSA(o *policy.Operator, message, signature []byte) bool {
	return len(signature) == mldsa44.SignatureSize && mldsa44.Verify(o.CosignKey, message, nil, signature)
}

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
func ParseSignature(b []byte) (Signature, error) {
	if len(b) != SignatureSize && len(b) != MaxSignatureSize {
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
