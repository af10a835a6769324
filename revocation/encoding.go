package revocation

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/mtc"
)

// A list is a version byte, a count of keys, the keys, and ranges to the end. A
// range is twice its distance from the least index at which it could start, plus
// one if it is longer than one index; and in that case its length less two.
// Numbers are varints.
const listV1 = 0x71

const (
	// MaxSize is the size of the largest list that a batch may have.
	MaxSize = 32 << 20
	// MaxRangeSize is the most that one range adds to a list.
	MaxRangeSize = 14
)

// Marshal returns the list's one encoding, which the caller must not change. The
// empty list has no bytes.
func (l *List) Marshal() []byte {
	if l == nil {
		return nil
	}
	return l.encoded
}

// Size returns the length of the encoding.
func (l *List) Size() int { return len(l.Marshal()) }

// Hash returns what a window has for the list: the SHA-256 of its encoding, or
// zero if it is empty.
func (l *List) Hash() mtc.Hash {
	if l == nil {
		return mtc.Hash{}
	}
	return l.hash
}

func encode(ranges []Range, keys []mtc.Hash) []byte {
	if len(ranges)+len(keys) == 0 {
		return nil
	}
	b := binary.AppendUvarint([]byte{listV1}, uint64(len(keys)))
	for _, key := range keys {
		b = append(b, key[:]...)
	}
	var from uint64
	for _, r := range ranges {
		if gap, length := r.Start-from, r.End-r.Start; length == 1 {
			b = binary.AppendUvarint(b, gap<<1)
		} else {
			b = binary.AppendUvarint(binary.AppendUvarint(b, gap<<1|1), length-2)
		}
		from = r.End + 1
	}
	return b
}

// Parse parses a list of at most MaxSize bytes. The result aliases b.
func Parse(b []byte) (*List, error) {
	if len(b) > MaxSize {
		return nil, fmt.Errorf("revocation list is larger than %d bytes", MaxSize)
	}
	return index(b)
}

// ParseHashed is Parse for the list that a window names by this hash.
func ParseHashed(hash mtc.Hash, b []byte) (*List, error) {
	l, err := Parse(b)
	if err == nil && l.Hash() != hash {
		return nil, fmt.Errorf("revocation list has hash %s, not %s", l.Hash(), hash)
	}
	return l, err
}

// index checks an encoding, and marks its ranges.
func index(b []byte) (*List, error) {
	if len(b) == 0 {
		return nil, nil
	}
	if b[0] != listV1 {
		return nil, fmt.Errorf("not a revocation list that this release reads: it starts with %#02x, want %#02x", b[0], listV1)
	}
	at := mark{offset: 1}
	count, ok := at.number(b)
	if !ok || count > uint64(len(b)-at.offset)/mtc.HashSize {
		return nil, errors.New("revocation list is cut short in its keys")
	}
	l := &List{encoded: b, hash: sha256.Sum256(b), keys: make([]mtc.Hash, count)}
	for i := range l.keys {
		at.offset += copy(l.keys[i][:], b[at.offset:])
		if i > 0 && compareKeys(l.keys[i-1], l.keys[i]) >= 0 {
			return nil, errors.New("revocation list has a key repeated or out of order")
		}
	}
	for i := 0; at.offset < len(b); i++ {
		if i%markEvery == 0 {
			l.marks = append(l.marks, at)
		}
		r, ok := at.next(b)
		if !ok {
			return nil, fmt.Errorf("revocation list: range %d is cut short, padded, or beyond any log", i)
		}
		l.count, l.end = l.count+r.End-r.Start, r.End
	}
	if l.count+count == 0 {
		return nil, errors.New("revocation list has a header and nothing in it")
	}
	return l, nil
}

// next decodes the range at m, and moves m past it.
func (m *mark) next(b []byte) (Range, bool) {
	first, ok := m.number(b)
	r := One(m.from + first>>1)
	if ok && first&1 == 1 {
		var more uint64
		more, ok = m.number(b)
		r.End += 1 + more
	}
	m.from = r.End + 1
	return r, ok && r.End <= mtc.MaxLogSize
}

// number decodes a varint in its shortest form, and moves m past it. Seven bytes
// hold any that a list needs, and no sum of a few such can overflow.
func (m *mark) number(b []byte) (uint64, bool) {
	n, size := binary.Uvarint(b[m.offset:])
	if size <= 0 || size > MaxRangeSize/2 || size > 1 && b[m.offset+size-1] == 0 {
		return 0, false
	}
	m.offset += size
	return n, true
}
