package jws

import (
	"bytes"
	"encoding/base64"
	"fmt"
)

// Parts returns a message's header, payload and signature, from which [Join] makes one with the same signed bytes.
// It reports false if there is none, since a part is not in the one usual spelling of base64url.
func (m *Message) Parts() (header, payload, signature []byte, ok bool) {
	header, _ = base64.RawURLEncoding.AppendDecode(nil, m.protected) // Parse has done so.
	encode := func(b []byte) []byte { return base64.RawURLEncoding.AppendEncode(nil, b) }
	return header, m.payload, m.signature, bytes.Equal(encode(header), m.protected) && bytes.Equal(encode(m.payload), m.encodedPayload)
}

// Join is [Parse] for a message whose parts are not in base64url. It keeps them.
func Join(header, payload, signature []byte) (*Message, error) {
	if base64.RawURLEncoding.EncodedLen(len(header)+len(payload)+len(signature)) > MaxSize {
		return nil, fmt.Errorf("the JWS is longer than %d bytes", MaxSize)
	}
	m := &Message{protected: base64.RawURLEncoding.AppendEncode(nil, header), signature: signature}
	m.Attach(payload)
	return m, m.readHeader(header)
}
