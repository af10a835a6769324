package request

import (
	"bytes"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/base64"
	"math/big"

	"github.com/lantern-trust/lantern/mtc"
)

// Token returns the challenge token for one name of an order, as the request
// spells it: a wildcard keeps its "*.". Everyone derives the token, so no
// operator can choose one that the site already serves for another order.
func Token(order mtc.Hash, name string) string {
	b := append(make([]byte, 0, 320), "lantern/v1 token\x00"...)
	return digest(append(append(b, order[:]...), name...))
}

// KeyAuthorization returns the challenge response of RFC 8555, section 8.1.
func KeyAuthorization(token, thumbprint string) string { return token + "." + thumbprint }

// TXTValue returns the record that answers a dns-01 challenge (RFC 8555,
// section 8.4).
func TXTValue(keyAuthorization string) string { return digest([]byte(keyAuthorization)) }

// DER gives each of these key types one encoding: a prefix, then the point.
const (
	ed25519Prefix = "\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00"
	p256Prefix    = "\x30\x59\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x03\x42\x00\x04"
	p384Prefix    = "\x30\x76\x30\x10\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x05\x2b\x81\x04\x00\x22\x03\x62\x00\x04"

	rsaAlgorithm  = "\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00"
	rsa2048Prefix = "\x30\x82\x01\x22" + rsaAlgorithm + "\x03\x82\x01\x0f\x00\x30\x82\x01\x0a\x02\x82\x01\x01\x00"
	rsa3072Prefix = "\x30\x82\x01\xa2" + rsaAlgorithm + "\x03\x82\x01\x8f\x00\x30\x82\x01\x8a\x02\x82\x01\x81\x00"
	rsa4096Prefix = "\x30\x82\x02\x22" + rsaAlgorithm + "\x03\x82\x02\x0f\x00\x30\x82\x02\x0a\x02\x82\x02\x01\x00"
	rsaSuffix     = "\x02\x03\x01\x00\x01"
)

// Thumbprint returns the RFC 7638 thumbprint of an account key. Every operator
// computes one for every request, so it writes the JWK straight from the DER,
// and leaves checking that a point is on its curve to [Verifier].
func Thumbprint(accountSPKI []byte) (string, error) {
	jwk := make([]byte, 0, 768)
	member := func(before string, value []byte) {
		jwk = base64.RawURLEncoding.AppendEncode(append(jwk, before...), value)
	}
	if x, ok := point(accountSPKI, ed25519Prefix, 32); ok {
		member(`{"crv":"Ed25519","kty":"OKP","x":"`, x)
	} else if xy, ok := point(accountSPKI, p256Prefix, 64); ok {
		member(`{"crv":"P-256","kty":"EC","x":"`, xy[:32])
		member(`","y":"`, xy[32:])
	} else if xy, ok := point(accountSPKI, p384Prefix, 96); ok {
		member(`{"crv":"P-384","kty":"EC","x":"`, xy[:48])
		member(`","y":"`, xy[48:])
	} else if n, ok := usualModulus(accountSPKI); ok {
		member(`{"e":"AQAB","kty":"RSA","n":"`, n)
	} else {
		key, _, err := parseAccount(accountSPKI)
		if err != nil {
			return "", err
		}
		rsaKey, ok := key.(*rsa.PublicKey)
		if !ok {
			return "", errAccountType
		}
		member(`{"e":"`, big.NewInt(int64(rsaKey.E)).Bytes())
		member(`","kty":"RSA","n":"`, rsaKey.N.Bytes())
	}
	return digest(append(jwk, `"}`...)), nil
}

func point(spki []byte, prefix string, size int) ([]byte, bool) {
	if len(spki) != len(prefix)+size || string(spki[:len(prefix)]) != prefix {
		return nil, false
	}
	return spki[len(prefix):], true
}

// usualModulus returns the modulus of an RSA key of a usual size whose exponent is 65537.
func usualModulus(spki []byte) ([]byte, bool) {
	spki, usual := bytes.CutSuffix(spki, []byte(rsaSuffix))
	for i, prefix := range [...]string{rsa2048Prefix, rsa3072Prefix, rsa4096Prefix} {
		if n, ok := point(spki, prefix, 256+128*i); ok {
			return n, usual && n[0] >= 0x80 // or the zero before it is not DER
		}
	}
	return nil, false
}

func digest(b []byte) string {
	sum := sha256.Sum256(b)
	return string(base64.RawURLEncoding.AppendEncode(make([]byte, 0, 43), sum[:]))
}

// AccountDigest returns the accountdigest of a dns-persist-01 record. The domain "*" stands for any.
func AccountDigest(domain, thumbprint, accountURL string) string {
	return "sha-256/" + digest(append([]byte{byte(len(domain))}, domain+thumbprint+accountURL...))
}
