package revocation

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"testing"
)

func FuzzNegated(f *testing.F) {
	for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P384(), elliptic.P521()} {
		key, _ := ecdsa.GenerateKey(curve, rand.Reader)
		spki, _ := x509.MarshalPKIXPublicKey(key.Public())
		offCurve := bytes.Clone(spki)
		offCurve[len(spki)-1] ^= 1
		f.Add(spki)
		f.Add(offCurve)
	}
	f.Fuzz(func(t *testing.T, spki []byte) {
		if twin := Negated(spki); twin != nil && (bytes.Equal(twin, spki) || !bytes.Equal(Negated(twin), spki)) {
			t.Errorf("%x is not the negation of %x", twin, spki)
		}
	})
}
