package jws

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"
)

// FuzzAgainstJOSE starts from what go-jose signs with every kind of key, and
// demands that go-jose accept whatever this package does.
func FuzzAgainstJOSE(f *testing.F) {
	ed, _ := testKey()
	p256, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	p384, _ := ecdsa.GenerateKey(elliptic.P384(), rand.Reader)
	rsaKey, _ := rsa.GenerateKey(rand.Reader, 2048)
	keys := map[jose.SignatureAlgorithm]crypto.Signer{jose.EdDSA: ed, jose.ES256: p256, jose.ES384: p384, jose.RS256: rsaKey}
	verify := func(message []byte, key crypto.Signer) ([]byte, error) {
		m, err := Parse(message)
		if err != nil {
			return nil, err
		}
		spki, _ := x509.MarshalPKIXPublicKey(key.Public())
		return m.Verify(spki)
	}

	for algorithm, key := range keys {
		signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: key}, (&jose.SignerOptions{EmbedJWK: true}).WithHeader("url", "u"))
		signed, err := signer.Sign([]byte("{}"))
		if err != nil {
			f.Fatal(err)
		}
		message := []byte(signed.FullSerialize())
		for _, other := range keys {
			if _, err := verify(message, other); (err == nil) != key.Public().(interface{ Equal(crypto.PublicKey) bool }).Equal(other.Public()) {
				f.Errorf("%s under a key of type %T: %v", algorithm, other, err)
			}
		}
		f.Add(message)
		for i := 0; i < len(message); i += 7 {
			damaged := bytes.Clone(message)
			damaged[i] ^= 2
			f.Add(damaged)
		}
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		for algorithm, key := range keys {
			payload, err := verify(message, key)
			if err != nil {
				continue
			}
			signed, err := jose.ParseSignedJSON(string(message), []jose.SignatureAlgorithm{algorithm})
			if err != nil {
				t.Fatal(err)
			}
			if want, err := signed.Verify(key.Public()); err != nil || !bytes.Equal(payload, want) {
				t.Errorf("got %q, and go-jose got %q, %v", payload, want, err)
			}
		}
	})
}

// BenchmarkAgainstJOSE reads and checks a finalize request of the usual size.
func BenchmarkAgainstJOSE(b *testing.B) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	spki, _ := x509.MarshalPKIXPublicKey(key.Public())
	options := new(jose.SignerOptions).WithHeader("url", strings.Repeat("u", 100)).WithHeader("kid", strings.Repeat("k", 80))
	signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: key}, options.WithHeader("nonce", strings.Repeat("n", 22)))
	signed, _ := signer.Sign(make([]byte, 320))
	message := signed.FullSerialize()
	b.Run("own", func(b *testing.B) {
		for b.Loop() {
			m, _ := Parse([]byte(message))
			if _, err := m.Verify(spki); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("go-jose", func(b *testing.B) {
		for b.Loop() {
			m, _ := jose.ParseSignedJSON(message, []jose.SignatureAlgorithm{jose.ES256})
			public, _ := x509.ParsePKIXPublicKey(spki)
			if _, err := m.Verify(public); err != nil {
				b.Fatal(err)
			}
		}
	})
}
