package observe

import (
	"bytes"
	"errors"
	"io"

	"github.com/klauspost/compress/zstd"
)

// The layout of a frame, from RFC 8878, section 3.1.1.
const (
	frameMagic      = "\x28\xb5\x2f\xfd"
	checksumFlag    = 1 << 2
	blockHeaderSize = 3
	repeatBlock     = 1 // the type of a block that has one byte, whatever its size
)

// checkTorn is for a file that ends within a frame. It returns nil if a crash, or a write under
// way, can have left that. A damaged length looks the same, but the last frame then matches its
// checksum: as it is, or with one bit of a header put right.
func checkTorn(in *io.SectionReader) error {
	frame, err := lastFrame(in)
	if len(frame) <= len(frameMagic) {
		return err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window))
	if err != nil {
		return err
	}
	defer decoder.Close()
	whole := func() bool {
		if frame[len(frameMagic)]&checksumFlag == 0 || decoder.Reset(bytes.NewReader(frame)) != nil {
			return false
		}
		_, err := io.Copy(io.Discard, decoder)
		return err == nil
	}
	if whole() {
		return errCut
	}
	for _, header := range suspects(frame) {
		for bit := range 8 * len(header) {
			if header[bit/8] ^= 1 << (bit % 8); whole() {
				return errCut
			}
			header[bit/8] ^= 1 << (bit % 8)
		}
	}
	return nil
}

// lastFrame returns the file from the start of its last frame, or nil.
func lastFrame(in *io.SectionReader) ([]byte, error) {
	for size := int64(window); ; size *= 2 {
		tail := make([]byte, min(size, in.Size()))
		if _, err := in.ReadAt(tail, in.Size()-int64(len(tail))); errors.Is(err, io.EOF) {
			return nil, nil // The writer has taken a failed write back.
		} else if err != nil {
			return nil, err
		}
		if i := bytes.LastIndex(tail, []byte(frameMagic)); i >= 0 {
			return tail[i:], nil
		} else if size >= in.Size() {
			return nil, nil
		}
	}
}

// suspects returns the parts of a frame that can have sent a reader past its end:
// its own header, and the last two of its blocks' that a reader gets to.
func suspects(frame []byte) [][]byte {
	const longestHeader = 18
	var h zstd.Header
	var blocks [][]byte
	if h.Decode(frame) == nil {
		for rest := frame[h.HeaderSize:]; len(rest) >= blockHeaderSize; {
			blocks = append(blocks, rest[:blockHeaderSize])
			size := int(rest[0])>>3 | int(rest[1])<<5 | int(rest[2])<<13
			if rest[0]>>1&3 == repeatBlock {
				size = 1
			}
			rest = rest[min(blockHeaderSize+size, len(rest)):]
		}
	}
	return append(blocks[max(len(blocks)-2, 0):], frame[len(frameMagic):min(longestHeader, len(frame))])
}
