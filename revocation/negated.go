package revocation

import (
	"bytes"
	"crypto/elliptic"
	"math/big"
)

// Operators certify a key in one encoding only: a prefix that names its curve, and then its point.
// Parsing it would add half to the time of each verification.
const ed25519Prefix = "\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00"

var curves = []struct {
	prefix string
	elliptic.Curve
}{
	{"\x30\x59\x30\x13" + ecPublicKey + "\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x03\x42\x00\x04", elliptic.P256()},
	{"\x30\x76\x30\x10" + ecPublicKey + "\x06\x05\x2b\x81\x04\x00\x22\x03\x62\x00\x04", elliptic.P384()},
	{"\x30\x81\x9b\x30\x10" + ecPublicKey + "\x06\x05\x2b\x81\x04\x00\x23\x03\x81\x86\x00\x04", elliptic.P521()},
}

const ecPublicKey = "\x06\x07\x2a\x86\x48\xce\x3d\x02\x01"

// Negated returns the DER SubjectPublicKeyInfo of an elliptic key's negated point, or nil
// for another kind. The same private key opens both, so a listed key stands for both.
func Negated(spki []byte) []byte {
	if point, ok := bytes.CutPrefix(spki, []byte(ed25519Prefix)); ok && len(point) == 32 {
		twin := bytes.Clone(spki)
		twin[len(twin)-1] ^= 0x80 // the sign of x
		return twin
	}
	for _, curve := range curves {
		prime, size := curve.Params().P, (curve.Params().BitSize+7)/8
		if point, ok := bytes.CutPrefix(spki, []byte(curve.prefix)); ok && len(point) == 2*size {
			if y := new(big.Int).SetBytes(point[size:]); y.Sign() > 0 && y.Cmp(prime) < 0 {
				twin := bytes.Clone(spki)
				y.Sub(prime, y).FillBytes(twin[len(twin)-size:])
				return twin
			}
		}
	}
	return nil
}
