package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"github.com/lantern-trust/lantern/mtc"

	"github.com/lantern-trust/lantern/internal/storage/mark"
)

// A file is a header, an [index], and one frame for each entry. Integers are
// big-endian, and a checksum is the CRC-32C of the rest of its line.
//
//	header  "lantern wal v2\n\x00" mark mark
//	frame   checksum(4) last(1) size(4) tag(1) batch(8) key(32) data(size)
//
// The frame with last set ends a commit. Package mark describes the marks.
const (
	magic      = "lantern wal v2\n\x00"
	headerSize = len(magic) + 2*mark.Size
	lineSize   = 4 + 1 + 8 + 32
	frameSize  = 4 + 1 + lineSize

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

func markOffset(slot int) int { return len(magic) + slot*mark.Size }

func encodeHeader(length int64) []byte {
	m := mark.Encode(length)
	return append(append([]byte(magic), m...), m...)
}

// parseHeader returns the greater of the intact marks, and its slot.
func parseHeader(b []byte) (length int64, slot int, ok bool) {
	length, slot = mark.Latest(b[len(magic):])
	return length, slot, string(b[:len(magic)]) == magic && length >= int64(headerSize)
}

func (e Entry) encodedSize() int64 { return int64(frameSize + len(e.Data)) }

func encodedSize(entries []Entry) (n int64) {
	for _, e := range entries {
		n += e.encodedSize()
	}
	return n
}

// appendLine appends all but the entry's data, as frames and indexes have it.
func (e Entry) appendLine(b []byte) []byte {
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(e.Data))), e.Tag)
	return append(binary.BigEndian.AppendUint64(b, e.Batch), e.Key[:]...)
}

func parseLine(b []byte) (e Entry, size int64) {
	return Entry{Tag: b[4], Batch: binary.BigEndian.Uint64(b[5:]), Key: mtc.Hash(b[13:])}, int64(binary.BigEndian.Uint32(b))
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, bufferSize) }}

// writeCommit writes entries at offset, as one commit.
func writeCommit(f File, offset int64, entries []Entry) error {
	w := writers.Get().(*bufio.Writer)
	defer writers.Put(w)
	w.Reset(io.NewOffsetWriter(f, offset))
	var head [frameSize]byte
	for i, e := range entries {
		if len(e.Data) > MaxData {
			return fmt.Errorf("an entry of %d bytes is over the limit of %d", len(e.Data), MaxData)
		}
		if i == len(entries)-1 {
			head[4] = 1
		}
		e.appendLine(head[:5])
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
	_, size := parseLine(head[5:])
	if size > min(limit-frameSize, MaxData) {
		return Entry{}, false, errBadFrame
	}
	frame := make([]byte, frameSize+size)
	if err := readFull(r, frame[copy(frame, head[:]):]); err != nil {
		return Entry{}, false, err
	}
	e, err = parseFrame(frame)
	return e, head[4] == 1, err
}

// parseFrame takes the bytes of exactly one frame, and keeps them.
func parseFrame(frame []byte) (Entry, error) {
	if binary.BigEndian.Uint32(frame) != checksum(frame[4:], nil) {
		return Entry{}, errBadFrame
	}
	e, _ := parseLine(frame[5:])
	e.Data = frame[frameSize:]
	return e, nil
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
