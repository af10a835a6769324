// Package wire holds the few encoding rules that the messages between
// operators share: big-endian integers, length-prefixed strings and lists, and
// naming by hash.
package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// ErrUnknownOperator says that a message names an operator that the policy has never had.
var ErrUnknownOperator = errors.New("no operator has number")

// Name returns the name of an object of the given kind.
func Name(p *policy.Policy, label string, body []byte) mtc.Hash {
	digest := sha256.Sum256(body)
	return sha256.Sum256(p.Message(label, digest[:]))
}

// format2 starts a record, a report or the header of an outcome list in format 2.
// In format 1 those start with an operator's number or a zero.
const format2 = 0x82

// A Writer appends fields to a message.
type Writer []byte

func (w *Writer) U8(v int)        { *w = append(*w, byte(v)) }
func (w *Writer) U16(v int)       { *w = binary.BigEndian.AppendUint16(*w, uint16(v)) }
func (w *Writer) U32(v int)       { *w = binary.BigEndian.AppendUint32(*w, uint32(v)) }
func (w *Writer) U64(v uint64)    { *w = binary.BigEndian.AppendUint64(*w, v) }
func (w *Writer) Raw(b []byte)    { *w = append(*w, b...) }
func (w *Writer) Hash(h mtc.Hash) { *w = append(*w, h[:]...) }

// Time appends a time in Unix seconds, or the nearest that Reader.Time takes.
func (w *Writer) Time(t int64) { w.U64(uint64(min(max(t, 0), 1<<40-1))) }

func (w *Writer) Bool(v bool) {
	if v {
		w.U8(1)
	} else {
		w.U8(0)
	}
}

// Format2 marks what follows as being in format 2.
func (w *Writer) Format2() { w.U8(format2) }

// Bytes appends b with its length.
func (w *Writer) Bytes(b []byte) {
	w.U32(len(b))
	w.Raw(b)
}

// Hashes appends a list of hashes with its length.
func (w *Writer) Hashes(hashes []mtc.Hash) {
	w.U32(len(hashes))
	for _, h := range hashes {
		w.Hash(h)
	}
}

// A Reader takes fields off the front of a message. After the first error it
// returns zero values, so a parser checks once, with Done. Slices that it
// returns alias the message.
type Reader struct {
	rest []byte
	err  error
}

func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail records why the message is malformed, unless a reason is known already.
func (r *Reader) Fail(format string, args ...any) {
	if r.err == nil {
		r.err, r.rest = fmt.Errorf(format, args...), nil
	}
}

// Done returns the first error, or an error if bytes are left over.
func (r *Reader) Done() error {
	if r.err == nil && len(r.rest) > 0 {
		return errors.New("trailing bytes")
	}
	return r.err
}

// More reports whether bytes are left, which after an error there are not.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Raw returns the next n bytes, or nil if there are fewer.
func (r *Reader) Raw(n int) []byte {
	if n < 0 || n > len(r.rest) {
		r.Fail("cut short")
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *Reader) uint(size int) (v uint64) {
	for _, b := range r.Raw(size) {
		v = v<<8 | uint64(b)
	}
	return v
}

func (r *Reader) U8() int           { return int(r.uint(1)) }
func (r *Reader) U16() int          { return int(r.uint(2)) }
func (r *Reader) U32() int          { return int(r.uint(4)) }
func (r *Reader) U64() uint64       { return r.uint(8) }
func (r *Reader) Bytes() []byte     { return r.Raw(r.U32()) }
func (r *Reader) Signature() []byte { return r.Raw(ed25519.SignatureSize) }

// Format2 reports whether the mark of format 2 comes next, and takes it if so.
func (r *Reader) Format2() bool { return len(r.rest) > 0 && r.rest[0] == format2 && r.U8() == format2 }

// Len returns how many bytes are left.
func (r *Reader) Len() int { return len(r.rest) }

// Time reads a time in Unix seconds. They fit 40 bits, so sums cannot overflow.
func (r *Reader) Time() int64 {
	t := r.U64()
	if t>>40 != 0 {
		r.Fail("time %d is out of range", t)
		return 0
	}
	return int64(t)
}

func (r *Reader) Bool() bool {
	v := r.U8()
	if v > 1 {
		r.Fail("%d is not a flag", v)
	}
	return v == 1
}

func (r *Reader) Hash() (h mtc.Hash) {
	copy(h[:], r.Raw(len(h)))
	return h
}

// Batch reads a batch number. They fit 32 bits, so sums cannot overflow.
func (r *Reader) Batch() uint64 {
	n := r.U64()
	if n>>32 != 0 {
		r.Fail("batch number %d is out of range", n)
		return 0
	}
	return n
}

// Slice reads a slice's number. They fit 48 bits, so sums cannot overflow.
func (r *Reader) Slice() uint64 {
	n := r.U64()
	if n>>48 != 0 {
		r.Fail("slice number %d is out of range", n)
		return 0
	}
	return n
}

// Operator reads the number of an operator of p or of a policy before it. Whether
// that is in force for a batch is part of checking its signature.
func (r *Reader) Operator(p *policy.Policy) int {
	n := r.U8()
	if !p.Everyone().Has(n) {
		r.Fail("%w %d", ErrUnknownOperator, n)
		return 0
	}
	return n
}

// Count reads the length of a list that has at most limit elements.
func (r *Reader) Count(limit int) int {
	n := r.U32()
	if n > limit || n > len(r.rest) {
		r.Fail("a list of %d is over the limit of %d, or cut short", n, limit)
		return 0
	}
	return n
}

// Hashes reads a list of at most limit hashes.
func (r *Reader) Hashes(limit int) []mtc.Hash {
	hashes := make([]mtc.Hash, r.Count(min(limit, len(r.rest)/len(mtc.Hash{}))))
	for i := range hashes {
		hashes[i] = r.Hash()
	}
	return hashes
}
