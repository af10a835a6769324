// Package jws reads the signed messages of ACME: the profile of JSON Web
// Signature in RFC 8555, section 6.2.
//
// A front door reads seven for each order, so only keys and unusual JSON go through
// go-jose: its own reader costs half as much again as the signature.
package jws

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json" // minds case, and refuses a repeated member

	"github.com/lantern-trust/lantern/internal/protocol/order/jws/p256"
)

// MaxSize is the largest message that Parse accepts. A finalize message must fit
// in a request's proof, with a MAC for each of up to 63 operators.
const MaxSize = 31 << 10

var (
	// ErrAlgorithm means that a message's algorithm is not among [Algorithms].
	ErrAlgorithm = errors.New("the signature algorithm is not supported")
	// ErrKey is wrapped by each refusal of a key.
	ErrKey = errors.New("the key is refused")

	errKeyType = fmt.Errorf("%w: it must be Ed25519, P-256, P-384, or RSA of 2048 to 4096 bits", ErrKey)
	errForged  = errors.New("the JWS is not signed by the account's key")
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

	algorithm                 string
	protected, encodedPayload []byte // as they were signed
	payload, signature        []byte
}

// Parse reads a message in the flattened JSON serialization. It refuses several
// signatures and unprotected headers, and ignores members that it does not know
// (RFC 7515, section 7.2.1). A message whose header is refused comes with the
// error, for the sake of its nonce. The message keeps b.
func Parse(b []byte) (*Message, error) { return ParseUpTo(b, MaxSize) }

// ParseUpTo is [Parse] with another limit.
func ParseUpTo(b []byte, limit int) (*Message, error) {
	if len(b) > limit {
		return nil, fmt.Errorf("the JWS is longer than %d bytes", limit)
	}
	m := new(Message)
	encodedSignature, err := m.readEnvelope(b)
	if err != nil {
		return nil, err
	}
	header, headerErr := base64.RawURLEncoding.AppendDecode(make([]byte, 0, 512), m.protected) // usually on the stack
	payload, payloadErr := base64.RawURLEncoding.AppendDecode([]byte{}, m.encodedPayload)
	signature, signatureErr := base64.RawURLEncoding.AppendDecode(nil, encodedSignature)
	if errors.Join(headerErr, payloadErr, signatureErr) != nil {
		return nil, errors.New("a part of the JWS is not base64url without padding")
	}
	m.payload, m.signature = payload, signature
	return m, m.readHeader(header)
}

// readEnvelope finds the three parts, which are still in base64url.
func (m *Message) readEnvelope(b []byte) (signature []byte, err error) {
	var v [3][]byte
	if readPlain(b, []string{"protected", "payload", "signature"}, v[:]) == 0b111 {
		m.protected, m.encodedPayload = v[0], v[1]
		return v[2], nil
	}
	var flat struct {
		Protected string  `json:"protected"`
		Payload   *string `json:"payload"`
		Signature string  `json:"signature"`

		Header     any `json:"header"`
		Signatures any `json:"signatures"`
	}
	switch err := json.Unmarshal(b, &flat); {
	case err != nil:
		return nil, fmt.Errorf("the body is not a flattened JWS: %w", err)
	case flat.Header != nil || flat.Signatures != nil:
		return nil, errors.New(`the JWS may not have an unprotected "header" or several "signatures"`)
	case flat.Payload == nil:
		return nil, errors.New(`the JWS has no "payload"; in a POST-as-GET it is the empty string`)
	}
	m.protected, m.encodedPayload = []byte(flat.Protected), []byte(*flat.Payload)
	return []byte(flat.Signature), nil
}

type protectedHeader struct {
	Algorithm string          `json:"alg"`
	URL       string          `json:"url"`
	Nonce     string          `json:"nonce"`
	Account   string          `json:"kid"`
	Key       json.RawMessage `json:"jwk"`
	Unencoded json.RawMessage `json:"b64"`
	Critical  json.RawMessage `json:"crit"`
}

func decodeHeader(b []byte) (protectedHeader, error) {
	var v [4][]byte
	if readPlain(b, []string{"alg", "url", "nonce", "kid"}, v[:]) != 0 {
		return protectedHeader{Algorithm: string(v[0]), URL: string(v[1]), Nonce: string(v[2]), Account: string(v[3])}, nil
	}
	var h protectedHeader
	err := json.Unmarshal(slices.Clone(b), &h) // the copy lets b stay on its caller's stack
	return h, err
}

func (m *Message) readHeader(header []byte) error {
	h, err := decodeHeader(header)
	if err != nil {
		return fmt.Errorf("the JWS header: %w", err)
	}
	m.algorithm, m.URL, m.Nonce, m.Account = h.Algorithm, h.URL, h.Nonce, h.Account
	hasKey := h.Key != nil && string(h.Key) != "null"
	switch _, nonceErr := base64.RawURLEncoding.AppendDecode(make([]byte, 0, 32), []byte(h.Nonce)); {
	case !slices.Contains(Algorithms(), h.Algorithm):
		return ErrAlgorithm
	case nonceErr != nil:
		return errors.New(`the "nonce" is not base64url`)
	case h.URL == "":
		return errors.New(`the JWS header has no "url"`)
	case h.Unencoded != nil || h.Critical != nil:
		return errors.New(`the JWS header may not have "b64" or "crit"`)
	case hasKey == (h.Account != ""):
		return errors.New(`the JWS header must have exactly one of "kid" and "jwk"`)
	case !hasKey:
		return nil
	}
	m.Key, err = ParseKey(h.Key)
	return err
}

// ParseKey returns a public JWK as SubjectPublicKeyInfo DER.
func ParseKey(jwk []byte) ([]byte, error) {
	var kind struct {
		Type  string `json:"kty"`
		Curve string `json:"crv"`
	}
	var key jose.JSONWebKey
	err := key.UnmarshalJSON(jwk)
	switch {
	case err == nil && key.IsPublic() && key.Valid():
	case json.Unmarshal(jwk, &kind) == nil && kind.Type != "RSA" && !slices.Contains([]string{"EC P-256", "EC P-384", "OKP Ed25519"}, kind.Type+" "+kind.Curve):
		return nil, errKeyType
	case err != nil:
		return nil, fmt.Errorf("%w: its JWK is malformed: %.200s", ErrKey, strings.TrimPrefix(err.Error(), "go-jose/go-jose: "))
	case !key.IsPublic():
		return nil, fmt.Errorf("%w: its JWK has the private key too", ErrKey)
	default:
		return nil, fmt.Errorf("%w: its JWK is malformed: a part is empty or zero", ErrKey)
	}
	spki, err := x509.MarshalPKIXPublicKey(key.Key)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrKey, err)
	}
	return spki, nil
}

// Attach gives the message a payload that has come apart from it (RFC 7515, appendix F).
func (m *Message) Attach(payload []byte) {
	m.payload, m.encodedPayload = payload, base64.RawURLEncoding.AppendEncode(nil, payload)
}

// Unverified returns the payload, which is only a claim.
func (m *Message) Unverified() []byte { return m.payload }

// Verify checks the signature under a key in SubjectPublicKeyInfo DER, and
// returns the payload, which is empty in a POST-as-GET.
func (m *Message) Verify(spki []byte) ([]byte, error) {
	key, err := x509.ParsePKIXPublicKey(spki)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrKey, err)
	}
	switch algorithm, size := schemeOf(key); {
	case algorithm == "":
		return nil, errKeyType
	case algorithm != m.algorithm:
		return nil, fmt.Errorf("%w, which needs %s, and not %s", errForged, algorithm, m.algorithm)
	case size != len(m.signature):
		return nil, fmt.Errorf("%w: its signature has %d bytes, where %s with that key takes exactly %d", errForged, len(m.signature), algorithm, size)
	case !m.signedBy(key):
		return nil, errForged
	}
	return m.payload, nil
}

// schemeOf returns the one algorithm of a key that is supported, and the size of its signatures.
func schemeOf(key crypto.PublicKey) (algorithm string, size int) {
	switch key := key.(type) {
	case ed25519.PublicKey:
		return "EdDSA", ed25519.SignatureSize
	case *rsa.PublicKey:
		if bits := key.N.BitLen(); 2048 <= bits && bits <= 4096 {
			return "RS256", key.Size()
		}
	case *ecdsa.PublicKey:
		switch key.Params().Name {
		case "P-256":
			return "ES256", 2 * sha256.Size
		case "P-384":
			return "ES384", 2 * sha512.Size384
		}
	}
	return "", 0
}

// signedBy follows RFC 7518, section 3, and RFC 8037. The message must have the key's scheme.
func (m *Message) signedBy(key crypto.PublicKey) bool {
	signed := slices.Concat(m.protected, []byte{'.'}, m.encodedPayload)
	switch key := key.(type) {
	case ed25519.PublicKey:
		return ed25519.Verify(key, signed, m.signature)
	case *rsa.PublicKey:
		digest := sha256.Sum256(signed)
		return rsa.VerifyPKCS1v15(key, crypto.SHA256, digest[:], m.signature) == nil
	case *ecdsa.PublicKey:
		if m.algorithm == "ES384" {
			digest := sha512.Sum384(signed)
			return ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(m.signature[:len(digest)]), new(big.Int).SetBytes(m.signature[len(digest):]))
		}
		return p256.Verify(key, sha256.Sum256(signed), [64]byte(m.signature))
	}
	return false
}
