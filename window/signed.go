package window

import (
	"errors"
	"fmt"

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
	return 1 + 4 + headerSize + p.WindowLength*rowSize + 1 + p.Seats()*MaxSignatureSize
}

// Marshal returns the encoding of the window and its signatures. If any of them
// is bare, all are encoded so.
func (s *Signed) Marshal() []byte {
	if s.IsBare() {
		return s.Bare().appendTo([]byte{bareV1}, s.Window.Marshal())
	}
	return s.appendTo([]byte{signedV1}, s.Window.Marshal())
}

// appendTo appends an encoded window, and then s's signatures.
func (s *Signed) appendTo(b, window []byte) []byte {
	return appendSignatures(appendBlock(b, window), s.Signatures)
}

// ParseSigned parses a signed window of policy p, bare or not, which has at most
// MaxSignedSize bytes. It verifies no signature. The result aliases b.
func ParseSigned(p *policy.Policy, b []byte) (*Signed, error) {
	s := cryptobyte.String(b)
	version, err := readVersion(&s, "signed window", signedV1, bareV1)
	if err != nil {
		return nil, err
	}
	var body []byte
	if !readBlock(&s, &body) {
		return nil, errors.New("signed window has the wrong length")
	}
	w, err := Parse(p, body)
	switch {
	case err != nil:
		return nil, err
	case version == signedV1:
		return readSignatures(p, w, s, w.SignatureSize())
	case len(s) < bareSize:
		return nil, errors.New("bare window has no signature")
	}
	return readSignatures(p, w, s, bareSize)
}

// readSignatures reads the rest of s: a count, and signatures of the given size.
func readSignatures(p *policy.Policy, w *Window, s cryptobyte.String, size int) (*Signed, error) {
	signatures, err := claim{kind: "window", number: w.Number, policy: w.Under(p)}.readSignatures(s, size)
	if err != nil {
		return nil, err
	}
	return &Signed{Window: w, Signatures: signatures}, nil
}

// Verify returns nil if the window is p's, every part of every signature is
// valid, and there is a quorum of them. Any cosignature that it carries is valid too.
func (s *Signed) Verify(p *policy.Policy) error {
	if err := s.VerifySignatures(p); err != nil {
		return err
	}
	return s.checkQuorum(p)
}

func (s *Signed) checkQuorum(p *policy.Policy) error {
	if len(s.Signatures) < p.Quorum {
		return fmt.Errorf("window %d has %w: %d, want %d", s.Number, ErrNoQuorum, len(s.Signatures), p.Quorum)
	}
	return nil
}

// VerifySignatures is Verify without the demand for a quorum.
func (s *Signed) VerifySignatures(p *policy.Policy) error { return s.verifyEach(p, Signature.verify) }

func (s *Signed) verifyEach(p *policy.Policy, verify func(Signature, claim) error) error {
	if err := s.check(p); err != nil {
		return err
	}
	if err := s.claim(p).verifyEach(s.Signatures, verify); err != nil {
		return err
	}
	for _, c := range s.cosignatures {
		if err := c.Verify(p, s.Window); err != nil {
			return err
		}
	}
	return nil
}

// Signers returns the operators whose signatures s carries.
func (s *Signed) Signers() policy.Set { return signersOf(s.Signatures) }

// Merge returns a copy of s with the signatures of new signers added.
// The caller must have verified them.
func (s *Signed) Merge(signatures ...Signature) *Signed {
	return &Signed{Window: s.Window, Signatures: mergeSignatures(s.Signatures, signatures)}
}

// IsSigned reports whether b starts as a signed window does.
func IsSigned(b []byte) bool {
	return len(b) > 5 && (b[0] == signedV1 || b[0] == bareV1) && b[5] >= windowV1 && b[5] <= windowV3
}
