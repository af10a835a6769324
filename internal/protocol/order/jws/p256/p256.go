// Package p256 checks ECDSA signatures by a key that signs again and again, as an ACME account's does.
//
// Most of a check multiplies the key by a number. A table of the key's multiples costs about one such
// multiplication, and more than halves each. The curve's arithmetic is that of Go's own library.
// All that is handled here is public, so none of it needs to take constant time.
package p256

import (
	"crypto/elliptic"
	"errors"
	"math/big"

	"filippo.io/nistec"
)

// The table is a comb: each step takes so many bits of the number, which are a gap apart.
const teeth, gap = 6, 43

var order = elliptic.P256().Params().N

// A table has one key's multiples, in 6 kB.
type table struct {
	key [65]byte
	// sums[i] is the sum of 2^(t*gap) times the key, for each bit t of i+1.
	sums [1<<teeth - 1]nistec.P256Point
}

// newTable takes an uncompressed point.
func newTable(point []byte) (*table, error) {
	power, err := nistec.NewP256Point().SetBytes(point)
	if err != nil || len(point) != 65 {
		return nil, errors.New("not an uncompressed point of P-256")
	}
	k := &table{key: [65]byte(point)}
	for tooth := 1; tooth < 1<<teeth; tooth *= 2 {
		for i := 0; tooth > 1 && i < gap; i++ {
			power.Double(power)
		}
		k.sums[tooth-1].Set(power)
		for i := range tooth - 1 {
			k.sums[tooth+i].Add(power, &k.sums[i])
		}
	}
	return k, nil
}

// verify follows FIPS 186-5, section 6.4.2. The signature has r and s side by side.
func (k *table) verify(digest [32]byte, signature [64]byte) bool {
	r, s := new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:])
	if r.Sign() == 0 || s.Sign() == 0 || r.Cmp(order) >= 0 || s.Cmp(order) >= 0 {
		return false
	}
	inverse := s.ModInverse(s, order)
	u, v := new(big.Int).SetBytes(digest[:]), new(big.Int).Mul(r, inverse)
	sum, _ := nistec.NewP256Point().ScalarBaseMult(u.Mod(u.Mul(u, inverse), order).FillBytes(digest[:])) // It fails only for another length.
	x, err := sum.Add(sum, k.times(v.Mod(v, order))).BytesX()
	return err == nil && u.Mod(u.SetBytes(x), order).Cmp(r) == 0
}

func (k *table) times(n *big.Int) *nistec.P256Point {
	product := nistec.NewP256Point()
	for bit := gap - 1; bit >= 0; bit-- {
		var index uint
		for tooth := range teeth {
			index |= n.Bit(tooth*gap+bit) << tooth
		}
		if product.Double(product); index > 0 {
			product.Add(product, &k.sums[index-1])
		}
	}
	return product
}
