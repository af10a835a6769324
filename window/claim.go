package window

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A claim is what the parts of a Signature say, for a window and for a slice alike.
type claim struct {
	kind   string // "window" or "slice"
	number uint64
	policy *policy.Policy // in force

	message      []byte       // what Signature.Window signs
	log, subtree *mtc.Subtree // what Checkpoint and Subtree sign, or nil for none
}

func (c claim) String() string { return fmt.Sprintf("%s %d", c.kind, c.number) }

func (c claim) sign(operator int, key crypto.Signer, now time.Time) (Signature, error) {
	o := c.policy.Operator(operator)
	if o == nil {
		return Signature{}, fmt.Errorf("signing %v: the policy in force has no operator %d", c, operator)
	}
	var err error
	sign := func(message []byte) (signature []byte) {
		if err == nil {
			signature, err = key.Sign(rand.Reader, message, crypto.Hash(0))
		}
		return signature
	}
	s := Signature{Operator: operator, Window: sign(c.message)}
	if c.log != nil {
		timestamp := uint64(max(now.Unix(), 0))
		cosignature := sign(mtc.CosignedMessage(o.CosignerID, c.policy.CAID, timestamp, *c.log))
		s.Checkpoint = append(binary.BigEndian.AppendUint64(nil, timestamp), cosignature...)
	}
	if c.subtree != nil {
		s.Subtree = sign(subtreeMessage(c.policy, o, *c.subtree))
	}
	if err != nil {
		return Signature{}, fmt.Errorf("signing %v: %w", c, err)
	}
	return s, nil
}

func (s Signature) verifyBare(c claim) error {
	o := c.policy.Operator(s.Operator)
	if o == nil {
		return fmt.Errorf("%v is signed by unknown operator %d", c, s.Operator)
	}
	if !verifyMLDSA(o, c.message, s.Window) {
		return fmt.Errorf("operator %d's signature on %v is invalid", s.Operator, c)
	}
	return nil
}

func (s Signature) verify(c claim) error {
	if err := s.verifyBare(c); err != nil {
		return err
	}
	p, o := c.policy, c.policy.Operator(s.Operator)
	if (c.log != nil) != (len(s.Checkpoint) > 0) || c.log != nil && !cosignedBy(p, o, *c.log, s.Checkpoint) {
		return fmt.Errorf("operator %d's cosignature on the checkpoint of %v is invalid", s.Operator, c)
	}
	if (c.subtree != nil) != (len(s.Subtree) > 0) || c.subtree != nil && !verifyMLDSA(o, subtreeMessage(p, o, *c.subtree), s.Subtree) {
		return fmt.Errorf("operator %d's signature on the subtree of %v is invalid", s.Operator, c)
	}
	return nil
}

// cosignedBy checks a timestamped_signature on the whole log.
func cosignedBy(p *policy.Policy, o *policy.Operator, log mtc.Subtree, signature []byte) bool {
	if len(signature) < timestampSize {
		return false
	}
	timestamp := binary.BigEndian.Uint64(signature)
	return timestamp <= math.MaxInt64 && verifyMLDSA(o, mtc.CosignedMessage(o.CosignerID, p.CAID, timestamp, log), signature[timestampSize:])
}

func subtreeMessage(p *policy.Policy, o *policy.Operator, subtree mtc.Subtree) []byte {
	return mtc.CosignedMessage(o.CosignerID, p.CAID, 0, subtree)
}

func verifyMLDSA(o *policy.Operator, message, signature []byte) bool {
	return len(signature) == mldsa44.SignatureSize && mldsa44.Verify(o.CosignKey, message, nil, signature)
}

func (c claim) verifyEach(signatures []Signature, verify func(Signature, claim) error) error {
	if err := c.checkSigners(signatures); err != nil {
		return err
	}
	for _, signature := range signatures {
		if err := verify(signature, c); err != nil {
			return err
		}
	}
	return nil
}

func (c claim) checkSigners(signatures []Signature) error {
	last := 0
	for _, signature := range signatures {
		if !c.policy.Members().Has(signature.Operator) {
			return fmt.Errorf("%v is signed by unknown operator %d", c, signature.Operator)
		}
		if signature.Operator <= last {
			return fmt.Errorf("%v: operator %d's signature is repeated or out of order", c, signature.Operator)
		}
		last = signature.Operator
	}
	return nil
}

// readSignatures reads the rest of s: a count, and signatures of the given size.
func (c claim) readSignatures(s cryptobyte.String, size int) (signatures []Signature, _ error) {
	var count uint8
	if !s.ReadUint8(&count) || len(s) != int(count)*size {
		return nil, fmt.Errorf("signed %s has the wrong length", c.kind)
	}
	for encoded := range slices.Chunk(s, size) {
		signatures = append(signatures, splitSignature(encoded))
	}
	return signatures, c.checkSigners(signatures)
}

func appendSignatures(b []byte, signatures []Signature) []byte {
	b = append(slices.Grow(b, 1+len(signatures)*MaxSignatureSize), byte(len(signatures)))
	for _, signature := range signatures {
		b = signature.Append(b)
	}
	return b
}

func signersOf(signatures []Signature) (signers policy.Set) {
	for _, signature := range signatures {
		signers = signers.With(signature.Operator)
	}
	return signers
}

// mergeSignatures returns the held signatures and those of new signers, in order.
func mergeSignatures(held, more []Signature) []Signature {
	all := slices.Concat(held, more)
	slices.SortStableFunc(all, func(a, b Signature) int { return cmp.Compare(a.Operator, b.Operator) })
	return slices.CompactFunc(all, func(a, b Signature) bool { return a.Operator == b.Operator })
}
