package revocation

import (
	"math/big"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

const (
	rsaEncryption = "\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01" + "\x05\x00"
	usualExponent = 65537
)

// Twin returns another DER SubjectPublicKeyInfo that the same private key opens: the [Negated]
// point, or an RSA modulus with the usual exponent. It is nil if there is none.
func Twin(spki []byte) []byte {
	modulus := unusualRSA(spki)
	if modulus == nil {
		return Negated(spki)
	}
	var key, info cryptobyte.Builder
	key.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1BigInt(modulus)
		b.AddASN1Int64(usualExponent)
	})
	info.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) { b.AddBytes([]byte(rsaEncryption)) })
		b.AddASN1BitString(key.BytesOrPanic()) // A builder fails only at 4 GiB.
	})
	return info.BytesOrPanic()
}

// unusualRSA returns the modulus of an RSA key whose exponent is not the usual one, or nil.
func unusualRSA(spki cryptobyte.String) *big.Int {
	var info, algorithm, key, fields cryptobyte.String
	if !spki.ReadASN1(&info, asn1.SEQUENCE) || !info.ReadASN1(&algorithm, asn1.SEQUENCE) || string(algorithm) != rsaEncryption ||
		!info.ReadASN1BitStringAsBytes((*[]byte)(&key)) || !key.ReadASN1(&fields, asn1.SEQUENCE) {
		return nil
	}
	var exponent int
	if rest := fields; !rest.SkipASN1(asn1.INTEGER) || rest.ReadASN1Integer(&exponent) && exponent == usualExponent {
		return nil // without copying the modulus
	}
	if modulus := new(big.Int); fields.ReadASN1Integer(modulus) && modulus.Sign() > 0 {
		return modulus
	}
	return nil
}
