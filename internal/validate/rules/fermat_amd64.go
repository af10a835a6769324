//go:build !purego

package rules

import (
	"math/big"
	"math/bits"

	"golang.org/x/sys/cpu"
)

// With math/big, the test of RSA keys would be nearly half of an operator's CPU. So there
// is a path for processors that multiply eight pairs of 52-bit limbs at a time. It
// handles only public numbers, and a failure is confirmed by math/big.

const (
	limbBits   = 52
	limbMask   = 1<<limbBits - 1
	blockLimbs = 10 // two blocks of sums and one of factors fill the registers
	blockBits  = blockLimbs * limbBits
)

type (
	limb  [lanes]uint64    // the same limb of each lane's number
	block [blockLimbs]limb // lowest limb first; a number is a slice of blocks, likewise
)

// multiplyAdd adds a*b to t, and carries nothing between limbs.
//
//go:noescape
func multiplyAdd(t *[2]block, a, b *block)

// cancel finds the q for which t + q*n ends in a block of zeros, and leaves the rest
// of that sum in t[1]. inverse is -1/n modulo 2^52.
//
//go:noescape
func cancel(t *[2]block, q, n *block, inverse *limb)

// double doubles so many limbs of t.
//
//go:noescape
func double(t *block, limbs int)

// carry sets so many limbs of x to t << shift, with 52 bits in each.
//
//go:noescape
func carry(x, t *block, limbs int, shift *limb)

// quickFermat returns 2^(n-1) - 1 modulo n, times some power of two, for up to
// eight odd n of one size. It returns nil if this processor has no quick way.
func quickFermat(moduli []*big.Int) []*big.Int {
	if !cpu.X86.HasAVX512IFMA {
		return nil
	}
	size := moduli[0].BitLen()
	blocks := (size + 4 + blockBits - 1) / blockBits // R is at least 16n
	memory := make([]block, 4*blocks+1)
	x, ones := memory[:blocks], make([]*big.Int, len(moduli))
	m := montgomery{n: memory[blocks : 2*blocks], t: memory[2*blocks : 4*blocks], q: &memory[4*blocks]}
	for lane, n := range moduli {
		ones[lane] = new(big.Int).Lsh(big.NewInt(1), uint(blocks*blockBits))
		setLane(x, lane, ones[lane].Mod(ones[lane], n))
		setLane(m.n, lane, n)
		low := m.n[0][0][lane]
		inverse := low
		for range 5 { // Newton's method doubles the correct bits, from three
			inverse *= 2 - low*inverse
		}
		m.inverse[lane] = -inverse & limbMask
	}
	for i := size - 1; i > 0; i-- {
		var shift limb
		for lane, word := range &m.n[i/blockBits][i%blockBits/limbBits] {
			shift[lane] = word >> (i % limbBits) & 1
		}
		m.square(x, &shift)
	}
	m.square(x, new(limb)) // the last bit of n-1 is zero
	powers := make([]*big.Int, len(moduli))
	for lane, n := range moduli {
		power := getLane(x, lane)
		powers[lane] = power.Sub(power, ones[lane]).Mod(power, n)
	}
	return powers
}

// A montgomery works modulo each lane's n, with R the first number that n's blocks cannot hold.
type montgomery struct {
	n       []block
	inverse limb
	t       []block // scratch, twice as long as n
	q       *block  // scratch
}

// square sets x to (x*x / R) << shift, where a shift is 0 or 1. It keeps x below 4n.
func (m *montgomery) square(x []block, shift *limb) {
	sums := func(i int) *[2]block { return (*[2]block)(m.t[i:]) }
	clear(m.t)
	for i := range x {
		for j := range i {
			multiplyAdd(sums(i+j), &x[i], &x[j])
		}
	}
	double(&m.t[1], (len(m.t)-2)*blockLimbs)
	for i := range x {
		multiplyAdd(sums(2*i), &x[i], &x[i])
	}
	for i := range x {
		cancel(sums(i), m.q, &m.n[0], &m.inverse)
		for j := 1; j < len(x); j++ {
			multiplyAdd(sums(i+j), m.q, &m.n[j])
		}
	}
	carry(&x[0], &m.t[len(x)], len(x)*blockLimbs, shift)
}

func setLane(x []block, lane int, n *big.Int) {
	words := make([]big.Word, len(x)*blockBits/bits.UintSize+2)
	copy(words, n.Bits())
	for i := range len(x) * blockLimbs {
		word, offset := i*limbBits/bits.UintSize, i*limbBits%bits.UintSize
		x[i/blockLimbs][i%blockLimbs][lane] = uint64(words[word]>>offset|words[word+1]<<(bits.UintSize-offset)) & limbMask
	}
}

func getLane(x []block, lane int) *big.Int {
	words := make([]big.Word, len(x)*blockBits/bits.UintSize+2)
	for i := range len(x) * blockLimbs {
		word, offset := i*limbBits/bits.UintSize, i*limbBits%bits.UintSize
		value := big.Word(x[i/blockLimbs][i%blockLimbs][lane])
		words[word] |= value << offset
		words[word+1] |= value >> (bits.UintSize - offset)
	}
	return new(big.Int).SetBits(words)
}
