package population

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"math/big"
	"sync"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/request"
)

// Account is a site owner's account.
type Account struct {
	Key        crypto.Signer
	SPKI       []byte
	Thumbprint string
}

// Account returns the account that asks for the site's certificate.
func (p *Population) Account(s *Site) *Account { return p.account(s.account) }

// OtherAccount returns an account that is not the site's.
func (p *Population) OtherAccount(s *Site) *Account { return p.account(s.account ^ 1) }

// account derives an account on first use. Those with odd numbers are P-256.
func (p *Population) account(n int) *Account {
	if a := p.accounts[n].Load(); a != nil {
		return a
	}
	d, a := p.dice(accountStream, uint64(n)), new(Account)
	if n%2 == 1 {
		a.Key = d.ecdsaKey(elliptic.P256())
	} else {
		a.Key = d.ed25519Key()
	}
	a.SPKI = must(x509.MarshalPKIXPublicKey(a.Key.Public()))
	a.Thumbprint = must(request.Thumbprint(a.SPKI))
	p.accounts[n].Store(a)
	return a
}

func (d *dice) ecdsaKey(curve elliptic.Curve) *ecdsa.PrivateKey {
	scalar := make([]byte, curve.Params().BitSize/8)
	d.fill(scalar[1:]) // a leading zero keeps it below the group's order
	return must(ecdsa.ParseRawPrivateKey(curve, scalar))
}

func (d *dice) ed25519Key() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	d.fill(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// SubjectKeys makes a different subject key for each site, in microseconds.
// They are well formed, and worthless: their private halves are no secret.
type SubjectKeys struct {
	population *Population
	types      []string
	primes     [rsaFactors][]*big.Int
}

// Generating an RSA key takes about 100 ms. A modulus that is the product of
// one prime from each of four pools looks the same from outside, and 256 small
// primes give 16 million of them.
const (
	rsaFactors  = 4
	rsaPoolSize = 64
	rsaBits     = 2048
)

// SubjectKeys prepares the keys. With RSA among them it takes about a CPU-second.
func (p *Population) SubjectKeys() *SubjectKeys {
	k := &SubjectKeys{population: p, types: scenario.KeyTypes()}
	if p.load.Keys["rsa2048"] == 0 {
		return k
	}
	var pools sync.WaitGroup
	for i := range k.primes {
		pools.Go(func() {
			d := p.dice(primeStream, uint64(i))
			for range rsaPoolSize {
				k.primes[i] = append(k.primes[i], d.largePrime(rsaBits/rsaFactors))
			}
		})
	}
	pools.Wait()
	return k
}

// largePrime returns a prime whose top three bits are set, so that a product
// of four has all of their bits.
func (d *dice) largePrime(bits int) *big.Int {
	for b := make([]byte, bits/8); ; {
		d.fill(b)
		b[0], b[len(b)-1] = b[0]|0xe0, b[len(b)-1]|1
		if n := new(big.Int).SetBytes(b); n.ProbablyPrime(0) {
			return n
		}
	}
}

// Signer returns a P-256 key for a site that must sign a certificate request.
func (k *SubjectKeys) Signer(s *Site) crypto.Signer {
	d := k.population.dice(keyStream, uint64(s.Serial))
	return d.ecdsaKey(elliptic.P256())
}

// SPKI returns the site's subject key. That of an ACME site is its Signer's.
func (k *SubjectKeys) SPKI(s *Site) []byte {
	d := k.population.dice(keyStream, uint64(s.Serial))
	var key crypto.PublicKey
	switch keyType := k.types[s.keyType]; {
	case s.ACME || keyType == "p256":
		key = k.Signer(s).Public()
	case keyType == "p384":
		key = d.ecdsaKey(elliptic.P384()).Public()
	case keyType == "ed25519":
		key = d.ed25519Key().Public()
	case keyType == "rsa2048":
		key = k.rsaKey(s.Serial)
	default:
		return d.mldsa44SPKI()
	}
	return must(x509.MarshalPKIXPublicKey(key))
}

// rsaKey repeats a modulus only among sites that are 16 million apart.
func (k *SubjectKeys) rsaKey(serial Serial) *rsa.PublicKey {
	n := serial.Index()
	for batch := range serial.Batch() {
		n += k.population.Count(batch)
	}
	modulus := big.NewInt(1)
	for _, pool := range k.primes {
		modulus.Mul(modulus, pool[n%rsaPoolSize])
		n /= rsaPoolSize
	}
	return &rsa.PublicKey{N: modulus, E: 65537}
}

// mldsa44SPKI draws an ML-DSA-44 public key. Any 1,312 bytes are one.
func (d *dice) mldsa44SPKI() []byte {
	key := make([]byte, 1312)
	d.fill(key)
	return must(asn1.Marshal(struct {
		Algorithm pkix.AlgorithmIdentifier
		Key       asn1.BitString
	}{
		pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{2, 16, 840, 1, 101, 3, 4, 3, 17}},
		asn1.BitString{Bytes: key, BitLength: 8 * len(key)},
	}))
}

// must is for operations on keys that this package has just made.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
