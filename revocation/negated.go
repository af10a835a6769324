package revocation

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"math/big"
)

// Negated returns the DER SubjectPublicKeyInfo of an elliptic key's negated point, or nil
// for another kind. The same private key opens both, so a listed key stands for both.
func Negated(spki []byte) []byte {
	key, err := x509.ParsePKIXPublicKey(spki)
	if err != nil {
		return nil
	}
	switch key := key.(type) {
	case *ecdsa.PublicKey:
		curve, twin := key.Params(), bytes.Clone(spki)
		encoded := twin[len(twin)-(curve.BitSize+7)/8:]
		y := new(big.Int).SetBytes(encoded)
		y.Sub(curve.P, y).FillBytes(encoded)
		return twin
	case ed25519.PublicKey:
		twin := bytes.Clone(spki)
		twin[len(twin)-1] ^= 0x80 // the sign of x
		return twin
	}
	return nil
}
