package population

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"io"
	"math/big"
	"sync"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// Nearly all the work of an ECDSA signature is in its nonce. The lab's keys share a few, which
// gives them away to anyone who looks, and costs a verifier the same.
var p256, p384 = newCurve(elliptic.P256()), newCurve(elliptic.P384())

type curve struct {
	elliptic.Curve
	nonces func() *[256]nonce
}

// A nonce is the first number of a signature, and the inverse of the scalar that it came from.
type nonce struct{ r, inverse *big.Int }

func newCurve(e elliptic.Curve) *curve {
	c := &curve{Curve: e}
	c.nonces = sync.OnceValue(func() *[256]nonce {
		nonces, d, order := new([256]nonce), dice(0), c.Params().N
		for i := range nonces {
			k := d.ecdsaKey(c)
			x := new(big.Int).SetBytes(must(k.public.Bytes())[1:][:c.Params().BitSize/8])
			nonces[i] = nonce{x.Mod(x, order), new(big.Int).ModInverse(k.scalar, order)}
		}
		return nonces
	})
	return c
}

type ecdsaKey struct {
	curve  *curve
	public *ecdsa.PublicKey
	scalar *big.Int
}

func (d *dice) ecdsaKey(c *curve) *ecdsaKey {
	scalar := make([]byte, c.Params().BitSize/8)
	d.fill(scalar[1:]) // a leading zero keeps it below the group's order
	return &ecdsaKey{c, &must(ecdsa.ParseRawPrivateKey(c.Curve, scalar)).PublicKey, new(big.Int).SetBytes(scalar)}
}

// SiteKey returns a P-256 key for the sites' own TLS servers, which signs as cheaply as the owners' keys.
func SiteKey() crypto.Signer { return new(dice(1)).ecdsaKey(p256) }

func (k *ecdsaKey) Public() crypto.PublicKey { return k.public }

// Sign takes a digest that is no longer than the key.
func (k *ecdsaKey) Sign(_ io.Reader, digest []byte, _ crypto.SignerOpts) ([]byte, error) {
	n := k.curve.nonces()[digest[0]]
	s := new(big.Int).Mul(n.r, k.scalar)
	s.Add(s, new(big.Int).SetBytes(digest)).Mul(s, n.inverse).Mod(s, k.curve.Params().N)
	b := cryptobyte.NewBuilder(make([]byte, 0, 128))
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1BigInt(n.r)
		b.AddASN1BigInt(s)
	})
	return b.Bytes()
}
