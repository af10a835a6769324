package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
)

// A file is a header followed by one frame for each entry. Integers are
// big-endian, and a checksum is the CRC-32C of the rest of its line.
//
//	header  "lantern wal v1\n\x00" mark mark
//	mark    checksum(4) length(8)
//	frame   checksum(4) size(4) last(1) batch(8) key(32) data(size)
//
// The frame with last set ends a commit. A mark is a length of the file that
// is known to have been synced, which is what tells damage (before it) from a
// torn write (after it). The marks are overwritten in turn, so that a power
// failure tears at most one.
const (
	magic      = "lantern wal v1\n\x00"
	markSize   = 4 + 8
	headerSize = len(magic) + 2*markSize
	frameSize  = 4 + 4 + 1 + 8 + 32

	// MaxData is the size limit of an entry's data.
	MaxData = 1 << 30

	bufferSize = 256 << 10
)

// errBadFrame means that the bytes at some offset are not a whole frame.
var errBadFrame = errors.New("bad frame")

func checksum(head, data []byte) uint32 {
	table := crc32.MakeTable(crc32.Castagnoli)
	return crc32.Update(crc32.Checksum(head, table), table, data)
}

func markOffset(slot int) int { return len(magic) + slot*markSize }

func encodeMark(length int64) []byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 4, markSize), uint64(length))
	binary.BigEndian.PutUint32(b, checksum(b[4:], nil))
	return b
}

func encodeHeader(length int64) []byte {
	mark := encodeMark(length)
	return append(append([]byte(magic), mark...), mark...)
}

// parseHeader returns the greater of the intact marks, and its slot.
func parseHeader(b []byte) (length int64, slot int, ok bool) {
	for i := range 2 {
		mark := b[markOffset(i):][:markSize]
		n := int64(binary.BigEndian.Uint64(mark[4:]))
		if binary.BigEndian.Uint32(mark) == checksum(mark[4:], nil) && n > length {
			length, slot = n, i
		}
	}
	return length, slot, string(b[:len(magic)]) == magic && length >= int64(headerSize)
}

func (e Entry) encodedSize() int64 { return int64(frameSize + len(e.Data)) }

func encodedSize(entries []Entry) (n int64) {
	for _, e := range entries {
		n += e.encodedSize()
	}
	return n
}

// writeCommit writes entries at offset, as one commit.
func writeCommit(f File, offset int64, entries []Entry) error {
	w := bufio.NewWriterSize(io.NewOffsetWriter(f, offset), int(min(encodedSize(entries), bufferSize)))
	var head [frameSize]byte
	for i, e := range entries {
		if len(e.Data) > MaxData {
			return fmt.Errorf("an entry of %d bytes is over the limit of %d", len(e.Data), MaxData)
		}
		binary.BigEndian.PutUint32(head[4:], uint32(len(e.Data)))
		if i == len(entries)-1 {
			head[8] = 1
		}
		binary.BigEndian.PutUint64(head[9:], e.Batch)
		copy(head[17:], e.Key[:])
		binary.BigEndian.PutUint32(head[:], checksum(head[4:], e.Data))
		// Flush reports the first error of any Write.
		_, _ = w.Write(head[:])
		_, _ = w.Write(e.Data)
	}
	return w.Flush()
}

// readFrame reads a frame of at most limit bytes.
func readFrame(r io.Reader, limit int64) (e Entry, last bool, err error) {
	var head [frameSize]byte
	if err := readFull(r, head[:]); err != nil {
		return Entry{}, false, err
	}
	size := int64(binary.BigEndian.Uint32(head[4:]))
	if size > min(limit-frameSize, MaxData) {
		return Entry{}, false, errBadFrame
	}
	e = Entry{Batch: binary.BigEndian.Uint64(head[9:]), Data: make([]byte, size)}
	copy(e.Key[:], head[17:])
	if err := readFull(r, e.Data); err != nil {
		return Entry{}, false, err
	}
	if binary.BigEndian.Uint32(head[:]) != checksum(head[4:], e.Data) {
		return Entry{}, false, errBadFrame
	}
	return e, head[8] == 1, nil
}

// readCommit reads the frames of one commit, of at most limit bytes in all.
func readCommit(r io.Reader, limit int64) ([]Entry, error) {
	var entries []Entry
	for {
		e, last, err := readFrame(r, limit)
		if err != nil {
			return nil, err
		}
		entries = append(entries, e)
		if last {
			return entries, nil
		}
		limit -= e.encodedSize()
	}
}

// readFull tells a short file (errBadFrame) from a failed read, which must
// never be taken for the end of the data.
func readFull(r io.Reader, b []byte) error {
	_, err := io.ReadFull(r, b)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errBadFrame
	}
	return err
}
