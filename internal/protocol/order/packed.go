package order

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

// A call to revoke has its certificate in base64 twice, and the client's signature covers every byte. One
// that is too long to be a proof is packed: the certificate goes as DER, without the key and the names,
// which the request has anyway. A packed proof is the JWS with an empty payload, a zero byte, and then,
// each after its length in four bytes,
//
//	the payload before the certificate, and after it
//	the certificate before its key, between its key and its names, and after those

// MaxRevocationCall is the size of the longest call to revoke. No longer one could be packed.
const MaxRevocationCall = (request.MaxProofSize + request.MaxKeySize + request.MaxNames*(3+request.MaxNameSize)) * 16 / 9

// ErrTooLarge means that a call to revoke does not fit in a request.
var ErrTooLarge = errors.New("the call is too large to pass to the other operators; send the certificate in its compact form")

// FitRevocation packs r's proof, if that is a client's call and is too long. Its error is [ErrTooLarge].
func FitRevocation(r *request.Request) error {
	if len(r.Proof) > jws.MaxSize && bytes.IndexByte(r.Proof, 0) < 0 {
		packed, err := pack(r)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrTooLarge, err)
		}
		r.Proof = packed
	}
	if len(r.Proof) > request.MaxProofSize {
		return ErrTooLarge
	}
	return nil
}

func pack(r *request.Request) ([]byte, error) {
	m, err := jws.ParseUpTo(r.Proof, len(r.Proof))
	if err != nil {
		return nil, err
	}
	der, _, err := readRevocation(m.Unverified())
	if err != nil {
		return nil, err
	}
	opening, closing, plain := bytes.Cut(m.Unverified(), base64.RawURLEncoding.AppendEncode(nil, der))
	beforeKey, rest, hasKey := bytes.Cut(der, r.Key)
	between, afterNames, hasNames := bytes.Cut(rest, encodeNames(r.Names))
	if !plain || !hasKey || !hasNames {
		return nil, errors.New("its certificate is not in the usual encoding")
	}
	detached, err := setMember(r.Proof, "payload", "")
	w := wire.Writer(append(detached, 0))
	for _, part := range [][]byte{opening, closing, beforeKey, between, afterNames} {
		w.Bytes(part)
	}
	return w, err
}

// revocationCall returns the client's call from r's proof, packed or not.
func revocationCall(r *request.Request) (*jws.Message, error) {
	signed, packed, isPacked := bytes.Cut(r.Proof, []byte{0})
	m, err := jws.Parse(signed)
	if err != nil || !isPacked {
		return m, err
	}
	in := wire.NewReader(packed)
	opening, closing := in.Bytes(), in.Bytes()
	der := slices.Concat(in.Bytes(), r.Key, in.Bytes(), encodeNames(r.Names), in.Bytes())
	m.Attach(slices.Concat(opening, base64.RawURLEncoding.AppendEncode(nil, der), closing))
	if err := in.Done(); err != nil {
		return nil, fmt.Errorf("the packed revocation: %w", err)
	}
	return m, nil
}

// encodeNames returns the contents of a subjectAltName.
func encodeNames(names []string) []byte {
	const dnsName = asn1.Tag(2)
	var b cryptobyte.Builder
	for _, name := range names {
		b.AddASN1(dnsName.ContextSpecific(), func(b *cryptobyte.Builder) { b.AddBytes([]byte(name)) })
	}
	return b.BytesOrPanic() // Nothing above can fail.
}

// setMember returns a revocation's proof with one member of its JWS added or changed.
func setMember(proof []byte, name string, value any) ([]byte, error) {
	signed, _, _ := bytes.Cut(proof, []byte{0})
	var members map[string]any
	if err := json.Unmarshal(signed, &members); err != nil {
		return nil, err
	}
	members[name] = value
	changed, err := json.Marshal(members)
	return append(changed, proof[len(signed):]...), err
}
