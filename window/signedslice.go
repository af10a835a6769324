package window

import (
	"crypto"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/policy"
)

// SignedSlice is a slice's head with signatures.
type SignedSlice struct {
	*Slice
	// Signatures is in ascending order of operator, with none repeated.
	Signatures []Signature
}

// forRelyingParties reports whether signatures on s have all three parts. Otherwise they
// have only that on the head, which no verifier of certificates takes.
func (s *Slice) forRelyingParties(p *policy.Policy) bool { return s.Closes() || s.Under(p).Instant }

func (s *Slice) claim(p *policy.Policy) claim {
	hash := s.Hash()
	c := claim{
		kind: "slice", number: s.Number, policy: s.Under(p),
		message: p.Message("slice signature", append(binary.BigEndian.AppendUint64(nil, s.Number), hash[:]...)),
	}
	if log := s.Log(); s.forRelyingParties(p) {
		c.log, c.subtree = &log, &log
	}
	return c
}

// SignatureSize returns the size of an operator's encoded signature on s.
func (s *Slice) SignatureSize(p *policy.Policy) int {
	if s.forRelyingParties(p) {
		return MaxSignatureSize
	}
	return bareSize
}

// SignSlice is [Sign] for a slice's head. It signs the checkpoint, and the whole log as a
// subtree, only if the batch's policy is Instant or the slice closes it. The caller must
// guard against signing two heads with one number.
func SignSlice(p *policy.Policy, s *Slice, operator int, key crypto.Signer, now time.Time) (Signature, error) {
	return s.claim(p).sign(operator, key, now)
}

// VerifySlice checks every part of s against a slice's head.
func (s Signature) VerifySlice(p *policy.Policy, head *Slice) error { return s.verify(head.claim(p)) }

// ParseSliceSignature parses a signature of either size that one on a slice can have,
// without verifying it. The result aliases b.
func ParseSliceSignature(b []byte) (Signature, error) { return parseSignature(b, bareSize) }

// SignedSlice returns s as the slice that closed its batch, or nil before format 3.
func (s *Signed) SignedSlice() *SignedSlice {
	if s.Format != Format3 {
		return nil
	}
	return &SignedSlice{Slice: s.Slice(), Signatures: s.Signatures}
}

// MaxSignedSliceSize returns the size of the largest signed slice under p.
func MaxSignedSliceSize(p *policy.Policy) int { return 1 + SliceSize + 1 + p.Seats()*MaxSignatureSize }

// Marshal returns the encoding of the head and its signatures.
func (s *SignedSlice) Marshal() []byte {
	return appendSignatures(append([]byte{signedSliceV1}, s.Slice.Marshal()...), s.Signatures)
}

// ParseSignedSlice parses a signed slice of policy p, which has at most
// MaxSignedSliceSize bytes. It verifies no signature. The result aliases b.
func ParseSignedSlice(p *policy.Policy, b []byte) (*SignedSlice, error) {
	rest := cryptobyte.String(b)
	if _, err := readVersion(&rest, "signed slice", signedSliceV1); err != nil {
		return nil, err
	}
	var body []byte
	if !rest.ReadBytes(&body, SliceSize) {
		return nil, errors.New("signed slice is cut short")
	}
	head, err := ParseSlice(p, body)
	if err != nil {
		return nil, err
	}
	signatures, err := claim{kind: "slice", number: head.Number, policy: head.Under(p)}.readSignatures(rest, head.SignatureSize(p))
	if err != nil {
		return nil, err
	}
	return &SignedSlice{Slice: head, Signatures: signatures}, nil
}

// MaxSlices is the length of the longest list of signed slices.
const MaxSlices = 64

// MarshalSlices encodes a list: each after its length, in four bytes.
func MarshalSlices(list []*SignedSlice) (b []byte) {
	for _, s := range list {
		b = appendBlock(b, s.Marshal())
	}
	return b
}

// ParseSlices is [ParseSignedSlice] for a list.
func ParseSlices(p *policy.Policy, b []byte) (list []*SignedSlice, _ error) {
	for rest := cryptobyte.String(b); !rest.Empty(); {
		var encoded []byte
		if len(list) == MaxSlices || !readBlock(&rest, &encoded) {
			return nil, errors.New("list of slices is cut short, or too long")
		}
		s, err := ParseSignedSlice(p, encoded)
		if err != nil {
			return nil, err
		}
		list = append(list, s)
	}
	return list, nil
}

// IsSignedSlice reports whether b starts as a signed slice does.
func IsSignedSlice(b []byte) bool { return len(b) > 1 && b[0] == signedSliceV1 && b[1] == sliceV1 }

// Verify returns nil if the slice is p's, every part of every signature is valid, and
// there is a quorum of them.
func (s *SignedSlice) Verify(p *policy.Policy) error {
	err := s.VerifySignatures(p)
	if err == nil && len(s.Signatures) < p.Quorum {
		return fmt.Errorf("slice %d has %w: %d, want %d", s.Number, ErrNoQuorum, len(s.Signatures), p.Quorum)
	}
	return err
}

// VerifySignatures is Verify without the demand for a quorum.
func (s *SignedSlice) VerifySignatures(p *policy.Policy) error {
	if err := s.check(p); err != nil {
		return err
	}
	return s.claim(p).verifyEach(s.Signatures, Signature.verify)
}

// Signers returns the operators whose signatures s carries.
func (s *SignedSlice) Signers() policy.Set { return signersOf(s.Signatures) }

// Merge returns a copy of s with the signatures of new signers added.
// The caller must have verified them.
func (s *SignedSlice) Merge(signatures ...Signature) *SignedSlice {
	return &SignedSlice{Slice: s.Slice, Signatures: mergeSignatures(s.Signatures, signatures)}
}

// Checkpoint is [Signed.Checkpoint] as of this slice. It is nil if only the head is signed.
func (s *SignedSlice) Checkpoint(p *policy.Policy) []byte {
	if !s.forRelyingParties(p) {
		return nil
	}
	return checkpoint(s.Under(p), s.Log(), s.Signatures)
}
