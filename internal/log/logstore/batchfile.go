package logstore

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

// A batch file is the batch's outline, a slot for each bundle, and then the
// bundles in any order. The head fixes the sizes of the first two parts, so a
// copy can write each bundle as it comes and note it in its slot. An
// unfinished copy and a damaged batch are both just a file with some bad slots.
// A batch that was made here in slices has the same parts in another order: see grown.go.

const slotSize = 16

// A slot locates a bundle in its file.
type slot struct {
	offset   uint64
	size     uint32
	checksum uint32
}

// newSlot seeds the checksum with the bundle's root, so that another bundle's
// slot does not pass for this one's.
func newSlot(offset int64, root mtc.Hash, data []byte) slot {
	return slot{uint64(offset), uint32(len(data)), checksum(checksum(0, root[:]), data)}
}

func (sl slot) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(b, sl.offset)
	b = binary.BigEndian.AppendUint32(b, sl.size)
	return binary.BigEndian.AppendUint32(b, sl.checksum)
}

func parseSlot(b []byte) slot {
	return slot{binary.BigEndian.Uint64(b), binary.BigEndian.Uint32(b[8:]), binary.BigEndian.Uint32(b[12:])}
}

// read appends to dst the bundle with the given root.
func (sl slot) read(f io.ReaderAt, root mtc.Hash, dst []byte) ([]byte, error) {
	if sl.size == 0 || sl.size > bundle.MaxSize || sl.offset >= 1<<62 {
		return nil, fmt.Errorf("%w: impossible slot", errCorrupt)
	}
	dst = slices.Grow(dst, int(sl.size))
	buf := dst[len(dst) : len(dst)+int(sl.size)]
	if _, err := f.ReadAt(buf, int64(sl.offset)); err != nil {
		return nil, err
	}
	if newSlot(int64(sl.offset), root, buf) != sl {
		return nil, fmt.Errorf("%w: wrong checksum", errCorrupt)
	}
	return dst[:len(dst)+len(buf)], nil
}

// slotOffset returns where slot i is. The bundles start after the last slot.
func slotOffset(head mtc.Subtree, i int) int64 {
	return int64(bundle.OutlineSize(head) + i*slotSize)
}

func readOutline(f io.ReaderAt, head mtc.Subtree) (bundle.Outline, error) {
	b := make([]byte, bundle.OutlineSize(head))
	var err error
	if isGrown(f) {
		err = readGrownOutline(f, head, b)
	} else {
		_, err = f.ReadAt(b, 0)
	}
	if err != nil {
		return bundle.Outline{}, err
	}
	o, err := bundle.ParseOutline(head, b)
	if err != nil {
		return o, fmt.Errorf("%w: %w", errCorrupt, err)
	}
	return o, nil
}

func readSlots(f io.ReaderAt, head mtc.Subtree) ([]slot, error) {
	if isGrown(f) {
		p, _, err := readPages(f, bundle.Count(head))
		return p.slots, err
	}
	slots := make([]slot, bundle.Count(head))
	b := make([]byte, len(slots)*slotSize)
	if _, err := f.ReadAt(b, slotOffset(head, 0)); err != nil {
		return nil, err
	}
	for i := range slots {
		slots[i] = parseSlot(b[i*slotSize:])
	}
	return slots, nil
}
