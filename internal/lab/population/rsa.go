package population

import (
	"crypto"
	"crypto/rsa"
	"errors"
	"io"
	"math/big"
	"slices"
	"sync"
)

// Generating an RSA key takes about 100 ms. A modulus that is the product of
// one prime from each of four pools looks the same from outside, and 256 small
// primes give 16 million of them.
const (
	rsaFactors  = 4
	rsaPoolSize = 64
	rsaBits     = 2048
	rsaExponent = 65537
	// The first few primes of the last pool are kept for accounts, whose keys
	// may not be any subject's.
	accountPrimes = 8
)

type primePools [rsaFactors][]*big.Int

// drawPrimes takes about a CPU-second.
func (p *Population) drawPrimes() *primePools {
	pools := new(primePools)
	var drawing sync.WaitGroup
	for i := range pools {
		drawing.Go(func() {
			d := p.dice(primeStream, uint64(i))
			for range rsaPoolSize {
				pools[i] = append(pools[i], d.largePrime(rsaBits/rsaFactors))
			}
		})
	}
	drawing.Wait()
	return pools
}

// largePrime returns a prime whose top three bits are set, so that a product
// of four has all of their bits.
func (d *dice) largePrime(bits int) *big.Int {
	for b := make([]byte, bits/8); ; {
		d.fill(b)
		b[0], b[len(b)-1] = b[0]|0xe0, b[len(b)-1]|1
		n := new(big.Int).SetBytes(b)
		if n.ProbablyPrime(0) && new(big.Int).Mod(n, big.NewInt(rsaExponent)).Int64() != 1 {
			return n
		}
	}
}

func (p *primePools) accountKey(n int) *rsaKey { return p.key(n, p[rsaFactors-1][:accountPrimes]) }

func (p *primePools) subjectKey(n int) *rsaKey { return p.key(n, p[rsaFactors-1][accountPrimes:]) }

func (p *primePools) key(n int, lastPool []*big.Int) *rsaKey {
	k := &rsaKey{public: rsa.PublicKey{N: big.NewInt(1), E: rsaExponent}}
	for i, pool := range p {
		if i == rsaFactors-1 {
			pool = lastPool
		}
		k.primes[i], n = pool[n%len(pool)], n/len(pool)
		k.public.N.Mul(k.public.N, k.primes[i])
	}
	return k
}

// An rsaKey signs by its four factors, which crypto/rsa does ten times slower.
type rsaKey struct {
	public rsa.PublicKey
	primes [rsaFactors]*big.Int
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
	one := big.NewInt(1)
	signature, product := new(big.Int), big.NewInt(1)
	for _, p := range k.primes {
		d := new(big.Int).ModInverse(big.NewInt(rsaExponent), new(big.Int).Sub(p, one))
		step := new(big.Int).Exp(message, d, p)
		step.Sub(step, signature).Mul(step, new(big.Int).ModInverse(product, p)).Mod(step, p)
		signature.Add(signature, step.Mul(step, product))
		product.Mul(product, p)
	}
	return signature.FillBytes(make([]byte, rsaBits/8)), nil
}
