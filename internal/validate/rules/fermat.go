package rules

import (
	"math/big"
	"math/bits"
	"slices"
)

// A kernel squares several numbers at once, one in each lane of the processor's vectors.
// With math/big, the test of RSA keys would be over half of an operator's CPU. A
// kernel sees only public numbers, and math/big confirms any key that it fails.
type kernel struct {
	lanes int
	start func(moduli []*big.Int) squarer // for odd moduli of one size
}

// kernelBits is the size of the largest modulus for which every kernel is exact.
const kernelBits = 4096

// A squarer has a number x and a modulus n in each lane.
type squarer interface {
	// radix returns R.
	radix() *big.Int
	// takes reports whether n is coprime to R. If not, the lane's x means nothing.
	takes(lane int) bool
	// set takes an x from 0 to 4n.
	set(lane int, x *big.Int)
	get(lane int) *big.Int
	// square sets x to (x*x / R) << shift modulo n, where shift is 0 or 1. It keeps x within 4n of zero.
	square(shift *limb)
}

// A limb has a word for each lane.
type limb [lanes]uint64

// quickFermat returns what [kernel.fermat] does, for any number of odd moduli of
// one size. It returns nil if this processor has no quick way.
func quickFermat(moduli []*big.Int) (powers []*big.Int) {
	if usable := kernels(); len(usable) > 0 && moduli[0].BitLen() <= kernelBits {
		for some := range slices.Chunk(moduli, usable[0].lanes) {
			powers = append(powers, usable[0].fermat(some)...)
		}
	}
	return powers
}

// fermat returns R * (2^(n-1) - 1) modulo each n. It fails an n that shares a factor with R, by returning zero.
func (k kernel) fermat(moduli []*big.Int) []*big.Int {
	s, ones := k.start(moduli), make([]*big.Int, len(moduli))
	for lane, n := range moduli {
		ones[lane] = new(big.Int).Mod(s.radix(), n)
		s.set(lane, ones[lane])
	}
	var shift limb
	for i := moduli[0].BitLen() - 1; i > 0; i-- {
		for lane, n := range moduli {
			shift[lane] = uint64(n.Bits()[uint(i)/bits.UintSize]) >> (uint(i) % bits.UintSize) & 1
		}
		s.square(&shift)
	}
	s.square(&limb{}) // the last bit of n-1
	powers := make([]*big.Int, len(moduli))
	for lane, n := range moduli {
		if powers[lane] = new(big.Int); s.takes(lane) {
			powers[lane].Sub(s.get(lane), ones[lane]).Mod(powers[lane], n)
		}
	}
	return powers
}
