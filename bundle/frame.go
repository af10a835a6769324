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

// ReadFrame reads the next frame of a bulk read into buf, which grows only as
// bytes arrive, and returns its bundle. It returns io.EOF if r ends first.
func ReadFrame(r io.Reader, buf *bytes.Buffer) ([]byte, error) {
	buf.Reset()
	if _, err := io.CopyN(buf, r, FrameHeaderSize); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(buf.Bytes())
	if size > MaxSize {
		return nil, fmt.Errorf("bundle is larger than %d bytes", MaxSize)
	}
	_, err := io.CopyN(buf, r, int64(size))
	return buf.Bytes()[FrameHeaderSize:], err
}
