package window

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// The first byte of each encoding gives its kind and version.
const (
	windowV1      = 0x11
	windowV2      = 0x12
	windowV3      = 0x13
	sliceV1       = 0x14
	signedV1      = 0x21
	bareV1        = 0x22
	signedSliceV1 = 0x23
	viewV1        = 0x31
	viewV2        = 0x32
	viewV3        = 0x33
	deltaV1       = 0x41
)

// The sizes of a window's parts in format 3. Those of earlier formats are smaller.
const (
	headerSize = SliceSize + 2*8 + 2
	rowSize    = 3*8 + 4*mtc.HashSize
)

// Marshal returns the window's one encoding.
func (w *Window) Marshal() []byte { return w.marshalFrom(0) }

// marshalFrom encodes w as though its list began at the given place.
func (w *Window) marshalFrom(first int) []byte {
	b := append(make([]byte, 0, headerSize+(len(w.Batches)-first)*rowSize), windowV1)
	if w.Format == Format3 {
		b[0] = windowV3
		return w.appendRest(w.sliceFields().appendFields(b), first)
	}
	b = append(b, w.Policy[:]...)
	b = binary.BigEndian.AppendUint64(b, w.Number)
	b = binary.BigEndian.AppendUint64(b, w.Size)
	b = mtc.AppendHashes(b, []mtc.Hash{w.Root, w.Previous, w.Cut, w.Outcomes})
	if w.Format == Format2 {
		b[0] = windowV2
		b = append(append(b, w.InForce[:]...), w.Amendment[:]...)
		b = binary.BigEndian.AppendUint64(b, w.Boundary)
	}
	return w.appendRows(b, first)
}

// appendRest appends what a window of format 3 has beyond a slice's head.
func (w *Window) appendRest(b []byte, first int) []byte {
	b = binary.BigEndian.AppendUint64(append(b, w.Previous[:]...), w.Boundary)
	return w.appendRows(binary.BigEndian.AppendUint64(b, w.Boundary3), first)
}

func (w *Window) appendRows(b []byte, first int) []byte {
	count := len(w.Batches) - first
	b = binary.BigEndian.AppendUint16(slices.Grow(b, 2+count*rowSize), uint16(count))
	for i := first; i < len(w.Batches); i++ {
		b = binary.BigEndian.AppendUint64(b, w.Batches[i].Start)
		b = binary.BigEndian.AppendUint64(b, w.Batches[i].End)
		b = append(b, w.Batches[i].Hash[:]...)
		if w.Format >= Format2 {
			b = append(b, w.Revocations[i][:]...)
		}
		if w.Format == Format3 {
			c := &w.Covers[i]
			b = append(append(binary.BigEndian.AppendUint64(b, c.From), c.Left.Hash[:]...), c.Right.Hash[:]...)
		}
	}
	return b
}

// Parse parses a window of policy p, in any format, and checks its layout.
// It has at most 339 bytes, and 152 for each live batch.
func Parse(p *policy.Policy, b []byte) (*Window, error) {
	w, err := decode(b)
	if err != nil {
		return nil, err
	}
	if err := w.check(p); err != nil {
		return nil, err
	}
	return w, nil
}

func decode(s cryptobyte.String) (*Window, error) {
	version, err := readVersion(&s, "window", windowV1, windowV2, windowV3)
	if err != nil {
		return nil, err
	}
	w, ok := readHeader(&s, Format1+Format(version-windowV1))
	var count uint16
	ok = ok && s.ReadUint16(&count)
	for i := count; ok && i > 0; i-- {
		ok = w.readRow(&s, w.Number+1-uint64(i))
	}
	if !ok || !s.Empty() {
		return nil, errors.New("window has the wrong length")
	}
	return w, nil
}

func readHeader(s *cryptobyte.String, f Format) (_ *Window, ok bool) {
	if f == Format3 {
		var head Slice
		ok = head.readFields(s)
		w := windowOf(&head)
		return w, ok && s.CopyBytes(w.Previous[:]) && s.ReadUint64(&w.Boundary) && s.ReadUint64(&w.Boundary3)
	}
	w := &Window{Format: f}
	ok = s.CopyBytes(w.Policy[:]) && s.ReadUint64(&w.Number) && s.ReadUint64(&w.Size) &&
		s.CopyBytes(w.Root[:]) && s.CopyBytes(w.Previous[:]) && s.CopyBytes(w.Cut[:]) && s.CopyBytes(w.Outcomes[:])
	if f == Format2 {
		ok = ok && s.CopyBytes(w.InForce[:]) && s.CopyBytes(w.Amendment[:]) && s.ReadUint64(&w.Boundary)
	}
	return w, ok
}

// readRow appends the row of batch n to w's list.
func (w *Window) readRow(s *cryptobyte.String, n uint64) bool {
	var batch mtc.Subtree
	ok := s.ReadUint64(&batch.Start) && s.ReadUint64(&batch.End) && s.CopyBytes(batch.Hash[:])
	w.Batches = append(w.Batches, batch)
	if w.Format >= Format2 {
		var list mtc.Hash
		ok = ok && s.CopyBytes(list[:])
		w.Revocations = append(w.Revocations, list)
	}
	if w.Format == Format3 {
		var c mtc.Cover
		ok = ok && s.ReadUint64(&c.From) && s.CopyBytes(c.Left.Hash[:]) && s.CopyBytes(c.Right.Hash[:])
		if w.FormatOf(n) == Format3 {
			c = hashed(c, batch.End)
		}
		w.Covers = append(w.Covers, c)
	}
	return ok
}

// hashed returns the cover of [c.From, end) with c's hashes. The encoding has no ranges.
func hashed(c mtc.Cover, end uint64) mtc.Cover {
	with := mtc.CoverOf(c.From, max(c.From, end))
	with.Left.Hash, with.Right.Hash = c.Left.Hash, c.Right.Hash
	return with
}

func readVersion(s *cryptobyte.String, kind string, known ...uint8) (version uint8, err error) {
	if !s.ReadUint8(&version) {
		return 0, fmt.Errorf("%s is empty", kind)
	}
	if !slices.Contains(known, version) {
		return 0, fmt.Errorf("not a %s that this release reads: it starts with %#02x, want one of %# 02x", kind, version, known)
	}
	return version, nil
}

func appendBlock(dst, block []byte) []byte {
	return append(binary.BigEndian.AppendUint32(dst, uint32(len(block))), block...)
}

func readBlock(s *cryptobyte.String, block *[]byte) bool {
	var size uint32
	return s.ReadUint32(&size) && s.ReadBytes(block, int(size))
}
