// Package cheaptls is a TLS 1.3 client that costs its server a whole handshake, and itself almost nothing. It keeps no secret.
//
// It sends the hello of crypto/tls, with key shares whose private halves are trivial: the X25519 scalar 1, and an
// ML-KEM secret of zero. The server's arithmetic takes the same time for any share. It sends the same records, in the same
// writes, as crypto/tls. It does not check the server's signature, so it is for servers that crypto/tls has checked.
package cheaptls

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha3"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// From RFC 8446, and the draft on X25519MLKEM768.
const (
	messageCertificate, messageFinished = 11, 20

	randomAt, sessionAt, suitesAt = headerSize + 6, headerSize + 39, headerSize + 71 // in a hello's record

	clientShare, serverShare = "\x11\xec\x04\xc0", "\x11\xec\x04\x60" // the group, and the length
	encapsulationKeySize     = 1184
	ciphertextSize           = 1088
)

var errUnexpected = errors.New("tls: the server's handshake is not as it was before")

// A Server is what is known of one. It is safe for concurrent use.
type Server struct {
	hello   []byte // a record
	keyHash [32]byte
	trust   func(certificate []byte) error
}

// Learn returns the server with which crypto/tls, under that name, has made a connection, or nil if this package cannot speak to it.
// Each later certificate must pass trust.
func Learn(name string, state tls.ConnectionState, trust func(certificate []byte) error) *Server {
	if state.CipherSuite != tls.TLS_AES_128_GCM_SHA256 || state.CurveID != tls.X25519MLKEM768 || state.HelloRetryRequest {
		return nil
	}
	var first firstWrite
	_ = tls.Client(&first, &tls.Config{ServerName: name}).Handshake() // It ends after the hello.
	_, share, _ := bytes.Cut(first.bytes[suitesAt:], []byte(clientShare))
	key, point := share[:encapsulationKeySize], share[encapsulationKeySize:][:32]
	clear(key[:len(key)-32]) // The rest is the seed of its matrix.
	clear(point)
	point[0] = 9
	return &Server{hello: first.bytes, keyHash: sha3.Sum256(key), trust: trust}
}

type firstWrite struct {
	net.Conn
	bytes []byte
}

func (w *firstWrite) Write(b []byte) (int, error) {
	w.bytes = append(w.bytes, b...)
	return 0, io.ErrClosedPipe
}

// sharedSecret reads a ServerHello.
func (s *Server) sharedSecret(hello []byte) ([]byte, error) {
	_, share, _ := bytes.Cut(hello[min(len(hello), suitesAt-headerSize):], []byte(serverShare))
	if len(share) < ciphertextSize+32 {
		return nil, errUnexpected
	}
	// With no secret to take off, each half byte at the ciphertext's end is near 0 or 8, for a bit of the message (FIPS 203, algorithm 15).
	var seed [64]byte
	for i, pair := range share[ciphertextSize-128 : ciphertextSize] {
		seed[i/4] |= ((pair+4)>>3&1 | (pair>>4+4)>>2&2) << (i % 4 * 2)
	}
	copy(seed[32:], s.keyHash[:])
	secret := sha3.Sum512(seed[:])
	copy(secret[32:], share[ciphertextSize:]) // The scalar 1 leaves the server's point as it is.
	return secret[:], nil
}

func (c *conn) handshake() error {
	hello, transcript := bytes.Clone(c.server.hello), sha256.New()
	_, _ = rand.Read(hello[randomAt:][:32]) // It never fails.
	_, _ = rand.Read(hello[sessionAt:][:32])
	transcript.Write(hello[headerSize:])
	if _, err := c.Conn.Write(hello); err != nil {
		return err
	}
	message, err := c.readMessage()
	if err != nil {
		return err
	}
	transcript.Write(message)
	shared, err := c.server.sharedSecret(message)
	if err != nil {
		return err
	}
	var zeros secret
	early := mac(zeros, zeros[:])
	shaking := mac(early.next(), shared)
	ours, theirs := shaking.traffic(transcript.Sum(nil), "hs")
	c.out, c.in = newDirection(ours), newDirection(theirs)
	for trusted := false; message[0] != messageFinished; transcript.Write(message) {
		if message, err = c.readMessage(); err != nil {
			return err
		}
		if message[0] == messageCertificate {
			err, trusted = c.server.trust(leafOf(message)), true
		} else if message[0] == messageFinished && (!trusted || !hmac.Equal(message, theirs.finished(transcript.Sum(nil)))) {
			err = errUnexpected
		}
		if err != nil {
			return err
		}
	}
	sum := transcript.Sum(nil)
	_, err = c.Conn.Write(c.out.seal([]byte{recordChangeCipher, 3, 3, 0, 1, 1}, recordHandshake, ours.finished(sum)))
	ours, theirs = mac(shaking.next(), zeros[:]).traffic(sum, "ap")
	c.out, c.in = newDirection(ours), newDirection(theirs)
	return err
}

// readMessage returns the next message of the handshake, which is valid until the next read.
func (c *conn) readMessage() ([]byte, error) {
	for {
		var body cryptobyte.String
		if rest := cryptobyte.String(c.plain); rest.Skip(1) && rest.ReadUint24LengthPrefixed(&body) {
			message := c.plain[:4+len(body)]
			c.plain = rest
			return message, nil
		}
		begun := bytes.Clone(c.plain)
		if err := c.readRecord(recordHandshake); err != nil {
			return nil, err
		}
		if len(begun) > 0 {
			c.plain = slices.Concat(begun, c.plain)
		}
	}
}

// leafOf returns the first certificate of a message, or nothing.
func leafOf(message cryptobyte.String) (leaf cryptobyte.String) {
	const header, emptyContext, listLength = 4, 1, 3
	_ = message.Skip(header+emptyContext+listLength) && message.ReadUint24LengthPrefixed(&leaf)
	return leaf
}

// A secret is one of the key schedule's (RFC 8446, section 7.1).
type secret [sha256.Size]byte

// mac is HMAC, for a short message and with no allocation.
func mac(key secret, message []byte) secret {
	padded := func(pad byte, message []byte) secret {
		var block [3 * sha256.BlockSize]byte
		copy(block[:], key[:])
		for i := range sha256.BlockSize {
			block[i] ^= pad
		}
		return sha256.Sum256(append(block[:sha256.BlockSize], message...))
	}
	inner := padded(0x36, message)
	return padded(0x5c, inner[:])
}

// expand is HKDF-Expand-Label. Only the first so many bytes count.
func (s secret) expand(label string, context []byte, length byte) secret {
	info := append(make([]byte, 0, 64), 0, length, byte(len("tls13 ")+len(label)))
	info = append(append(append(info, "tls13 "...), label...), byte(len(context)))
	return mac(s, append(append(info, context...), 1))
}

func (s secret) next() secret {
	nothing := sha256.Sum256(nil)
	return s.expand("derived", nothing[:], sha256.Size)
}

func (s secret) traffic(transcript []byte, stage string) (client, server secret) {
	return s.expand("c "+stage+" traffic", transcript, sha256.Size), s.expand("s "+stage+" traffic", transcript, sha256.Size)
}

func (s secret) finished(transcript []byte) (message []byte) {
	sum := mac(s.expand("finished", nil, sha256.Size), transcript)
	return append([]byte{messageFinished, 0, 0, sha256.Size}, sum[:]...)
}
