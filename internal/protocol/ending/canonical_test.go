package ending

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"math/big"
	"slices"
	"testing"
)

func rsaKey() []byte {
	der, _ := x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: new(big.Int).Lsh(big.NewInt(3), 2046), E: 65537})
	return der
}

func TestEveryEncodingOfAnRSAKeyBecomesOne(t *testing.T) {
	const algorithmEnd = 19
	key := rsaKey()
	for name, c := range map[string]struct {
		at      int
		lengths []int // the last bytes of those that grow
	}{
		"after the parameters": {algorithmEnd, []int{3, 5}},
		"after the exponent":   {len(key), []int{3, 22, 27}},
		"after the bit string": {len(key), []int{3}},
	} {
		odd := slices.Concat(key[:c.at], []byte{5, 0}, key[c.at:])
		for _, i := range c.lengths {
			odd[i] += 2
		}
		if got := Canonical(odd); !bytes.Equal(got, key) {
			t.Errorf("with a NULL %s: got %x", name, got)
		}
	}
}

func BenchmarkCanonical(b *testing.B) {
	for key := rsaKey(); b.Loop(); {
		Canonical(key)
	}
}
