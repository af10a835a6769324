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
	windowV1 = 0x11
	windowV2 = 0x12
	signedV1 = 0x21
	bareV1   = 0x22
	viewV1   = 0x31
	viewV2   = 0x32
	deltaV1  = 0x41
)

// The sizes of a window's parts in format 2. Those of format 1 are smaller.
const (
	headerSize = 1 + 3*8 + 7*mtc.HashSize + 2
	rowSize    = 2*8 + 2*mtc.HashSize
)

// Marshal returns the window's one encoding.
func (w *Window) Marshal() []byte { return w.marshalFrom(0) }

// marshalFrom encodes w as though its list began at the given place.
func (w *Window) marshalFrom(first int) []byte {
	b := append(make([]byte, 0, headerSize+(len(w.Batches)-first)*rowSize), windowV1)
	b = append(b, w.Policy[:]...)
	b = binary.BigEndian.AppendUint64(b, w.Number)
	b = binary.BigEndian.AppendUint64(b, w.Size)
	for _, h := range []mtc.Hash{w.Root, w.Previous, w.Cut, w.Outcomes} {
		b = append(b, h[:]...)
	}
	if w.Format == Format2 {
		b[0] = windowV2
		b = append(append(b, w.InForce[:]...), w.Amendment[:]...)
		b = binary.BigEndian.AppendUint64(b, w.Boundary)
	}
	b = binary.BigEndian.AppendUint16(b, uint16(len(w.Batches)-first))
	for i, batch := range w.Batches[first:] {
		b = binary.BigEndian.AppendUint64(b, batch.Start)
		b = binary.BigEndian.AppendUint64(b, batch.End)
		b = append(b, batch.Hash[:]...)
		if w.Format == Format2 {
			b = append(b, w.Revocations[first+i][:]...)
		}
	}
	return b
}

// Parse parses a window of policy p, in either format, and checks its layout.
// It has at most 251 bytes, and 80 for each live batch.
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
	version, err := readVersion(&s, "window", windowV1, windowV2)
	if err != nil {
		return nil, err
	}
	w := &Window{Format: Format1}
	ok := s.CopyBytes(w.Policy[:]) && s.ReadUint64(&w.Number) && s.ReadUint64(&w.Size) &&
		s.CopyBytes(w.Root[:]) && s.CopyBytes(w.Previous[:]) && s.CopyBytes(w.Cut[:]) && s.CopyBytes(w.Outcomes[:])
	size := rowSize - mtc.HashSize
	if version == windowV2 {
		w.Format, size = Format2, rowSize
		ok = ok && s.CopyBytes(w.InForce[:]) && s.CopyBytes(w.Amendment[:]) && s.ReadUint64(&w.Boundary)
	}
	var count uint16
	if !ok || !s.ReadUint16(&count) || len(s) != int(count)*size {
		return nil, errors.New("window has the wrong length")
	}
	for row := range slices.Chunk(s, size) {
		w.Batches = append(w.Batches, mtc.Subtree{
			Start: binary.BigEndian.Uint64(row),
			End:   binary.BigEndian.Uint64(row[8:]),
			Hash:  mtc.Hash(row[16:]),
		})
		if w.Format == Format2 {
			w.Revocations = append(w.Revocations, mtc.Hash(row[16+mtc.HashSize:]))
		}
	}
	return w, nil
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
