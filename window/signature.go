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

// SignatureSize is the size of an encoded Signature.
const SignatureSize = 1 + mldsa44.SignatureSize + timestampSize + mldsa44.SignatureSize

// Signature is one operator's signature on a window, and its cosignature on the
// checkpoint of the log that the window describes.
type Signature struct {
	Operator int
	// Window is the ML-DSA-44 signature on the window's number and hash.
	Window []byte
	// Checkpoint is a C2SP tlog-cosignature timestamped_signature.
	Checkpoint []byte
}

// Sign signs w and its checkpoint as the given operator. It does not guard
// against signing two windows with one number: the caller must.
func Sign(p *policy.Policy, w *Window, operator int, key crypto.Signer, now time.Time) (Signature, error) {
	o := p.Operator(operator)
	if o == nil {
		return Signature{}, fmt.Errorf("signing window %d: the policy has no operator %d", w.Number, operator)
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
	return Signature{Operator: operator, Window: signature, Checkpoint: checkpoint}, nil
}

// message returns what Signature.Window signs. The number is spelled out so
// that two signatures and two hashes are enough to prove double signing.
func (w *Window) message(p *policy.Policy) []byte {
	hash := w.Hash()
	return p.Message("window signature", append(binary.BigEndian.AppendUint64(nil, w.Number), hash[:]...))
}

// Verify checks both parts of s against w.
func (s Signature) Verify(p *policy.Policy, w *Window) error { return s.verify(p, w, w.message(p)) }

func (s Signature) verify(p *policy.Policy, w *Window, message []byte) error {
	o := p.Operator(s.Operator)
	if o == nil {
		return fmt.Errorf("window %d is signed by unknown operator %d", w.Number, s.Operator)
	}
	if !verifyMLDSA(o, message, s.Window) {
		return fmt.Errorf("operator %d's signature on window %d is invalid", s.Operator, w.Number)
	}
	if !w.cosignedBy(p, o, s.Checkpoint) {
		return fmt.Errorf("operator %d's cosignature on the checkpoint of window %d is invalid", s.Operator, w.Number)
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

// Append appends the encoding of s: SignatureSize bytes, if Sign or
// ParseSignature made it.
func (s Signature) Append(dst []byte) []byte {
	return append(append(append(dst, byte(s.Operator)), s.Window...), s.Checkpoint...)
}

// ParseSignature parses exactly SignatureSize bytes, without verifying them.
// The result aliases b.
func ParseSignature(b []byte) (Signature, error) {
	if len(b) != SignatureSize {
		return Signature{}, errors.New("window signature has the wrong length")
	}
	if b[0] < 1 || b[0] > policy.MaxOperator {
		return Signature{}, fmt.Errorf("window signature names operator %d", b[0])
	}
	const split = 1 + mldsa44.SignatureSize
	return Signature{Operator: int(b[0]), Window: b[1:split:split], Checkpoint: slices.Clip(b[split:])}, nil
}
