package cheaptls

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	recordChangeCipher, recordAlert, recordHandshake, recordData = 20, 21, 22, 23

	headerSize, tagSize = 5, 16
	maxPayload          = 16 << 10
	// crypto/tls fits its first record in a packet, and makes each next one that much longer, until it has sent so much.
	firstPayload, growUntil = 1186, 128 << 10
	closeTimeout            = 5 * time.Second
)

var records = sync.Pool{New: func() any { return new([headerSize + maxPayload + 1 + tagSize]byte) }}

// Client returns the client's side of a connection, which shakes hands at its first write. It is for one goroutine at a time.
func (s *Server) Client(raw net.Conn) net.Conn { return &conn{Conn: raw, server: s} }

type conn struct {
	net.Conn
	server  *Server
	in, out direction
	open    bool // the handshake is done

	buffer []byte // all that is kept of what has been read
	taken  int    // the part of that whose records have been opened
	plain  []byte // what is left of the last record

	sentRecords, sentBytes int
}

type direction struct {
	cipher.AEAD // or nil, before there are keys
	iv, nonce   [12]byte
	sequence    uint64
}

func newDirection(s secret) direction {
	key, iv := s.expand("key", nil, 16), s.expand("iv", nil, 12)
	block, _ := aes.NewCipher(key[:16]) // The sizes are right.
	aead, _ := cipher.NewGCM(block)
	return direction{AEAD: aead, iv: [12]byte(iv[:])}
}

func (d *direction) nextNonce() []byte {
	d.nonce = d.iv
	binary.BigEndian.PutUint64(d.nonce[4:], binary.BigEndian.Uint64(d.iv[4:])^d.sequence)
	d.sequence++
	return d.nonce[:]
}

// seal appends a record.
func (d *direction) seal(to []byte, kind byte, payload []byte) []byte {
	size := len(payload) + 1 + tagSize
	to = append(slices.Grow(to, headerSize+size), recordData, 3, 3, byte(size>>8), byte(size))
	return d.Seal(to, d.nextNonce(), append(append(to[len(to):], payload...), kind), to[len(to)-headerSize:])
}

func (c *conn) Write(b []byte) (n int, err error) {
	if !c.open {
		if err := c.handshake(); err != nil {
			return 0, err
		}
		c.open = true
	}
	record := records.Get().(*[headerSize + maxPayload + 1 + tagSize]byte)
	defer records.Put(record)
	for n < len(b) {
		size := min(len(b)-n, maxPayload)
		if c.sentRecords++; c.sentBytes < growUntil {
			size = min(size, c.sentRecords*firstPayload)
		}
		written, err := c.Conn.Write(c.out.seal(record[:0], recordData, b[n:n+size]))
		if err != nil {
			return n, err
		}
		n, c.sentBytes = n+size, c.sentBytes+written
	}
	return n, nil
}

func (c *conn) Read(b []byte) (int, error) {
	for len(c.plain) == 0 {
		if err := c.readRecord(recordData); err != nil {
			return 0, err
		}
	}
	n := copy(b, c.plain)
	c.plain = c.plain[n:]
	return n, nil
}

// readRecord sets plain to the next record's content, if that is of the kind wanted, and otherwise to nothing.
func (c *conn) readRecord(want byte) error {
	c.plain = nil
	if err := c.fill(headerSize); err != nil {
		return err
	}
	size := headerSize + int(binary.BigEndian.Uint16(c.buffer[c.taken+3:]))
	if err := c.fill(size); err != nil {
		return err
	}
	header, content := c.buffer[c.taken:][:headerSize], c.buffer[c.taken:][headerSize:size]
	c.taken += size
	kind := header[0]
	if c.in.AEAD != nil && kind != recordChangeCipher {
		opened, err := c.in.Open(content[:0], c.in.nextNonce(), content, header)
		if err != nil || len(opened) == 0 {
			return errors.New("tls: a record is damaged")
		}
		content, kind = opened[:len(opened)-1], opened[len(opened)-1] // Go pads nothing.
	}
	switch {
	case kind == recordAlert && slices.Equal(content, []byte{1, 0}):
		return io.EOF
	case kind == recordAlert:
		return fmt.Errorf("tls: the server sent the alert %v", content)
	case kind == want:
		c.plain = content
	}
	return nil
}

// fill reads until the buffer has so many bytes that have not been taken.
func (c *conn) fill(size int) error {
	const least = 3 << 10
	have := len(c.buffer) - c.taken
	if have >= size {
		return nil
	}
	c.buffer, c.taken = slices.Grow(append(c.buffer[:0], c.buffer[c.taken:]...), max(size, least)-have), 0
	n, err := io.ReadAtLeast(c.Conn, c.buffer[have:cap(c.buffer)], size-have)
	if c.buffer = c.buffer[:have+n]; have > 0 && errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (c *conn) Close() (err error) {
	if c.open {
		_ = c.SetWriteDeadline(time.Now().Add(closeTimeout)) // or the write fails
		_, err = c.Conn.Write(c.out.seal(nil, recordAlert, []byte{1, 0}))
	}
	return cmp.Or(c.Conn.Close(), err)
}
