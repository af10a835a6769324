package window

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/policy"
)

// ErrNoQuorum is the error for a window with too few signatures.
var ErrNoQuorum = errors.New("too few signatures")

// Signed is a window with signatures.
type Signed struct {
	*Window
	// Signatures is in ascending order of operator, with none repeated.
	Signatures []Signature
}

// MaxSignedSize returns the size of the largest signed window under p.
func MaxSignedSize(p *policy.Policy) int {
	return 1 + 4 + headerSize + p.WindowLength*batchSize + 1 + len(p.Operators)*SignatureSize
}

// Marshal returns the encoding of the window and its signatures.
func (s *Signed) Marshal() []byte {
	b := make([]byte, 0, 1+4+headerSize+len(s.Batches)*batchSize+1+len(s.Signatures)*SignatureSize)
	b = appendBlock(append(b, signedV1), s.Window.Marshal())
	b = append(b, byte(len(s.Signatures)))
	for _, signature := range s.Signatures {
		b = signature.Append(b)
	}
	return b
}

// ParseSigned parses a signed window of policy p, which has at most
// MaxSignedSize bytes. It verifies no signature. The result aliases b.
func ParseSigned(p *policy.Policy, b []byte) (*Signed, error) {
	s := cryptobyte.String(b)
	if err := readVersion(&s, signedV1, "signed window"); err != nil {
		return nil, err
	}
	var body []byte
	var count uint8
	if !readBlock(&s, &body) || !s.ReadUint8(&count) || len(s) != int(count)*SignatureSize {
		return nil, errors.New("signed window has the wrong length")
	}
	w, err := Parse(p, body)
	if err != nil {
		return nil, err
	}
	signed := &Signed{Window: w}
	for encoded := range slices.Chunk(s, SignatureSize) {
		signature, err := ParseSignature(encoded)
		if err != nil {
			return nil, err
		}
		signed.Signatures = append(signed.Signatures, signature)
	}
	if err := signed.checkSigners(p); err != nil {
		return nil, err
	}
	return signed, nil
}

func appendBlock(dst, block []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(len(block))), block...)
}

func readBlock(s *cryptobyte.String, block *[]byte) bool {
	var size uint32
	return s.ReadUint32(&size) && s.ReadBytes(block, int(size))
}

func (s *Signed) checkSigners(p *policy.Policy) error {
	last := 0
	for _, signature := range s.Signatures {
		if !p.Members().Has(signature.Operator) {
			return fmt.Errorf("window %d is signed by unknown operator %d", s.Number, signature.Operator)
		}
		if signature.Operator <= last {
			return fmt.Errorf("window %d: operator %d's signature is repeated or out of order", s.Number, signature.Operator)
		}
		last = signature.Operator
	}
	return nil
}

// Verify returns nil if the window is p's, every signature is valid, and there
// is a quorum of them.
func (s *Signed) Verify(p *policy.Policy) error {
	if err := s.VerifySignatures(p); err != nil {
		return err
	}
	if len(s.Signatures) < p.Quorum {
		return fmt.Errorf("window %d has %w: %d, want %d", s.Number, ErrNoQuorum, len(s.Signatures), p.Quorum)
	}
	return nil
}

// VerifySignatures is Verify without the demand for a quorum.
func (s *Signed) VerifySignatures(p *policy.Policy) error {
	if err := s.check(p); err != nil {
		return err
	}
	if err := s.checkSigners(p); err != nil {
		return err
	}
	message := s.message(p)
	for _, signature := range s.Signatures {
		if err := signature.verify(p, s.Window, message); err != nil {
			return err
		}
	}
	return nil
}

// Signers returns the operators whose signatures s carries.
func (s *Signed) Signers() policy.Set {
	var signers policy.Set
	for _, signature := range s.Signatures {
		signers = signers.With(signature.Operator)
	}
	return signers
}

// Merge returns a copy of s with the signatures of new signers added.
// The caller must have verified them.
func (s *Signed) Merge(signatures ...Signature) *Signed {
	all := slices.Concat(s.Signatures, signatures)
	slices.SortStableFunc(all, func(a, b Signature) int { return cmp.Compare(a.Operator, b.Operator) })
	all = slices.CompactFunc(all, func(a, b Signature) bool { return a.Operator == b.Operator })
	return &Signed{Window: s.Window, Signatures: all}
}

// IsSigned reports whether b starts as a signed window does.
func IsSigned(b []byte) bool { return len(b) > 5 && b[0] == signedV1 && b[5] == windowV1 }
