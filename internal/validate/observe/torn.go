package observe

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"
)

// The layout of a frame, from RFC 8878, section 3.1.1.
const (
	frameMagic      = "\x28\xb5\x2f\xfd"
	checksumFlag    = 1 << 2
	checksumSize    = 4
	blockHeaderSize = 3
	maxBlockSize    = 128 << 10
	lastBlock       = 1 // a flag of its header
	repeatBlock     = 1 // the type of a block that has one byte, whatever its size
)

// checkTorn is for a file that ends within a frame. It returns nil if a crash, or a write under
// way, can have left that. A damaged length looks the same, but some frame from there on then
// matches its checksum: as it is, or with a header put right.
func checkTorn(in *io.SectionReader) error {
	frame, err := lastFrame(in)
	if frame == nil {
		return err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window))
	if err != nil {
		return err
	}
	defer decoder.Close()
	if isWhole(decoder, frame) {
		return errCut
	}
	for begun := range len(frameMagic) { // The next frame may be torn within its first bytes.
		if frame, ok := bytes.CutSuffix(frame, []byte(frameMagic[:begun])); ok && isMendable(decoder, frame) {
			return errCut
		}
	}
	// The last frame is torn, and an earlier one may be damaged as well.
	before := io.NewSectionReader(in, 0, in.Size()-int64(len(frame)))
	if _, err := scan(before, containing([]byte(frameMagic))); errors.Is(err, errCut) {
		return checkTorn(io.NewSectionReader(before, 0, before.Size()))
	}
	return nil
}

// checkZeroed is for a file up to where it failed, with only zeros from its last byte on. It returns nil
// if a power cut can have left that, and otherwise the failure: one sound file in 256 ends with a zero too.
func checkZeroed(in *io.SectionReader, failure error) error {
	frame, err := lastFrame(in)
	if frame == nil {
		return err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window))
	if err != nil {
		return err
	}
	defer decoder.Close()
	if errors.Is(failure, zstd.ErrCRCMismatch) && contradictsChecksum(frame) || isMendable(decoder, frame) {
		return failure
	}
	return nil
}

// contradictsChecksum reports whether a frame's checksum is wrong before its final zeros.
// A power cut that has left any of a checksum has left all that it covers.
func contradictsChecksum(frame []byte) bool {
	decoder, err := zstd.NewReader(bytes.NewReader(frame), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window), zstd.IgnoreChecksum(true))
	if err != nil {
		return false
	}
	defer decoder.Close()
	sum := xxhash.New()
	if _, err := io.Copy(sum, decoder); err != nil {
		return false
	}
	left := bytes.TrimRight(frame[len(frame)-checksumSize:], "\x00")
	return !bytes.HasPrefix(binary.LittleEndian.AppendUint64(nil, sum.Sum64()), left)
}

func isWhole(decoder *zstd.Decoder, frame []byte) bool {
	if len(frame) <= len(frameMagic) || frame[len(frameMagic)]&checksumFlag == 0 || decoder.Reset(bytes.NewReader(frame)) != nil {
		return false
	}
	_, err := io.Copy(io.Discard, decoder)
	return err == nil
}

// isMendable reports whether a frame matches its checksum only with another length for
// one block, or with one bit of a header flipped.
func isMendable(decoder *zstd.Decoder, frame []byte) bool {
	if len(frame) <= len(frameMagic) || isWhole(decoder, frame) {
		return false
	}
	const longestHeader = 18
	headers := [][]byte{frame[len(frameMagic):min(longestHeader, len(frame))]}
	for _, block := range suspects(frame) {
		header, found := block[:blockHeaderSize], [blockHeaderSize]byte(block)
		for size := range min(len(block), maxBlockSize+1) {
			header[0], header[1], header[2] = found[0]&7|byte(size<<3), byte(size>>5), byte(size>>13)
			if endsFrame(block) && isWhole(decoder, frame) {
				return true
			}
		}
		copy(header, found[:])
		headers = append(headers, header)
	}
	for _, header := range headers {
		for bit := range 8 * len(header) {
			if header[bit/8] ^= 1 << (bit % 8); isWhole(decoder, frame) {
				return true
			}
			header[bit/8] ^= 1 << (bit % 8)
		}
	}
	return false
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

// suspects returns the blocks whose headers can have sent a reader past a frame's end, each with
// all that follows it. They are the last two that a reader gets to.
func suspects(frame []byte) (blocks [][]byte) {
	var h zstd.Header
	if h.Decode(frame) == nil {
		for rest := frame[h.HeaderSize:]; len(rest) >= blockHeaderSize; rest = afterBlock(rest) {
			blocks = append(blocks, rest)
		}
	}
	return blocks[max(len(blocks)-2, 0):]
}

// endsFrame reports whether rest is laid out as a frame's last blocks and its checksum.
func endsFrame(rest []byte) bool { return len(afterBlocks(rest)) == checksumSize }

// afterBlocks returns what follows a frame's last block, or nil if it has none.
func afterBlocks(rest []byte) []byte {
	for ; len(rest) >= blockHeaderSize; rest = afterBlock(rest) {
		if rest[0]&lastBlock != 0 {
			return afterBlock(rest)
		}
	}
	return nil
}

func afterBlock(rest []byte) []byte {
	size := int(rest[0])>>3 | int(rest[1])<<5 | int(rest[2])<<13
	if rest[0]>>1&3 == repeatBlock {
		size = 1
	}
	return rest[min(blockHeaderSize+size, len(rest)):]
}
