package wal

import (
	"encoding/binary"

	"github.com/lantern-trust/lantern/mtc"
)

// AppendLink appends the link of the entry that Read would return, as earlier releases did. There is none if that was staged.
func (l *Log) AppendLink(to []byte, key mtc.Hash) (_ []byte, ok bool) {
	f, x := l.find(key)
	if f == nil || !f.isSegment() {
		return to, false
	}
	for _, n := range [...]uint64{f.segment, uint64(x.offset), uint64(x.size)} {
		to = binary.AppendUvarint(to, n)
	}
	return to, true
}
