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
	maxEntry = 1<<16 - 1

	sequence    = 0x30
	entryHeader = "\x00\x00\x00\x01"
	version3    = "\xa0\x03\x02\x01\x02"
	critical    = "\x01\x01\xff"
	draftArc    = "\x06\x0a\x2b\x06\x01\x04\x01\x82\xda\x4b\x2f" // 1.3.6.1.4.1.44363.47, less its last component
	pkixArc     = "\x06\x08\x2b\x06\x01\x05\x05\x07"             // 1.3.6.1.5.5.7, less its last two

	keyUsage         = "\x30\x0e\x06\x03\x55\x1d\x0f" + critical + "\x04\x04\x03\x02\x07\x80"
	extendedKeyUsage = "\x30\x13\x06\x03\x55\x1d\x25\x04\x0c\x30\x0a\x06\x08\x2b\x06\x01\x05\x05\x07\x03\x01"
	authorityKeyOID  = "\x06\x03\x55\x1d\x23"
	altNameOID       = "\x06\x03\x55\x1d\x11"
)

// drafts has what differs between those that a policy may choose.
var drafts = map[uint64]struct {
	algorithm  string
	issuer     func(*Policy) []byte // its one attribute
	listLength uint64               // the size of the length before a certificate's signatures
}{
	5: {"\x30\x0c" + draftArc + "\x00", func(p *Policy) []byte { return der(sequence, []byte(draftArc+"\x01"), der(0x0c, []byte(p.caID))) }, 2},
	9: {"\x30\x0a" + pkixArc + "\x06\x43", func(p *Policy) []byte { return der(sequence, []byte(pkixArc+"\x19\x03"), der(0x0d, p.keyID)) }, 3},
}

// An Entry is what a log entry or a certificate says.
type Entry struct {
	Batch      uint64
	Validators Set
	Names      []string
	Dense      bool // it has the dates of format 3

	keyAlgorithm []byte
	keyHash      Hash
}

// Subject returns a digest of the entry's key and names.
func (e *Entry) Subject() Hash {
	return Sum(e.keyAlgorithm, e.keyHash[:], vector(4, strings.Join(e.Names, "\x00")), be(4, uint64(len(e.Names))))
}

// EntryFor returns an entry that has only this key and these names.
func EntryFor(key []byte, names []string) *Entry {
	e := &Entry{Names: names}
	e.setKey(key)
	return e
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
	p.readValidity(e, r.skip(2))
	e.keyAlgorithm, _ = r.skip(1).element()
	e.keyHash = r.enter().hash()
	e.readExtensions(r)
	if !bytes.Equal(raw, p.encodeEntry(e)) || len(e.Names) == 0 || e.Validators&^p.MembersAt(e.Batch) != 0 {
		return nil, fmt.Errorf("the entry for %q is not in the documented form", e.Names)
	}
	return e, nil
}

// readValidity finds an entry's batch and format. Bad times fail the comparison of encodings.
func (p *Policy) readValidity(e *Entry, r *reader) {
	validity := r.enter()
	notBefore, notAfter := validity.time(), validity.time()
	e.Batch = uint64(max(0, notAfter.Sub(p.Start)/p.Period-time.Duration(p.WindowLength)))
	e.Dense = notBefore.Equal(p.opening(e.Batch))
}

func (r *reader) time() time.Time {
	text := string(r.enter().rest)
	if len(text) == len("YYMMDDhhmmssZ") {
		text = "20" + text
	}
	t, _ := time.Parse("20060102150405Z", text)
	return t
}

func (p *Policy) notBefore(e *Entry) time.Time {
	if e.Dense {
		return p.opening(e.Batch)
	}
	return p.Close(e.Batch)
}

// draft returns the one that an entry must follow.
func (p *Policy) draft(e *Entry) uint64 {
	if e.Dense {
		return p.at(e.Batch).draft
	}
	return 5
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
	issuer := der(sequence, der(0x31, drafts[p.draft(e)].issuer(p)))
	validity := der(sequence, derTime(p.notBefore(e)), derTime(p.notAfter(e.Batch)))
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
