package rules

import (
	"encoding/binary"
	"math/big"
	"slices"
)

// A kernel squares several numbers at once, one in each lane of the processor's vectors.
// With math/big, the test of RSA keys would be over half of an operator's CPU. A
// kernel sees only public numbers, and math/big confirms any key that it fails.
type kernel struct {
	lanes      int
	limbBits   int
	blockLimbs int // a number's limbs are a multiple of this
	// square sets x to (x*x / R) << shift modulo n, where R is the first number that
	// the limbs cannot hold, and at least 16n. It keeps x below 4n.
	square func(*montgomery)
}

// A limb has a word for each lane.
type limb [lanes]uint64

// A montgomery is a kernel's operands. Each number has its lanes' lowest limbs first.
type montgomery struct {
	x, n    []uint64
	t       []uint64 // scratch, three times as long
	inverse limb     // -1/n, modulo a limb
	shift   limb     // 0 or 1
}

// quickFermat returns 2^(n-1) - 1 modulo n, times some power of two, for odd n of
// one size. It returns nil if this processor has no quick way.
func quickFermat(moduli []*big.Int) (powers []*big.Int) {
	if usable := kernels(); len(usable) > 0 {
		for some := range slices.Chunk(moduli, usable[0].lanes) {
			powers = append(powers, usable[0].fermat(some)...)
		}
	}
	return powers
}

func (k kernel) limbs(bits int) int {
	blockBits := k.blockLimbs * k.limbBits
	return (bits + 4 + blockBits - 1) / blockBits * k.blockLimbs
}

// fermat returns R * (2^(n-1) - 1) modulo each n.
func (k kernel) fermat(moduli []*big.Int) []*big.Int {
	bits := moduli[0].BitLen()
	words := k.limbs(bits) * k.lanes
	memory, ones := make([]uint64, 5*words), make([]*big.Int, len(moduli))
	m := &montgomery{x: memory[:words], n: memory[words : 2*words], t: memory[2*words:]}
	for lane, n := range moduli {
		ones[lane] = new(big.Int).Lsh(big.NewInt(1), uint(k.limbs(bits)*k.limbBits))
		k.set(m.x, lane, ones[lane].Mod(ones[lane], n))
		k.set(m.n, lane, n)
		inverse := m.n[lane]
		for range 5 { // Newton's method doubles the correct bits, from three
			inverse *= 2 - m.n[lane]*inverse
		}
		m.inverse[lane] = -inverse & (1<<k.limbBits - 1)
	}
	for i := bits - 1; i > 0; i-- {
		for lane, word := range m.n[i/k.limbBits*k.lanes:][:k.lanes] {
			m.shift[lane] = word >> (i % k.limbBits) & 1
		}
		k.square(m)
	}
	m.shift = limb{} // the last bit of n-1
	k.square(m)
	powers := make([]*big.Int, len(moduli))
	for lane, n := range moduli {
		power := k.get(m.x, lane)
		powers[lane] = power.Sub(power, ones[lane]).Mod(power, n)
	}
	return powers
}

// set writes a number that the limbs can hold.
func (k kernel) set(x []uint64, lane int, n *big.Int) {
	bytes := n.FillBytes(make([]byte, len(x)/k.lanes*k.limbBits/8+8))
	for i, bit := lane, 0; i < len(x); i, bit = i+k.lanes, bit+k.limbBits {
		x[i] = binary.BigEndian.Uint64(bytes[len(bytes)-8-bit/8:]) >> (bit % 8) & (1<<k.limbBits - 1)
	}
}

func (k kernel) get(x []uint64, lane int) *big.Int {
	bytes := make([]byte, len(x)/k.lanes*k.limbBits/8+8)
	for i, bit := lane, 0; i < len(x); i, bit = i+k.lanes, bit+k.limbBits {
		word := bytes[len(bytes)-8-bit/8:]
		binary.BigEndian.PutUint64(word, binary.BigEndian.Uint64(word)|x[i]<<(bit%8))
	}
	return new(big.Int).SetBytes(bytes)
}
