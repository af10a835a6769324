package population

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509/pkix"
	"encoding/asn1"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
)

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
}

// SubjectKeys prepares the keys.
func (p *Population) SubjectKeys() *SubjectKeys {
	return &SubjectKeys{population: p, types: scenario.KeyTypes()}
}

func (k *SubjectKeys) dice(s *Site) dice {
	return k.population.dice(keyStream, uint64(s.Attempt)<<56|uint64(s.Serial))
}

// Signer returns the site's subject key.
func (k *SubjectKeys) Signer(s *Site) crypto.Signer {
	d := k.dice(s)
	switch k.types[s.keyType] {
	case "p384":
		return d.ecdsaKey(p384)
	case "ed25519":
		return d.ed25519Key()
	case "rsa2048":
		return k.rsaKey(s)
	case "ml-dsa-44":
		var seed [mldsa44.SeedSize]byte
		d.fill(seed[:])
		public, key := mldsa44.NewKeyFromSeed(&seed)
		return keyPair{key, public}
	}
	return d.ecdsaKey(p256)
}

// A keyPair keeps a public key that its signer would compute each time.
type keyPair struct {
	crypto.Signer
	public crypto.PublicKey
}

func (k keyPair) Public() crypto.PublicKey { return k.public }

// SPKI returns the site's subject key. That of an ACME site is its Signer's.
func (k *SubjectKeys) SPKI(s *Site) []byte {
	if k.types[s.keyType] == "ml-dsa-44" && !s.ACME {
		d := k.dice(s)
		return d.mldsa44SPKI()
	}
	return must(acmeclient.SPKI(k.Signer(s)))
}

// rsaKey repeats a modulus only among sites that are a million apart.
func (k *SubjectKeys) rsaKey(s *Site) *rsaKey {
	const apart = 1_000_003
	n := s.Serial.Index() + s.Attempt*apart
	for batch := range s.Serial.Batch() {
		n += k.population.Count(batch)
	}
	return k.population.primes().subjectKey(n)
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
