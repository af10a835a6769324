package jws

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"
)

func TestAKeyIsRefusedForItsOwnFault(t *testing.T) {
	const unsupported = "must be Ed25519"
	zeros := func(n int) string { return base64.RawURLEncoding.EncodeToString(make([]byte, n)) }
	point := func(x, y int) string {
		return fmt.Sprintf(`{"kty":"EC","crv":"P-256","x":%q,"y":%q}`, zeros(x), zeros(y))
	}
	key, _ := testKey()
	private, _ := jose.JSONWebKey{Key: key}.MarshalJSON()
	for jwk, want := range map[string]string{
		point(31, 32):              "wrong length for x",
		point(32, 33):              "wrong length for y",
		point(32, 32):              "not on declared curve",
		`{"kty":"RSA","e":"AQAB"}`: "missing n/e",
		`[]`:                       "malformed",
		string(private):            "private",
		`{"kty":"oct","k":"AA"}`:   unsupported,
		`{"kty":"AKP"}`:            unsupported,
		`{"kty":"EC","crv":"secp256k1","x":"AA","y":"AA"}`: unsupported,
		`{"kty":"OKP","crv":"Ed448","x":"AA"}`:             unsupported,
	} {
		_, err := ParseKey([]byte(jwk))
		if !errors.Is(err, ErrKey) || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), unsupported) != (want == unsupported) {
			t.Errorf("%s: got %q, want %q", jwk, err, want)
		}
	}
}

func TestASignatureIsRefusedForItsOwnFault(t *testing.T) {
	for _, c := range []struct {
		curve     elliptic.Curve
		algorithm string
		size      int
		want      string
	}{
		{elliptic.P521(), "ES256", 64, "must be Ed25519"},
		{elliptic.P384(), "ES256", 96, "needs ES384"},
		{elliptic.P256(), "ES256", 71, "has 71 bytes"}, // as in DER
		{elliptic.P256(), "ES256", 64, "not signed by"},
	} {
		key, _ := ecdsa.GenerateKey(c.curve, rand.Reader)
		spki, _ := x509.MarshalPKIXPublicKey(key.Public())
		m := Message{algorithm: c.algorithm, signature: make([]byte, c.size)}
		if _, err := m.Verify(spki); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s under %s: got %q, want %q", c.algorithm, c.curve.Params().Name, err, c.want)
		}
	}
}
