package revocation

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"math/big"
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

func TestNegatedIsThePointOfTheNegatedScalar(t *testing.T) {
	for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P384(), elliptic.P521()} {
		spki := func(scalar int64) []byte {
			d := new(big.Int).Mod(big.NewInt(scalar), curve.Params().N)
			key, err := ecdsa.ParseRawPrivateKey(curve, d.FillBytes(make([]byte, (curve.Params().BitSize+7)/8)))
			if err != nil {
				t.Fatal(err)
			}
			der, _ := x509.MarshalPKIXPublicKey(key.Public())
			return der
		}
		for scalar := int64(1); scalar < 20; scalar++ {
			if !bytes.Equal(Negated(spki(scalar)), spki(-scalar)) {
				t.Errorf("%s, scalar %d", curve.Params().Name, scalar)
			}
		}
	}
}
