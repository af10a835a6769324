package wal

import (
	"encoding/binary"
	"errors"
	"io"
)

// A file begins with an index, which spares Open the reading of old files. That
// of a staged file lists its own entries. That of a segment lists the entries of
// the segment before, which it thereby seals: a file appears whole or not at all,
// so no crash can leave a segment half sealed, and pruning takes the older first.
//
//	index   a frame, whose data is: start(8) line...
//	line    size(4) tag(1) batch(8) key(32), as in the entry's frame
//
// start is the offset of the first entry's frame, and the others follow it.
type index []byte

const startSize = 8

func newIndex(start int64) index { return binary.BigEndian.AppendUint64(nil, uint64(start)) }

func (x index) start() int64 { return int64(binary.BigEndian.Uint64(x)) }

// each calls visit with every entry, less its Data, and the place of its frame.
func (x index) each(visit func(Entry, extent) error) error {
	offset := x.start()
	for lines := x[startSize:]; len(lines) > 0; lines = lines[lineSize:] {
		e, size := parseLine(lines)
		if err := visit(e, extent{offset, frameSize + size}); err != nil {
			return err
		}
		offset += frameSize + size
	}
	return nil
}

// batchAfter returns the least batch that is above those of all its entries.
func (x index) batchAfter() (batch uint64) {
	for lines := x[startSize:]; len(lines) > 0; lines = lines[lineSize:] {
		e, _ := parseLine(lines)
		batch = max(batch, e.Batch+1)
	}
	return batch
}

// An opened file has had its header and its index read.
type opened struct {
	File
	fileID
	size   int64 // as it is on the disk
	synced int64 // by its marks
	slot   int   // of the greater mark
	index  index
}

// firstEntry returns the offset of the first frame after an index of the given size.
func firstEntry(indexSize int) int64 { return int64(headerSize + frameSize + indexSize) }

func (id fileID) open(fs FS) (*opened, error) {
	in, err := fs.Open(id.name())
	if err != nil {
		return nil, err
	}
	o := &opened{File: in, fileID: id}
	if err := o.readFront(); err != nil {
		return nil, errors.Join(err, in.Close())
	}
	return o, nil
}

func (o *opened) readFront() (err error) {
	if o.size, err = o.Size(); err != nil {
		return err
	}
	r, header := io.NewSectionReader(o, 0, o.size), make([]byte, headerSize)
	if err := readFull(r, header); err != nil && !errors.Is(err, errBadFrame) {
		return err
	}
	var ok bool
	if o.synced, o.slot, ok = parseHeader(header); !ok {
		return o.damaged("bad header, or written by another release")
	}
	e, _, err := readFrame(r, o.size-int64(headerSize))
	if errors.Is(err, errBadFrame) || err == nil && len(e.Data)%lineSize != startSize {
		return o.damaged("bad index")
	}
	o.index = e.Data
	return err
}
