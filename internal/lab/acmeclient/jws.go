package acmeclient

import (
	"crypto"
	"crypto/ecdsa"
	"encoding/base64"
	"encoding/json"
	"errors"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// A header is the protected header of a message.
type header struct {
	Algorithm string           `json:"alg"`
	Key       *jose.JSONWebKey `json:"jwk,omitempty"`
	KeyID     string           `json:"kid,omitempty"`
	Nonce     string           `json:"nonce"`
	URL       string           `json:"url"`
}

// signJWS returns a message in the flattened form of RFC 7515. A jose.Signer takes longer over that than the load's keys take to sign.
func signJWS(key crypto.Signer, h header, payload []byte) ([]byte, error) {
	a, unknown := algorithmOf(key)
	if h.Algorithm = a.jws; h.KeyID == "" {
		h.Key = &jose.JSONWebKey{Key: key.Public()}
	}
	plain, err := json.Marshal(h)
	if err := errors.Join(unknown, err); err != nil {
		return nil, err
	}
	encode := base64.RawURLEncoding.AppendEncode
	signed := encode(make([]byte, 0, (len(plain)+len(payload))*4/3+4), plain)
	dot := len(signed)
	signed = encode(append(signed, '.'), payload)
	signature, err := a.sign(key, signed)
	if public, ok := key.Public().(*ecdsa.PublicKey); ok && err == nil {
		signature, err = sideBySide(signature, (public.Params().BitSize+7)/8)
	}
	message := append(make([]byte, 0, len(signed)+len(signature)*4/3+48), `{"payload":"`...)
	message = append(append(append(message, signed[dot+1:]...), `","protected":"`...), signed[:dot]...)
	return append(encode(append(message, `","signature":"`...), signature), `"}`...), err
}

// sideBySide turns an ECDSA signature in DER into its two numbers, of so many bytes each.
func sideBySide(der cryptobyte.String, size int) ([]byte, error) {
	var r, s []byte
	if !der.ReadASN1(&der, asn1.SEQUENCE) || !der.ReadASN1Integer(&r) || !der.ReadASN1Integer(&s) || max(len(r), len(s)) > size {
		return nil, errors.New("the ECDSA signature is malformed")
	}
	both := make([]byte, 2*size)
	copy(both[size-len(r):], r)
	copy(both[2*size-len(s):], s)
	return both, nil
}
