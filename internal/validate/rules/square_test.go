package rules

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

// atTheEdges returns a number below 2^bits. Most of its limbs are those at which a carry begins or ends, in runs.
// Some have only two limbs that are not zero, so that a sum can stay negative until the last carry.
func (k kernel) atTheEdges(random *rand.Rand, bits int) *big.Int {
	top := uint64(1) << (k.limbBits - 1)
	n, run, word := new(big.Int), 1+random.IntN(1<<random.IntN(9)), uint64(0)
	only := random.IntN(3 * k.limbs(bits))
	for i := range k.limbs(bits) {
		if only < k.limbs(bits) && i != only && i != only+1 {
			word = 0
		} else if i%run == 0 || only < k.limbs(bits) {
			word = []uint64{0, 1, top / 2, top - 1, top, top + 1, 2*top - 1, random.Uint64N(2 * top)}[random.IntN(8)]
		}
		n.Lsh(n, uint(k.limbBits)).Or(n, new(big.Int).SetUint64(word))
	}
	return n.Mod(n, new(big.Int).Lsh(big.NewInt(1), uint(bits)))
}

// The powers of a whole test look random, whatever its modulus. So this one chooses what is squared, too.
func TestASquareIsRightAtTheEdgesOfItsLimbs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, k := range kernels() {
		for _, bits := range []int{516, 2048, 2076, 2077, 3072, 4096} {
			words := k.limbs(bits) * k.lanes
			m := &montgomery{x: make([]uint64, words), n: make([]uint64, words), t: make([]uint64, 3*words)}
			radix := new(big.Int).Lsh(big.NewInt(1), uint(k.limbBits))
			for range 300 {
				var moduli, squares []*big.Int
				for lane := range k.lanes {
					n, x := k.atTheEdges(random, bits), k.atTheEdges(random, bits+2)
					bound := new(big.Int).Lsh(n.SetBit(n, 0, 1).SetBit(n, bits-1, 1), 2)
					if x.Cmp(bound) >= 0 {
						x.Sub(bound, big.NewInt(1))
					}
					k.set(m.n, lane, n)
					k.set(m.x, lane, x)
					m.inverse[lane], m.shift[lane] = new(big.Int).ModInverse(new(big.Int).Sub(radix, new(big.Int).Mod(n, radix)), radix).Uint64(), random.Uint64N(2)
					moduli, squares = append(moduli, n), append(squares, x.Mul(x, x).Lsh(x, uint(m.shift[lane])))
				}
				k.square(m)
				for lane, n := range moduli {
					got := k.get(m.x, lane)
					off := new(big.Int).Lsh(got, uint(k.limbs(bits)*k.limbBits))
					if off.Sub(off, squares[lane]).Mod(off, n).Sign() != 0 || got.Cmp(new(big.Int).Lsh(n, 2)) >= 0 {
						t.Fatalf("with %d lanes, modulo %x, the square %x became %x", k.lanes, n, squares[lane], got)
					}
				}
			}
		}
	}
}
