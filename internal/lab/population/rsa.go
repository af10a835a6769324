package population

import (
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/binary"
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

// A factor is a prime, and the private exponent modulo one less. Its other numbers are in Montgomery's form, times 2^64.
type factor struct {
	p, d     uint64
	pInverse uint64                // modulo 2^64
	one, top uint64                // 1 and 2^64
	padding  uint64                // a message with a digest of zeros
	inverses [rsaFactors][2]uint64 // of the other pairs' primes, and 1 for its own pair
}

type primePools [rsaFactors][2]factor

func (p *Population) drawPrimes() *primePools {
	pools, d := new(primePools), p.dice(primeStream, 0)
	for i := range pools {
		pools[i] = [2]factor{d.factor(), d.factor()}
	}
	for i := range 2 * rsaFactors {
		pools[i/2][i%2].prepare(pools, i/2)
	}
	return pools
}

// factor draws a prime whose top six bits are set, so that a product of 32 has
// all of their bits.
func (d *dice) factor() factor {
	for {
		p := d.next() | 0x3f<<58 | 1
		if p%rsaExponent != 1 && new(big.Int).SetUint64(p).ProbablyPrime(0) {
			return factor{p: p, d: new(big.Int).ModInverse(big.NewInt(rsaExponent), new(big.Int).SetUint64(p-1)).Uint64()}
		}
	}
}

func (f *factor) prepare(pools *primePools, pair int) {
	// The DigestInfo of RFC 8017, section 9.2, up to the digest.
	const sha256Prefix = "\x30\x31\x30\x0d\x06\x09\x60\x86\x48\x01\x65\x03\x04\x02\x01\x05\x00\x04\x20"
	p, top := new(big.Int).SetUint64(f.p), new(big.Int).Lsh(big.NewInt(1), 64)
	form := func(n *big.Int) uint64 { return new(big.Int).Mod(new(big.Int).Mul(n, top), p).Uint64() }
	ones := slices.Repeat([]byte{0xff}, rsaBits/8-3-len(sha256Prefix)-sha256.Size)
	f.padding = form(new(big.Int).SetBytes(slices.Concat([]byte{1}, ones, []byte("\x00"+sha256Prefix), make([]byte, sha256.Size))))
	f.pInverse, f.one, f.top = new(big.Int).ModInverse(p, top).Uint64(), form(big.NewInt(1)), form(top)
	for i := range 2 * rsaFactors {
		if f.inverses[i/2][i%2] = f.one; i/2 != pair {
			f.inverses[i/2][i%2] = form(new(big.Int).ModInverse(new(big.Int).SetUint64(pools[i/2][i%2].p), p))
		}
	}
}

// An account's key may not be any subject's, so the two differ in their first factor.
func (p *primePools) accountKey(n int) *rsaKey { return p.key(n << 1) }

func (p *primePools) subjectKey(n int) *rsaKey { return p.key(n<<1 | 1) }

func (p *primePools) key(n int) *rsaKey {
	k, word := &rsaKey{choices: n, public: rsa.PublicKey{N: big.NewInt(1), E: rsaExponent}}, new(big.Int)
	for i := range p {
		k.factors[i] = &p[i][n>>i&1]
		k.public.N.Mul(k.public.N, word.SetUint64(k.factors[i].p))
	}
	return k
}

type rsaKey struct {
	public  rsa.PublicKey
	choices int // a bit for each pair
	factors [rsaFactors]*factor
}

func (k *rsaKey) Public() crypto.PublicKey { return &k.public }

// Sign makes a PKCS #1 v1.5 signature, by the Chinese remainder theorem. Each step is taken for all factors, whose products then overlap in the processor.
func (k *rsaKey) Sign(_ io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	if options != crypto.SHA256 {
		return nil, errors.New("the lab's RSA keys sign only with PKCS #1 v1.5 and SHA-256")
	}
	var powers [rsaFactors][4]uint64 // of the message
	var roots [rsaFactors]uint64
	for i, f := range k.factors {
		var m uint64
		for word := range slices.Chunk(digest, 8) {
			m = f.plus(f.times(m, f.top), f.times(binary.BigEndian.Uint64(word), f.top))
		}
		m = f.plus(m, f.padding)
		powers[i], roots[i] = [4]uint64{f.one, m, f.times(m, m), f.times(m, f.times(m, m))}, f.one
	}
	for bit := 62; bit >= 0; bit -= 2 {
		for i, f := range k.factors {
			square := f.times(roots[i], roots[i])
			roots[i] = f.times(f.times(square, powers[i][f.d>>bit&3]), square)
		}
	}
	for pair := range rsaFactors {
		for i, f := range k.factors {
			roots[i] = f.times(roots[i], f.inverses[pair][k.choices>>pair&1])
		}
	}
	// The signature is the sum of each of those times all other primes.
	room := func() *big.Int { return new(big.Int).SetBits(make([]big.Word, 0, 2*rsaFactors)) }
	signature, product, a, b := room(), room().SetUint64(1), room(), room()
	var word big.Int
	for i, f := range k.factors {
		a.Mul(product, word.SetUint64(f.times(roots[i], 1)))
		signature.Add(a, b.Mul(signature, word.SetUint64(f.p)))
		product, a = a.Mul(product, &word), product
	}
	return a.Mod(signature, k.public.N).FillBytes(make([]byte, rsaBits/8)), nil
}

// times is Montgomery's product. One of the numbers must be below the prime.
func (f *factor) times(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	multiple, _ := bits.Mul64(low*f.pInverse, f.p)
	return f.minus(high, multiple)
}

func (f *factor) plus(a, b uint64) uint64 { return f.minus(a, f.p-b) }

func (f *factor) minus(a, b uint64) uint64 {
	difference, borrow := bits.Sub64(a, b, 0)
	return difference + -borrow&f.p
}
