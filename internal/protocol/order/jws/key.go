package jws

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json"
)

// What stands around the numbers in the SubjectPublicKeyInfo of the two kinds of key that nearly all
// clients have: P-256, and RSA of 2048 bits with the exponent 65537. The general readers cost a tenth of a signature.
const (
	p256Prefix = "\x30\x59\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x03\x42\x00"
	rsaPrefix  = "\x30\x82\x01\x22\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00\x03\x82\x01\x0f\x00\x30\x82\x01\x0a\x02\x82\x01\x01\x00"
	rsaSuffix  = "\x02\x03\x01\x00\x01"
)

// UsualKey is x509.ParsePKIXPublicKey for a key of those two kinds. For any other bytes it returns nil.
func UsualKey(spki []byte) crypto.PublicKey {
	if point, ok := bytes.CutPrefix(spki, []byte(p256Prefix)); ok {
		if key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), point); err == nil {
			return key
		}
	}
	if rest, ok := bytes.CutPrefix(spki, []byte(rsaPrefix)); ok && len(rest) > 256 && rest[0] >= 0x80 && string(rest[256:]) == rsaSuffix {
		return &rsa.PublicKey{N: new(big.Int).SetBytes(rest[:256]), E: 65537}
	}
	return nil
}

func publicKey(spki []byte) (crypto.PublicKey, error) {
	if key := UsualKey(spki); key != nil {
		return key, nil
	}
	return x509.ParsePKIXPublicKey(spki)
}

// usualJWK is [ParseKey] for a key of those two kinds, with no other member. For any other text it returns nil.
func usualJWK(jwk []byte) (spki []byte) {
	number := func(before string, text []byte, size int) {
		var err error
		start := len(spki) + len(before)
		if spki, err = base64.RawURLEncoding.AppendDecode(append(spki, before...), text); err != nil || len(spki) != start+size {
			spki = nil
		}
	}
	var v [6][]byte
	switch found := readPlain(jwk, []string{"kty", "crv", "x", "y", "n", "e"}, v[:]); {
	case found == 0b001111 && string(v[0]) == "EC" && string(v[1]) == "P-256":
		number(p256Prefix+"\x04", v[2], 32)
		number("", v[3], 32)
	case found == 0b110001 && string(v[0]) == "RSA" && string(v[5]) == "AQAB":
		number(rsaPrefix, v[4], 256)
		spki = append(spki, rsaSuffix...)
	}
	if UsualKey(spki) == nil {
		return nil
	}
	return spki
}

// ParseKey returns a public JWK as SubjectPublicKeyInfo DER.
func ParseKey(jwk []byte) ([]byte, error) {
	if spki := usualJWK(jwk); spki != nil {
		return spki, nil
	}
	return parseAnyKey(jwk)
}

func parseAnyKey(jwk []byte) ([]byte, error) {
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
