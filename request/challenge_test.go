package request_test

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"math/big"
	"testing"

	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func rsaKey(bits uint, e int) []byte {
	n := new(big.Int).Lsh(big.NewInt(1), bits-1)
	return must(x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: n.Add(n, big.NewInt(12345)), E: e}))
}

// Each key is tried whole, cut short, and with each of its bytes changed.
func TestRSAThumbprintsAgreeWithJOSE(t *testing.T) {
	expected := func(spki []byte) string {
		key, _ := x509.ParsePKIXPublicKey(spki)
		if k, ok := key.(*rsa.PublicKey); !ok || k.N.BitLen() < 2048 || k.N.BitLen() > 4096 {
			return ""
		}
		return base64.RawURLEncoding.EncodeToString(must((&jose.JSONWebKey{Key: key}).Thumbprint(crypto.SHA256)))
	}
	for _, bits := range []uint{2047, 2048, 2049, 3072, 4096, 4097} {
		for _, e := range []int{3, 65537, 65539} {
			key := rsaKey(bits, e)
			variants := [][]byte{key, append(bytes.Clone(key), 0)}
			for i := range key {
				changed := bytes.Clone(key)
				changed[i] ^= 0x80
				variants = append(variants, changed, key[:i])
			}
			for _, spki := range variants {
				if got, _ := request.Thumbprint(spki); got != expected(spki) {
					t.Fatalf("%x has the thumbprint %q, want %q", spki, got, expected(spki))
				}
			}
		}
	}
}

// BenchmarkRSARequest has what an operator does several times for a request with RSA keys.
func BenchmarkRSARequest(b *testing.B) {
	p, _ := policytest.New(policy.Policy{}, 7)
	key := rsaKey(2048, 65537)
	r := &request.Request{Method: request.HTTP01, Account: key, Key: key, Names: []string{"site.test", "www.site.test"}, Salt: make([]byte, 32), Proof: make([]byte, 600)}
	for name, do := range map[string]func(){
		"Thumbprint": func() { must(request.Thumbprint(key)) },
		"OrderID":    func() { r.OrderID(p) },
		"Append":     func() { r.Append(nil) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				do()
			}
		})
	}
}
