//go:build !purego

package rules

import "math/big"

// A montgomery squares eight numbers with AVX-512's IFMA. R is the first number that its limbs cannot
// hold, and at least 16n. Each number has its lanes' lowest limbs first.
type montgomery struct {
	x, n, t []limb // t is scratch, three times as long
	inverse limb   // -1/n, modulo a limb
}

const (
	montgomeryBits  = 52 // in a limb
	montgomeryBlock = 10 // a number's limbs are a multiple of this
)

func newMontgomery(moduli []*big.Int) squarer {
	const blockBits = montgomeryBlock * montgomeryBits
	limbs := (moduli[0].BitLen() + 4 + blockBits - 1) / blockBits * montgomeryBlock
	memory := make([]limb, 5*limbs)
	m := &montgomery{x: memory[:limbs], n: memory[limbs : 2*limbs], t: memory[2*limbs:]}
	for lane, n := range moduli {
		setLimbs(m.n, lane, n)
		inverse := m.n[0][lane]
		for range 5 { // Newton's method doubles the correct bits, from three
			inverse *= 2 - m.n[0][lane]*inverse
		}
		m.inverse[lane] = -inverse & (1<<montgomeryBits - 1)
	}
	return m
}

func (m *montgomery) square(shift *limb) {
	squareIFMA(&m.x[0][0], &m.n[0][0], &m.t[0][0], len(m.x), &m.inverse, shift)
}

func (m *montgomery) radix() *big.Int {
	return new(big.Int).Lsh(big.NewInt(1), uint(len(m.x)*montgomeryBits))
}

func (m *montgomery) takes(int) bool { return true }

func (m *montgomery) set(lane int, x *big.Int) { setLimbs(m.x, lane, x) }

func setLimbs(z []limb, lane int, x *big.Int) {
	for i, word := range cut(x, len(z), montgomeryBits) {
		z[i][lane] = word
	}
}

func (m *montgomery) get(lane int) *big.Int {
	x, word := new(big.Int), new(big.Int)
	for i := len(m.x) - 1; i >= 0; i-- {
		x.Lsh(x, montgomeryBits).Add(x, word.SetUint64(m.x[i][lane]))
	}
	return x
}

//go:noescape
func squareIFMA(x, n, t *uint64, limbs int, inverse, shift *limb)
