package mtc

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// MaxEntrySize is the size of the largest entry that a bundle can hold.
const MaxEntrySize = 1<<16 - 1

// Entry is what a log entry says.
type Entry struct {
	// Null is set for the null entry, whose other fields are zero.
	Null bool

	Draft               Draft
	CAID                string
	NotBefore, NotAfter time.Time
	// KeyAlgorithm is the DER AlgorithmIdentifier of the subject's key.
	KeyAlgorithm []byte
	// KeyHash is the SHA-256 of the DER SubjectPublicKeyInfo.
	KeyHash Hash
	Names   []string
	// Validators has bit i set if operator i validated every name. It is zero
	// if the entry has no such list, as those of other CAs do not.
	Validators uint64

	// The DER of the fields that a certificate repeats: issuer, validity and
	// subject; and the extensions.
	identity, extensions []byte
}

// ParseEntry parses a MerkleTreeCertEntry of at most MaxEntrySize bytes.
// The result aliases entry.
func ParseEntry(entry []byte) (*Entry, error) { return parseInto(new(Entry), entry) }

// An EntryParser is ParseEntry for many entries in a row. It reads the issuer and validity that a
// batch's entries share only once. The zero value is ready to use, by one goroutine.
type EntryParser struct {
	last     Entry
	identity []byte // a copy of the last's, since the caller may reuse that memory
}

// Parse returns an entry that, with its list of names, is valid until the next call.
func (p *EntryParser) Parse(entry []byte) (*Entry, error) {
	p.last.identity, p.last.Names, p.last.Validators = p.identity, p.last.Names[:0], 0
	e, err := parseInto(&p.last, entry)
	if err != nil {
		p.last.identity = nil
	}
	p.identity = append(p.identity[:0], p.last.identity...)
	return e, err
}

func parseInto(e *Entry, entry []byte) (*Entry, error) {
	if string(entry) == NullEntry {
		return &Entry{Null: true}, nil
	}
	if err := e.parse(entry); err != nil {
		return nil, fmt.Errorf("malformed entry: %w", err)
	}
	return e, nil
}

func (e *Entry) parse(s cryptobyte.String) error {
	if len(s) > MaxEntrySize {
		return fmt.Errorf("larger than %d bytes", MaxEntrySize)
	}
	if !skip(&s, entryHeader+derVersion3) {
		return errors.New("not an X.509 v3 tbs_cert_entry without entry extensions")
	}
	if err := e.readIdentity(&s); err != nil {
		return err
	}
	var keyHash cryptobyte.String
	if !s.ReadASN1Element((*cryptobyte.String)(&e.KeyAlgorithm), asn1.SEQUENCE) ||
		!s.ReadASN1(&keyHash, asn1.OCTET_STRING) || len(keyHash) != HashSize {
		return errors.New("bad key algorithm or key hash")
	}
	e.KeyHash = Hash(keyHash)
	return e.parseExtensions(s)
}

// readIdentity reads the issuer, the validity and the subject, unless e has the same already.
func (e *Entry) readIdentity(s *cryptobyte.String) (err error) {
	all := *s
	if len(e.identity) > 0 && bytes.HasPrefix(all, e.identity) {
		e.identity, *s = all[:len(e.identity)], all[len(e.identity):]
		return nil
	}
	if e.Draft, e.CAID, err = readIssuer(s); err != nil {
		return err
	}
	var validity cryptobyte.String
	if !s.ReadASN1(&validity, asn1.SEQUENCE) ||
		!readTime(&validity, &e.NotBefore) || !readTime(&validity, &e.NotAfter) || !validity.Empty() {
		return errors.New("bad validity")
	}
	if !skip(s, derEmptyName) {
		return errors.New("subject is not empty")
	}
	e.identity = all[:len(all)-len(*s)]
	return nil
}

// parseExtensions parses the last field of an entry or a TBSCertificate.
func (e *Entry) parseExtensions(s cryptobyte.String) error {
	e.extensions = s
	if !unwrap(&s, tagExtensions) || !unwrap(&s, asn1.SEQUENCE) {
		return errors.New("bad extensions")
	}
	validatorsOID := appendValidatorsOID(make([]byte, 0, 16), e.CAID)
	for !s.Empty() {
		var extension, oid cryptobyte.String
		if !s.ReadASN1(&extension, asn1.SEQUENCE) || !extension.ReadASN1(&oid, asn1.OBJECT_IDENTIFIER) {
			return errors.New("bad extension")
		}
		critical := skip(&extension, derCritical)
		ok := unwrap(&extension, asn1.OCTET_STRING)
		switch {
		case string(oid) == oidKeyUsage:
			ok = ok && string(extension) == derDigitalSignature
		case string(oid) == oidExtKeyUsage:
			ok = ok && string(extension) == derServerAuth
		case string(oid) == oidSubjectAltName:
			ok = ok && len(e.Names) == 0 && e.parseNames(extension)
		case bytes.Equal(oid, validatorsOID):
			ok = ok && e.Validators == 0 && extension.ReadASN1Integer(&e.Validators) && extension.Empty()
		default:
			ok = ok && !critical
		}
		if !ok {
			return fmt.Errorf("extension %x is repeated, has an unexpected value, or is critical and unknown", []byte(oid))
		}
	}
	if len(e.Names) == 0 {
		return errors.New("no names")
	}
	return nil
}

func (e *Entry) parseNames(s cryptobyte.String) bool {
	if !unwrap(&s, asn1.SEQUENCE) || s.Empty() {
		return false
	}
	for !s.Empty() {
		var name cryptobyte.String
		if !s.ReadASN1(&name, tagDNSName) {
			return false
		}
		e.Names = append(e.Names, string(name))
	}
	return true
}
