package mtc

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// MaxCertificateSize is the size of the largest certificate that is parsed.
const MaxCertificateSize = 128 << 10

// Certificate is a parsed certificate: an entry, its key, and the proof that
// leads from the entry to a subtree of the log.
type Certificate struct {
	Entry
	// PublicKey is the DER SubjectPublicKeyInfo.
	PublicKey []byte
	// Index is the entry's position in the log.
	Index uint64
	// Start and End are the range of the log that Proof is relative to.
	Start, End uint64
	Proof      []Hash
	// Signatures is empty in the compact form of a certificate. The standalone form
	// has signatures on the subtree, so that it verifies without a window.
	Signatures []SubtreeSignature
}

// Serial returns the serial number of the certificate at index in the log.
func Serial(index uint64) uint64 { return LogNumber<<48 | index }

// SerialIndex is the inverse of Serial. It fails for a serial of another log.
func SerialIndex(serial uint64) (index uint64, ok bool) {
	return serial & MaxLogSize, serial>>48 == LogNumber
}

// NewCertificate returns the DER certificate for the entry at index in the log,
// given its key and its inclusion proof in a subtree. It fails unless the key is
// the entry's and the proof leads to that subtree.
func NewCertificate(entry, spki []byte, index uint64, to Subtree, proof []Hash) (der []byte, err error) {
	c, err := CertificateOf(entry, spki, index)
	if err != nil {
		return nil, err
	}
	if c, err = c.WithPath(to, proof); err != nil {
		return nil, err
	}
	return c.marshal()
}

// CertificateOf returns the certificate, with no proof yet, for the entry at index in
// the log. It fails unless the key is the entry's. The result aliases both.
func CertificateOf(entry, spki []byte, index uint64) (*Certificate, error) {
	var e Entry
	if err := e.parse(entry); err != nil {
		return nil, fmt.Errorf("malformed entry: %w", err)
	}
	if sha256.Sum256(spki) != e.KeyHash {
		return nil, errors.New("the key is not the one that the entry names")
	}
	return &Certificate{Entry: e, PublicKey: spki, Index: index}, nil
}

// WithPath returns c with an inclusion proof in place of its own, and no signatures. It
// fails unless the proof leads to the given subtree.
func (c *Certificate) WithPath(to Subtree, path []Hash) (*Certificate, error) {
	with := *c
	with.Start, with.End, with.Proof, with.Signatures = to.Start, to.End, path, nil
	head, err := with.Head()
	if err != nil {
		return nil, err
	}
	if head != to {
		return nil, errors.New("the proof does not lead to the signed head")
	}
	return &with, nil
}

func (c *Certificate) marshal() ([]byte, error) {
	const framing = 96 // more than the tags, lengths and fixed fields take
	size := len(c.identity) + len(c.PublicKey) + len(c.extensions) + len(c.Proof)*HashSize + framing
	for _, s := range c.Signatures {
		size += 3 + len(s.Cosigner) + len(s.Signature)
	}
	b := cryptobyte.NewBuilder(make([]byte, 0, size))
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
			b.AddBytes([]byte(derVersion3))
			b.AddASN1Uint64(Serial(c.Index))
			b.AddBytes([]byte(c.Draft.proofAlgorithm()))
			b.AddBytes(c.identity)
			b.AddBytes(c.PublicKey)
			b.AddBytes(c.extensions)
		})
		b.AddBytes([]byte(c.Draft.proofAlgorithm()))
		b.AddASN1(asn1.BIT_STRING, func(b *cryptobyte.Builder) {
			b.AddUint8(0)  // unused bits
			b.AddUint16(0) // entry extensions
			b.AddUint48(c.Start)
			b.AddUint48(c.End)
			b.AddUint16(uint16(len(c.Proof) * HashSize))
			for i := range c.Proof {
				b.AddBytes(c.Proof[i][:])
			}
			if c.Draft == Draft9 {
				b.AddUint24LengthPrefixed(c.addSignatures)
			} else {
				b.AddUint16LengthPrefixed(c.addSignatures)
			}
		})
	})
	return b.Bytes()
}

// ParseCertificate parses a DER certificate of at most MaxCertificateSize
// bytes. The result aliases der, and nothing in it is verified.
//
// Parsing is strict, so that no two inputs give the same entry, index, proof
// and signatures: every byte is either hashed or has one allowed value.
func ParseCertificate(der []byte) (*Certificate, error) {
	c := new(Certificate)
	if err := c.parseCertificate(der); err != nil {
		return nil, fmt.Errorf("malformed certificate: %w", err)
	}
	return c, nil
}

func (c *Certificate) parseCertificate(s cryptobyte.String) error {
	if len(s) > MaxCertificateSize {
		return fmt.Errorf("larger than %d bytes", MaxCertificateSize)
	}
	var tbs cryptobyte.String
	if !unwrap(&s, asn1.SEQUENCE) || !s.ReadASN1(&tbs, asn1.SEQUENCE) {
		return errors.New("not a DER X.509 certificate")
	}
	draft := Draft5
	if skip(&s, derProofAlgorithm9) {
		draft = Draft9
	} else if !skip(&s, derProofAlgorithm5) {
		return errors.New("not a Merkle Tree Certificate: it has another signature algorithm")
	}
	if err := c.parseTBS(tbs, draft); err != nil {
		return err
	}
	if c.Draft != draft {
		return fmt.Errorf("its signature algorithm is of draft %d, and its issuer of draft %d", draft, c.Draft)
	}
	var proof []byte
	if !s.ReadASN1BitStringAsBytes(&proof) || !s.Empty() {
		return errors.New("proof is not a string of whole bytes at the end")
	}
	return c.parseProof(proof)
}

func (c *Certificate) parseTBS(s cryptobyte.String, draft Draft) (err error) {
	var serial uint64
	if !skip(&s, derVersion3) || !s.ReadASN1Integer(&serial) || !skip(&s, draft.proofAlgorithm()) {
		return errors.New("bad version, serial number or signature algorithm")
	}
	var ours bool
	if c.Index, ours = SerialIndex(serial); !ours {
		return fmt.Errorf("serial number %#x is not one of log %d", serial, LogNumber)
	}
	if err := c.readIdentity(&s); err != nil {
		return err
	}
	if !s.ReadASN1Element((*cryptobyte.String)(&c.PublicKey), asn1.SEQUENCE) {
		return errors.New("bad public key")
	}
	if c.KeyAlgorithm, err = keyAlgorithm(c.PublicKey); err != nil {
		return err
	}
	c.KeyHash = sha256.Sum256(c.PublicKey)
	return c.parseExtensions(s)
}

// parseProof parses an MTCProof.
func (c *Certificate) parseProof(s cryptobyte.String) error {
	const emptyList = "\x00\x00"
	var path, signatures cryptobyte.String
	if !skip(&s, emptyList) || !s.ReadUint48(&c.Start) || !s.ReadUint48(&c.End) ||
		!s.ReadUint16LengthPrefixed(&path) || len(path)%HashSize != 0 {
		return errors.New("bad proof")
	}
	var ok bool
	if c.Draft == Draft9 {
		ok = s.ReadUint24LengthPrefixed(&signatures)
	} else {
		ok = s.ReadUint16LengthPrefixed(&signatures)
	}
	if !ok || !s.Empty() {
		return errors.New("proof does not end with its list of signatures")
	}
	c.Proof = make([]Hash, len(path)/HashSize)
	for i := range c.Proof {
		c.Proof[i] = Hash(path[i*HashSize:])
	}
	return c.parseSignatures(signatures)
}

// AppendEntry appends the log entry that the certificate stands for.
func (c *Certificate) AppendEntry(dst []byte) []byte {
	dst = append(dst, entryHeader+derVersion3...)
	dst = append(dst, c.identity...)
	dst = append(dst, c.KeyAlgorithm...)
	dst = append(appendHeader(dst, asn1.OCTET_STRING, HashSize), c.KeyHash[:]...)
	return append(dst, c.extensions...)
}

// Head returns the subtree that the certificate's proof leads to. The
// certificate is authentic only if the caller trusts that subtree.
func (c *Certificate) Head() (Subtree, error) {
	if c.Index < c.Start || c.Index >= c.End {
		return Subtree{}, fmt.Errorf("index %d is outside the range [%d, %d)", c.Index, c.Start, c.End)
	}
	leaf := LeafHash(c.AppendEntry(make([]byte, 0, 512)))
	root, err := EvaluateProof(leaf, c.Index-c.Start, c.End-c.Start, c.Proof)
	return Subtree{Start: c.Start, End: c.End, Hash: root}, err
}
