package p256

import (
	"math/big"
	"testing"

	"filippo.io/nistec"
)

// No signer could find a point whose x is past the order, or tiny. So these keys are recovered from their signatures.
func TestItAgreesWhereXIsPastTheOrder(t *testing.T) {
	good := 0
	for _, base := range []*big.Int{new(big.Int), order} {
		for i := range int64(40) {
			r, x := big.NewInt(i+1), new(big.Int).Add(base, big.NewInt(i+1))
			nonce, err := nistec.NewP256Point().SetBytes(append([]byte{2}, bytesOf(x)...))
			if err != nil { // Half of all numbers are no point's x.
				continue
			}
			for _, digest := range []*big.Int{new(big.Int), order, random()} {
				s := random()
				key := must(nistec.NewP256Point().ScalarMult(nonce, bytesOf(s)))
				key.Add(key, baseTimes(new(big.Int).Sub(order, digest)))
				must(key.ScalarMult(key, bytesOf(new(big.Int).ModInverse(r, order))))
				if good++; !agree(t, key.Bytes(), digest, r, s) || base == order && agree(t, key.Bytes(), digest, x, s) {
					t.Errorf("x %x, digest %x", x, digest)
				}
			}
		}
	}
	if good < 60 {
		t.Errorf("only %d signatures were tried", good)
	}
}
