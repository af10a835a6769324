package order

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// A call to finalize has its CSR in base64 twice, and the CSR has the key, which the request has anyway. The compact
// form is about half the size. It is compactMark, the length of the rest in two bytes, and then, each after such a length,
//
//	the header, and the signature
//	the payload before the CSR, and after it
//	the CSR before its key, and after that
//
// Nothing rests on how it was made: the signature is checked over the bytes that it expands to.

// compactMark begins no JSON.
const compactMark = 1

// CompactFinalize returns the compact form of a call to finalize an order with a key. One in an unusual encoding stays as it is.
func CompactFinalize(call, key []byte) []byte {
	m, err := jws.Parse(call)
	if err != nil {
		return call
	}
	header, payload, signature, usual := m.Parts()
	encoded := jws.OnlyMember(payload, "csr")
	der, err := base64.RawURLEncoding.Strict().AppendDecode(nil, encoded)
	opening, closing, _ := bytes.Cut(payload, encoded)
	beforeKey, afterKey, hasKey := bytes.Cut(der, key)
	if !usual || err != nil || !hasKey {
		return call
	}
	parts := make(wire.Writer, 0, len(call))
	for _, part := range [][]byte{header, signature, opening, closing, beforeKey, afterKey} {
		parts.U16(len(part))
		parts.Raw(part)
	}
	w := wire.Writer{compactMark}
	w.U16(len(parts))
	return append(w, parts...)
}

// cutFinalize returns the call that a proof begins with, in either form, and what follows its zero byte.
func cutFinalize(proof []byte) (call, rest []byte) {
	if r := wire.NewReader(proof); r.U8() == compactMark {
		r.Raw(r.U16())
		end := len(proof) - r.Len()
		return proof[:end], proof[min(end+1, len(proof)):]
	}
	call, rest, _ = bytes.Cut(proof, []byte{0})
	return call, rest
}

// parseFinalize reads a call in either form.
func parseFinalize(call, key []byte) (*jws.Message, error) {
	r := wire.NewReader(call)
	if r.U8() != compactMark {
		return jws.Parse(call)
	}
	r.U16()
	part := func() []byte { return r.Raw(r.U16()) }
	header, signature, opening, closing, der := part(), part(), part(), part(), slices.Concat(part(), key, part())
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("its compact form: %w", err)
	}
	payload := append(make([]byte, 0, len(opening)+base64.RawURLEncoding.EncodedLen(len(der))+len(closing)), opening...)
	return jws.Join(header, append(base64.RawURLEncoding.AppendEncode(payload, der), closing...), signature)
}
