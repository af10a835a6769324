package bundle

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
)

// In a bulk read, each bundle follows its length as a big-endian uint32.

// FrameHeaderSize is the number of bytes before each bundle of a bulk read.
const FrameHeaderSize = 4

// AppendFrameHeader appends what comes before a bundle of the given size.
func AppendFrameHeader(dst []byte, size int) []byte {
	return binary.BigEndian.AppendUint32(dst, uint32(size))
}

// ErrFrameTooLarge is the error for a frame that no bundle could fill.
var ErrFrameTooLarge = fmt.Errorf("bundle is larger than %d bytes", MaxSize)

// ReadFrame reads the next bundle of a bulk read into buf, which grows only as
// bytes arrive. It returns io.EOF if r ends before the frame does.
func ReadFrame(r io.Reader, buf *bytes.Buffer) error {
	buf.Reset()
	if _, err := io.CopyN(buf, r, FrameHeaderSize); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(buf.Next(FrameHeaderSize))
	if size > MaxSize {
		return ErrFrameTooLarge
	}
	_, err := io.CopyN(buf, r, int64(size))
	return err
}
