// Package jws reads the signed messages of ACME: the profile of JSON Web
// Signature in RFC 8555, section 6.2.
//
// Every operator reads two such messages for each certificate. The profile is
// small, so it is read here directly, and go-jose only decodes keys.
package jws

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/go-jose/go-jose/v4"
)

// MaxSize is the largest message that Parse accepts. It is also the largest
// proof that a request may carry, which a finalize message must fit.
const MaxSize = 32 << 10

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

	algorithm                  string
	signed, payload, signature []byte
}

// Parse reads a message in the flattened JSON serialization, with one
// signature and no unprotected header.
func Parse(b []byte) (*Message, error) {
	if len(b) > MaxSize {
		return nil, fmt.Errorf("the JWS is longer than %d bytes", MaxSize)
	}
	var flat struct {
		Protected, Signature string
		Payload              *string
	}
	d := json.NewDecoder(bytes.NewReader(b))
	d.DisallowUnknownFields()
	switch err := d.Decode(&flat); {
	case err != nil:
		return nil, fmt.Errorf("the body is not a flattened JWS: %w", err)
	case len(bytes.TrimSpace(b[d.InputOffset():])) > 0:
		return nil, errors.New("there is data after the JWS")
	case flat.Payload == nil:
		return nil, errors.New(`the JWS has no "payload"; in a POST-as-GET it is the empty string`)
	}

	header, headerErr := base64.RawURLEncoding.DecodeString(flat.Protected)
	payload, payloadErr := base64.RawURLEncoding.DecodeString(*flat.Payload)
	signature, signatureErr := base64.RawURLEncoding.DecodeString(flat.Signature)
	if headerErr != nil || payloadErr != nil || signatureErr != nil {
		return nil, errors.New("each part of the JWS must be base64url without padding")
	}
	m := &Message{signed: []byte(flat.Protected + "." + *flat.Payload), payload: payload, signature: signature}
	if err := m.readHeader(header); err != nil {
		return nil, err
	}
	return m, nil
}

func (m *Message) readHeader(header []byte) error {
	var h struct {
		Alg, URL, Nonce, KID string
		JWK, B64, Crit       json.RawMessage
	}
	switch err := json.Unmarshal(header, &h); {
	case err != nil:
		return fmt.Errorf("the JWS header: %w", err)
	case !slices.Contains(Algorithms(), h.Alg):
		return ErrAlgorithm
	case h.URL == "":
		return errors.New(`the JWS header has no "url"`)
	case h.B64 != nil || h.Crit != nil:
		return errors.New(`the JWS header may not have "b64" or "crit"`)
	case (h.KID == "") == (h.JWK == nil):
		return errors.New(`the JWS header must have exactly one of "kid" and "jwk"`)
	}
	if _, err := base64.RawURLEncoding.DecodeString(h.Nonce); err != nil {
		return errors.New(`the "nonce" is not base64url`)
	}
	m.algorithm, m.URL, m.Nonce, m.Account = h.Alg, h.URL, h.Nonce, h.KID
	if h.JWK == nil {
		return nil
	}
	var jwk jose.JSONWebKey
	err := jwk.UnmarshalJSON(h.JWK)
	if err == nil {
		m.Key, err = x509.MarshalPKIXPublicKey(jwk.Key) // refuses private and symmetric keys
	}
	if err != nil {
		return ErrKey
	}
	return nil
}

// Verify checks the signature under a key in SubjectPublicKeyInfo DER, and
// returns the payload, which is empty in a POST-as-GET.
func (m *Message) Verify(spki []byte) ([]byte, error) {
	parsed, _ := x509.ParsePKIXPublicKey(spki) // nil is of no supported type
	algorithm, good := "", false
	switch key := parsed.(type) {
	case ed25519.PublicKey:
		algorithm, good = "EdDSA", ed25519.Verify(key, m.signed, m.signature)
	case *ecdsa.PublicKey:
		if key.Curve == elliptic.P256() {
			digest := sha256.Sum256(m.signed)
			algorithm, good = "ES256", m.verifyECDSA(key, digest[:])
		} else if key.Curve == elliptic.P384() {
			digest := sha512.Sum384(m.signed)
			algorithm, good = "ES384", m.verifyECDSA(key, digest[:])
		}
	case *rsa.PublicKey:
		if bits := key.N.BitLen(); 2048 <= bits && bits <= 4096 {
			digest := sha256.Sum256(m.signed)
			algorithm, good = "RS256", rsa.VerifyPKCS1v15(key, crypto.SHA256, digest[:], m.signature) == nil
		}
	}
	switch {
	case algorithm == "":
		return nil, ErrKey
	case algorithm != m.algorithm || !good:
		return nil, errors.New("the JWS is not signed by the account's key")
	}
	return m.payload, nil
}

// verifyECDSA reads the signature as r and s, each as long as the digest
// (RFC 7518, section 3.4).
func (m *Message) verifyECDSA(key *ecdsa.PublicKey, digest []byte) bool {
	n := len(digest)
	return len(m.signature) == 2*n &&
		ecdsa.Verify(key, digest, new(big.Int).SetBytes(m.signature[:n]), new(big.Int).SetBytes(m.signature[n:]))
}
