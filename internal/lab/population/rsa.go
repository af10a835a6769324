package population

import (
	"crypto"
	"crypto/rsa"
	"errors"
	"io"
	"math/big"
	"math/bits"
	"slices"
)

// Generating an RSA key takes about 100 ms, and signing with it 1 ms. A modulus
// that is the product of one word-sized prime from each of 32 pairs looks the
// same from outside, takes microseconds to make and to sign with, and 64 primes
// give four billion of them.
const (
	rsaFactors  = rsaBits / 64
	rsaBits     = 2048
	rsaExponent = 65537
)

// A factor is a prime, and the private exponent modulo one less.
type factor struct{ p, d uint64 }

type primePools [rsaFactors][2]factor

func (p *Population) drawPrimes() *primePools {
	pools, d := new(primePools), p.dice(primeStream, 0)
	for i := range pools {
		pools[i] = [2]factor{d.factor(), d.factor()}
	}
	return pools
}

// factor draws a prime whose top six bits are set, so that a product of 32 has
// all of their bits.
func (d *dice) factor() factor {
	for {
		p := d.next() | 0x3f<<58 | 1
		if p%rsaExponent != 1 && new(big.Int).SetUint64(p).ProbablyPrime(0) {
			return factor{p, new(big.Int).ModInverse(big.NewInt(rsaExponent), new(big.Int).SetUint64(p-1)).Uint64()}
		}
	}
}

// An account's key may not be any subject's, so the two differ in their first factor.
func (p *primePools) accountKey(n int) *rsaKey { return p.key(n << 1) }

func (p *primePools) subjectKey(n int) *rsaKey { return p.key(n<<1 | 1) }

func (p *primePools) key(n int) *rsaKey {
	k, word := &rsaKey{public: rsa.PublicKey{N: big.NewInt(1), E: rsaExponent}}, new(big.Int)
	for i := range p {
		k.factors[i] = &p[i][n>>i&1]
		k.public.N.Mul(k.public.N, word.SetUint64(k.factors[i].p))
	}
	return k
}

type rsaKey struct {
	public  rsa.PublicKey
	factors [rsaFactors]*factor
}

func (k *rsaKey) Public() crypto.PublicKey { return &k.public }

// sha256Prefix is the DigestInfo of RFC 8017, section 9.2, up to the digest.
const sha256Prefix = "\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20"

// Sign makes a PKCS #1 v1.5 signature, by Garner's algorithm.
func (k *rsaKey) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if options != crypto.SHA256 {
		return nil, errors.New("the lab's RSA keys sign only with PKCS #1 v1.5 and SHA-256")
	}
	padding := slices.Repeat([]byte{0xff}, rsaBits/8-3-len(sha256Prefix)-len(digest))
	message := new(big.Int).SetBytes(slices.Concat([]byte{1}, padding, []byte("\x00"+sha256Prefix), digest))
	signature, product := new(big.Int), big.NewInt(1)
	var p, step, quotient, rest big.Int
	reduce := func(x *big.Int) uint64 {
		quotient.QuoRem(x, &p, &rest)
		return rest.Uint64()
	}
	for _, f := range k.factors {
		p.SetUint64(f.p)
		missing, borrow := bits.Sub64(f.power(reduce(message), f.d), reduce(signature), 0)
		missing += borrow * f.p
		inverse := f.power(reduce(product), f.p-2)
		signature.Add(signature, quotient.Mul(product, step.SetUint64(f.times(missing, inverse))))
		product.Set(quotient.Mul(product, &p))
	}
	return signature.FillBytes(make([]byte, rsaBits/8)), nil
}

// times multiplies two numbers below the prime, modulo it.
func (f *factor) times(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	_, rest := bits.Div64(high, low, f.p)
	return rest
}

func (f *factor) power(base, exponent uint64) uint64 {
	result := uint64(1)
	for ; exponent > 0; exponent, base = exponent>>1, f.times(base, base) {
		if exponent&1 == 1 {
			result = f.times(result, base)
		}
	}
	return result
}
