// Package mark records how much of a file that only grows has been synced. That
// is what tells damage (before the mark) from a torn write (after it).
//
//	mark    checksum(4) length(8)
//
// Both are big-endian, and the checksum is the CRC-32C of the length. A file's header
// has two marks, which are overwritten in turn, so that a power failure tears at most one.
// A mark is true whenever it reaches the disk, so it needs no sync of its own.
package mark

import (
	"encoding/binary"
	"hash/crc32"
)

// Size is that of one mark.
const Size = 4 + 8

func checksum(length []byte) uint32 {
	return crc32.Checksum(length, crc32.MakeTable(crc32.Castagnoli))
}

// Encode returns the mark for a length.
func Encode(length int64) []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 4, Size), uint64(length))
	binary.BigEndian.PutUint32(b, checksum(b[4:]))
	return b
}

// Latest returns the greater of the two marks that pair starts with, and its slot.
// The length is zero if neither is intact.
func Latest(pair []byte) (length int64, slot int) {
	for i := range 2 {
		mark := pair[i*Size:][:Size]
		n := int64(binary.BigEndian.Uint64(mark[4:]))
		if binary.BigEndian.Uint32(mark) == checksum(mark[4:]) && n > length {
			length, slot = n, i
		}
	}
	return length, slot
}
