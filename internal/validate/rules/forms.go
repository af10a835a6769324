package rules

import (
	"crypto/rsa"
	"crypto/x509"
	"fmt"
	"math/big"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lantern-trust/lantern/revocation"
)

// A list of compromised keys has the hash of one SubjectPublicKeyInfo, and a private key
// opens several. [Twin] finds the other that is usual, and [OneForm] rules out the rest.

// Twin returns another DER SubjectPublicKeyInfo that the same private key opens: the
// modulus with the usual exponent, or the negated point. It is nil if there is none.
func Twin(spki []byte) []byte {
	algorithm, key, _ := splitKey(spki)
	switch algorithm {
	case algorithmRSA:
		if n, ok := unusualRSA(key); ok {
			twin, _ := x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: n, E: usualE}) // nil if it fails
			return twin
		}
	case algorithmP256, algorithmP384, algorithmEd25519:
		return revocation.Negated(spki)
	}
	return nil
}

// OneForm refuses, for a certificate, an RSA key with an unusual exponent. If it were
// listed, no hash would show that another key has its modulus.
func OneForm(spki []byte) error {
	if algorithm, key, _ := splitKey(spki); algorithm == algorithmRSA {
		if _, unusual := unusualRSA(key); unusual {
			return fmt.Errorf("the RSA exponent of a certificate's key must be %d; make a new key", usualE)
		}
	}
	return nil
}

func unusualRSA(key []byte) (modulus *big.Int, _ bool) {
	var fields cryptobyte.String
	var exponent int
	if input := cryptobyte.String(key); input.ReadASN1(&fields, asn1.SEQUENCE) && fields.SkipASN1(asn1.INTEGER) &&
		fields.ReadASN1Integer(&exponent) && exponent == usualE {
		return nil, false // without copying the modulus
	}
	n, e, ok := parseRSA(key)
	return n, ok && e.Cmp(big.NewInt(usualE)) != 0
}
