package rules

import (
	"math/big"
	"math/rand/v2"
	"testing"
)

// atTheEdges returns a number below 2^bits. Most of its limbs are those at which a carry begins or ends, in runs.
// Some have only two limbs that are not zero, so that a sum can stay negative until the last carry.
func atTheEdges(random *rand.Rand, bits, limbBits int) *big.Int {
	top, limbs := uint64(1)<<(limbBits-1), bits/limbBits+1
	n, run, word := new(big.Int), 1+random.IntN(1<<random.IntN(9)), uint64(0)
	only := random.IntN(3 * limbs)
	for i := range limbs {
		if only < limbs && i != only && i != only+1 {
			word = 0
		} else if i%run == 0 || only < limbs {
			word = []uint64{0, 1, top / 2, top - 1, top, top + 1, 2*top - 1, random.Uint64N(2 * top)}[random.IntN(8)]
		}
		n.Lsh(n, uint(limbBits)).Or(n, new(big.Int).SetUint64(word))
	}
	return n.Mod(n, new(big.Int).Lsh(big.NewInt(1), uint(bits)))
}

// The powers of a whole test look random, whatever its modulus. So this one chooses what is squared, too.
func TestASquareIsRightAtTheEdgesOfItsLimbs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, k := range kernels() {
		limbBits := map[int]int{8: 52, 4: 17}[k.lanes]
		for _, bits := range []int{516, 2048, 2076, 2077, 2172, 2173, 3072, 4096} {
			radix := k.start([]*big.Int{new(big.Int).Lsh(big.NewInt(1), uint(bits-1))}).radix()
			for range 300 {
				var moduli, squares []*big.Int
				for len(moduli) < k.lanes {
					n := atTheEdges(random, bits, limbBits)
					if coprime(n.SetBit(n, 0, 1).SetBit(n, bits-1, 1), radix) {
						moduli = append(moduli, n)
					}
				}
				s, shift := k.start(moduli), limb{}
				for lane, n := range moduli {
					x := atTheEdges(random, bits+2, limbBits)
					if bound := new(big.Int).Lsh(n, 2); x.Cmp(bound) >= 0 {
						x.Sub(bound, big.NewInt(1))
					}
					s.set(lane, x)
					shift[lane] = random.Uint64N(2)
					squares = append(squares, x.Mul(x, x).Lsh(x, uint(shift[lane])))
				}
				s.square(&shift)
				for lane, n := range moduli {
					got := s.get(lane)
					off := new(big.Int).Mul(got, radix)
					if off.Sub(off, squares[lane]).Mod(off, n).Sign() != 0 || got.CmpAbs(new(big.Int).Lsh(n, 2)) >= 0 || !s.takes(lane) {
						t.Fatalf("with %d lanes, modulo %x, the square %x became %x", k.lanes, n, squares[lane], got)
					}
				}
			}
		}
	}
}
