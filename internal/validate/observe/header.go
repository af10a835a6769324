package observe

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/mark"
)

// A file begins with two marks, in a frame that zstd skips (RFC 8878, section 3.1.2).
// For evidence they give the length that has been synced, and for notes the length
// that has been written. Files of the first format have no header.
const (
	headerStart = "\x50\x2a\x4d\x18" + "\x18\x00\x00\x00" // the kind of frame, and the size of the marks
	headerSize  = int64(len(headerStart) + 2*mark.Size)
)

var errNoHeader = errors.New("the file is damaged: its header is bad")

func encodeHeader(length int64) []byte {
	return slices.Concat([]byte(headerStart), mark.Encode(length), mark.Encode(length))
}

// readHeader returns the latest mark, and its slot.
func readHeader(in io.ReaderAt) (length int64, slot int, err error) {
	header := make([]byte, headerSize)
	if _, err := in.ReadAt(header, 0); errors.Is(err, io.EOF) {
		return 0, 0, errNoHeader
	} else if err != nil {
		return 0, 0, err
	}
	if length, slot = mark.Latest(header[len(headerStart):]); length < headerSize {
		return 0, 0, errNoHeader
	}
	return length, slot, nil
}

func writeMark(out io.WriterAt, slot int, length int64) error {
	_, err := out.WriteAt(mark.Encode(length), int64(len(headerStart)+slot*mark.Size))
	return err
}

// sound returns the part of a file that no crash can have torn.
func (f *file) sound(in io.ReaderAt) (from, to int64, err error) {
	if f.unmarked {
		return 0, 0, nil
	}
	length, _, err := readHeader(in) // The length is zero with an error.
	if f.notes && !arrived(in, length) {
		return 0, 0, nil
	}
	return headerSize, max(length, headerSize), err
}

// arrived reports whether the bytes up to a length have reached the disk, though
// they were not synced. A power cut leaves their end missing, or zeros in its place.
func arrived(in io.ReaderAt, length int64) bool {
	var last [1]byte
	n, _ := in.ReadAt(last[:], length-1)
	return n == 1 && last[0] != 0
}

// settle marks the frame of evidence whose own mark a power cut has taken. There is
// at most one, since each sync covers the mark before it.
func settle(d disk.Disk, path string, size int64) error {
	f, err := d.Open(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	length, slot, err := readHeader(f)
	if err != nil || length >= size {
		return err
	}
	tail, err := io.ReadAll(io.NewSectionReader(f, length, size-length))
	if err != nil {
		return err
	}
	frame := firstFrame(tail)
	if _, err := scan(bytes.NewReader(frame), containing(noMember)); err != nil || frame == nil {
		return nil // It is torn.
	}
	if err := f.Sync(); err != nil {
		return err
	}
	return errors.Join(writeMark(f, 1-slot, length+int64(len(frame))), f.Sync())
}

// firstFrame returns the frame that b starts with, or nil if b ends within it.
func firstFrame(b []byte) []byte {
	var h zstd.Header
	if h.Decode(b) != nil {
		return nil
	}
	after := afterBlocks(b[h.HeaderSize:])
	if len(after) < checksumSize {
		return nil
	}
	return b[:len(b)-len(after)+checksumSize]
}
