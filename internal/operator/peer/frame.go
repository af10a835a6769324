package peer

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"time"
)

// On a stream, the side that accepted first sends a greeting, its clock as
// 8 bytes of Unix nanoseconds, and then one byte for each heartbeat. The side
// that dialed sends frames: a 4-byte length and a message, or for a heartbeat
// the length beat alone. Integers are big-endian.
const (
	beat = math.MaxUint32

	// Heartbeats keep an idle connection alive through firewalls, and its
	// silence is how either side learns that the link is dead.
	heartbeat = 500 * time.Millisecond
	deadAfter = 5 * time.Second

	bufferSize = 64 << 10
)

func writeUint[T uint32 | uint64](w io.Writer, v T) error {
	return binary.Write(w, binary.BigEndian, v)
}

func readUint[T uint32 | uint64](r io.Reader) (v T, err error) {
	err = binary.Read(r, binary.BigEndian, &v)
	return v, err
}

func writeMessage(w io.Writer, msg []byte) error {
	if err := writeUint(w, uint32(len(msg))); err != nil {
		return err
	}
	_, err := w.Write(msg)
	return err
}

// readMessage returns the next message, passing over heartbeats.
func readMessage(r io.Reader, most int) ([]byte, error) {
	for {
		size, err := readUint[uint32](r)
		switch {
		case err != nil:
			return nil, err
		case size == beat:
			continue
		case int64(size) > int64(most):
			return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", size, most)
		}
		msg := make([]byte, size)
		_, err = io.ReadFull(r, msg)
		return msg, err
	}
}

// A liveReader fails when its connection has been silent for deadAfter.
type liveReader struct{ conn net.Conn }

func (r liveReader) Read(b []byte) (int, error) {
	if err := r.conn.SetReadDeadline(time.Now().Add(deadAfter)); err != nil {
		return 0, err
	}
	return r.conn.Read(b)
}
