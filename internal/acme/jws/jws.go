// Package jws reads the signed messages of ACME: the profile of JSON Web
// Signature in RFC 8555, section 6.2.
package jws

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

// MaxSize is the largest message that Parse accepts. A finalize message must fit
// in a request's proof, with a seal for each of up to 63 operators.
const MaxSize = 31 << 10

var (
	// ErrAlgorithm means that a message's algorithm is not among [Algorithms].
	ErrAlgorithm = errors.New("the signature algorithm is not supported")
	// ErrKey means that an account key is of a type or size that is not supported.
	ErrKey = errors.New("an account key must be Ed25519, P-256, P-384, or RSA of 2048 to 4096 bits")
)

// Algorithms returns the signature algorithms that Parse accepts.
func Algorithms() []string { return []string{"ES256", "ES384", "RS256", "EdDSA"} }

// A Message is well formed, but its fields are only claims until Verify has
// accepted it.
type Message struct {
	URL   string
	Nonce string
	// Exactly one of Account (a URL) and Key is set.
	Account string
	Key     []byte // as SubjectPublicKeyInfo DER

	signed *jose.JSONWebSignature
}

// Parse reads a message in the flattened JSON serialization.
func Parse(b []byte) (*Message, error) {
	compact, err := toCompact(b)
	if err != nil {
		return nil, err
	}
	signed, err := jose.ParseSignedCompact(compact, []jose.SignatureAlgorithm{jose.ES256, jose.ES384, jose.RS256, jose.EdDSA})
	if _, ok := errors.AsType[*jose.ErrUnexpectedSignatureAlgorithm](err); ok {
		return nil, ErrAlgorithm
	} else if err != nil && strings.Contains(strings.ToUpper(err.Error()), "JWK") { // go-jose has no type for it
		return nil, ErrKey
	} else if err != nil {
		return nil, fmt.Errorf("reading the JWS: %w", err)
	}

	h := signed.Signatures[0].Protected
	m := &Message{Nonce: h.Nonce, Account: h.KeyID, signed: signed}
	m.URL, _ = h.ExtraHeaders["url"].(string)
	_, nonceErr := base64.RawURLEncoding.DecodeString(m.Nonce)
	switch {
	case nonceErr != nil:
		return nil, errors.New(`the "nonce" is not base64url`)
	case m.URL == "":
		return nil, errors.New(`the JWS header has no "url"`)
	case h.ExtraHeaders["b64"] != nil || h.ExtraHeaders["crit"] != nil:
		return nil, errors.New(`the JWS header may not have "b64" or "crit"`)
	case (h.KeyID == "") == (h.JSONWebKey == nil):
		return nil, errors.New(`the JWS header must have exactly one of "kid" and "jwk"`)
	case h.JSONWebKey != nil:
		if m.Key, err = x509.MarshalPKIXPublicKey(h.JSONWebKey.Key); err != nil {
			return nil, ErrKey
		}
	}
	return m, nil
}

// toCompact converts between serializations, and so refuses all that ACME
// forbids and the compact form cannot express: several signatures, and
// unprotected headers.
func toCompact(b []byte) (string, error) {
	if len(b) > MaxSize {
		return "", fmt.Errorf("the JWS is longer than %d bytes", MaxSize)
	}
	var flat struct {
		Protected string  `json:"protected"`
		Payload   *string `json:"payload"`
		Signature string  `json:"signature"`
	}
	d := json.NewDecoder(bytes.NewReader(b))
	d.DisallowUnknownFields()
	if err := d.Decode(&flat); err != nil {
		return "", fmt.Errorf("the body is not a flattened JWS: %w", err)
	}
	if _, err := d.Token(); !errors.Is(err, io.EOF) {
		return "", errors.New("there is data after the JWS")
	}
	if flat.Payload == nil {
		return "", errors.New(`the JWS has no "payload"; in a POST-as-GET it is the empty string`)
	}
	return flat.Protected + "." + *flat.Payload + "." + flat.Signature, nil
}

// Verify checks the signature under a key in SubjectPublicKeyInfo DER, and
// returns the payload, which is empty in a POST-as-GET.
func (m *Message) Verify(spki []byte) ([]byte, error) {
	key, err := x509.ParsePKIXPublicKey(spki)
	if k, isRSA := key.(*rsa.PublicKey); err != nil || isRSA && (k.N.BitLen() < 2048 || k.N.BitLen() > 4096) {
		return nil, ErrKey
	}
	payload, err := m.signed.Verify(key)
	if err != nil {
		return nil, errors.New("the JWS is not signed by the account's key")
	}
	return payload, nil
}
