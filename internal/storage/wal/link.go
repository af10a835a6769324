package wal

import (
	"encoding/binary"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
)

// A link is the place of a committed entry. A later one with the same key hides that from Read,
// but may have its link among its data.
//
//	link  segment offset size, each a uvarint

// Follow takes a link from the front of b, and returns the data of its entry, which must have
// the given key, and the rest of b. If the entry has been pruned, the error is [ErrNotFound].
func (l *Log) Follow(b []byte, key mtc.Hash) (data, rest []byte, _ error) {
	var link [3]uint64
	for i := range link {
		n, size := binary.Uvarint(b)
		if size <= 0 {
			return nil, nil, ErrDamaged
		}
		link[i], b = n, b[size:]
	}
	data, err := l.read(key, new([]byte), func() (*file, extent) { return l.segmentWith(link[0], link[1], link[2]) })
	return data, b, err
}

// segmentWith returns a nil file unless a segment has room for such a frame.
func (l *Log) segmentWith(segment, offset, size uint64) (*file, extent) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	i, ok := slices.BinarySearchFunc(l.files, fileID{segment: segment}, (*file).compare)
	if !ok || size < frameSize || size > uint64(l.files[i].size) || offset > uint64(l.files[i].size)-size {
		return nil, extent{}
	}
	return l.files[i], extent{int64(offset), int64(size)}
}
