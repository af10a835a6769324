package format

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"
)

const (
	maxEntry       = 1<<16 - 1
	maxCertificate = 128 << 10

	sequence    = 0x30
	entryHeader = "\x00\x00\x00\x01"
	version3    = "\xa0\x03\x02\x01\x02"
	critical    = "\x01\x01\xff"
	draftArc    = "\x06\x0a\x2b\x06\x01\x04\x01\x82\xda\x4b\x2f" // 1.3.6.1.4.1.44363.47, less its last component
	algorithm   = "\x30\x0c" + draftArc + "\x00"

	keyUsage         = "\x30\x0e\x06\x03\x55\x1d\x0f" + critical + "\x04\x04\x03\x02\x07\x80"
	extendedKeyUsage = "\x30\x13\x06\x03\x55\x1d\x25\x04\x0c\x30\x0a\x06\x08\x2b\x06\x01\x05\x05\x07\x03\x01"
	authorityKeyOID  = "\x06\x03\x55\x1d\x23"
	altNameOID       = "\x06\x03\x55\x1d\x11"
)

// An Entry is what a log entry or a certificate says.
type Entry struct {
	Batch      uint64
	Validators Set
	Names      []string

	keyAlgorithm []byte
	keyHash      Hash
}

// Subject returns a digest of the entry's key and names.
func (e *Entry) Subject() Hash {
	return Sum(e.keyAlgorithm, e.keyHash[:], vector(4, strings.Join(e.Names, "\x00")), be(4, uint64(len(e.Names))))
}

// Subject returns the [Entry.Subject] of an entry for this key and these names.
func Subject(key []byte, names []string) Hash {
	e := Entry{Names: names}
	e.setKey(key)
	return e.Subject()
}

func (e *Entry) setKey(key []byte) {
	e.keyAlgorithm, _ = (&reader{rest: key}).enter().element()
	e.keyHash = Sum(key)
}

// ParseEntry reads a log entry. It picks out the parts that vary, encodes them
// again and demands the same bytes, so nothing else can hide in an entry.
func (p *Policy) ParseEntry(raw []byte) (*Entry, error) {
	if len(raw) > maxEntry {
		return nil, errors.New("the entry is too large")
	}
	e, r := new(Entry), &reader{rest: raw}
	r.take(4)
	e.Batch = p.readBatch(r.skip(2))
	e.keyAlgorithm, _ = r.skip(1).element()
	e.keyHash = r.enter().hash()
	e.readExtensions(r)
	if !bytes.Equal(raw, p.encodeEntry(e)) || len(e.Names) == 0 || e.Validators&^p.MembersAt(e.Batch) != 0 {
		return nil, fmt.Errorf("the entry for %q is not in the documented form", e.Names)
	}
	return e, nil
}

// readBatch reads a validity, and returns the batch that its start implies.
func (p *Policy) readBatch(r *reader) uint64 {
	text := string(r.enter().enter().rest)
	if len(text) == len("YYMMDDhhmmssZ") {
		text = "20" + text
	}
	notBefore, _ := time.Parse("20060102150405Z", text) // a bad time fails the comparison of encodings
	return uint64(max(0, notBefore.Sub(p.Start)/p.Period-1))
}

func (e *Entry) readExtensions(r *reader) {
	list := r.enter().enter().skip(3)
	e.Validators = Set(bigEndian(list.enter().skip(1).enter().enter().rest))
	for names := list.enter().skip(2).enter().enter(); len(names.rest) > 0; {
		e.Names = append(e.Names, string(names.enter().rest))
	}
}

func (p *Policy) encodeEntry(e *Entry) []byte {
	return slices.Concat([]byte(entryHeader+version3), p.issuerToSubject(e), e.keyAlgorithm, der(4, e.keyHash[:]), p.extensions(e))
}

// issuerToSubject encodes the issuer, the validity and the empty subject.
func (p *Policy) issuerToSubject(e *Entry) []byte {
	issuer := der(sequence, der(0x31, der(sequence, []byte(draftArc+"\x01"), der(0x0c, []byte(p.caID)))))
	validity := der(sequence, derTime(p.Close(e.Batch)), derTime(p.Close(e.Batch+p.WindowLength).Add(-time.Second)))
	return slices.Concat(issuer, validity, der(sequence))
}

func (p *Policy) extensions(e *Entry) []byte {
	var names []byte
	for _, name := range e.Names {
		names = append(names, der(0x82, []byte(name))...)
	}
	return der(0xa3, der(sequence, []byte(keyUsage+extendedKeyUsage),
		der(sequence, []byte(authorityKeyOID), der(4, der(sequence, der(0x80, p.keyID)))),
		der(sequence, p.validatorsOID, der(4, derInteger(uint64(e.Validators)))),
		der(sequence, []byte(altNameOID+critical), der(4, der(sequence, names)))))
}

// A Certificate is an entry, its place in the log, and the batch that its
// proof leads to. Whether anyone signed that batch is for the caller to find.
type Certificate struct {
	Entry
	Index  uint64
	Proves Batch
}

// ParseCertificate reads a certificate as strictly as [Policy.ParseEntry] reads
// an entry, and follows its inclusion proof.
func (p *Policy) ParseCertificate(raw []byte) (*Certificate, error) {
	if len(raw) > maxCertificate {
		return nil, errors.New("the certificate is too large")
	}
	c, outer := new(Certificate), (&reader{rest: raw}).enter()
	tbs := outer.enter()
	serial := bigEndian(tbs.skip(1).enter().rest)
	c.Index = serial - maxLogSize
	c.Batch = p.readBatch(tbs.skip(2))
	key, _ := tbs.skip(1).element()
	c.setKey(key)
	c.readExtensions(tbs)
	_, proof := outer.skip(1).element()
	want := der(sequence,
		der(sequence, []byte(version3), derInteger(serial), []byte(algorithm), p.issuerToSubject(&c.Entry), key, p.extensions(&c.Entry)),
		[]byte(algorithm), der(3, proof))
	if !bytes.Equal(raw, want) || serial/maxLogSize != 1 {
		return nil, errors.New("the certificate is not in the documented form")
	}
	return c, c.follow(proof, Leaf(p.encodeEntry(&c.Entry)))
}

func (c *Certificate) follow(proof []byte, leaf Hash) (err error) {
	r := reader{rest: proof}
	r.require(r.uint(3) == 0) // no unused bits, no entry extensions
	start, end, hashes := r.uint(6), r.uint(6), reader{rest: r.vector(2)}
	r.require(r.uint(2) == 0 && start <= c.Index && c.Index < end)
	var path []Hash
	for len(hashes.rest) > 0 {
		path = append(path, hashes.hash())
	}
	if r.end() != nil || hashes.end() != nil {
		return errors.New("the certificate's proof is malformed")
	}
	c.Proves = Batch{Start: start, End: end}
	c.Proves.Head, err = climb(leaf, c.Index-start, end-start, path)
	return err
}

func der(tag byte, parts ...[]byte) []byte {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	out := append(make([]byte, 0, size+6), tag)
	if size < 0x80 {
		out = append(out, byte(size))
	} else {
		length := bytes.TrimLeft(be(4, uint64(size)), "\x00")
		out = append(append(out, 0x80|byte(len(length))), length...)
	}
	for _, part := range parts {
		out = append(out, part...)
	}
	return out
}

func derInteger(n uint64) []byte {
	v := new(big.Int).SetUint64(n)
	return der(2, v.FillBytes(make([]byte, v.BitLen()/8+1)))
}

func derTime(t time.Time) []byte {
	if t = t.UTC(); t.Year() < 2050 {
		return der(0x17, t.AppendFormat(nil, "060102150405Z"))
	}
	return der(0x18, t.AppendFormat(nil, "20060102150405Z"))
}
