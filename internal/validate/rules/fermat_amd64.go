//go:build !purego

package rules

import (
	"math/big"

	"golang.org/x/sys/cpu"
)

// With math/big, the test of RSA-2048 keys is a quarter of a busy front door's CPU.
// So that one size has a path for processors that multiply 52-bit limbs eight at a
// time. It handles only public numbers, and a failure is confirmed by math/big.

const (
	limbBits = 52
	limbMask = 1<<limbBits - 1
)

// limbs is a number of up to 2,080 bits, lowest limb first, and then a zero.
type limbs [41]uint64

// montgomerySquare sets x to x*x / 2^2080 modulo n, where inverse is -1/n modulo
// 2^52. Given an x below 4n, the result is below 2n, in limbs of up to 60 bits.
//
//go:noescape
func montgomerySquare(x, n *limbs, inverse uint64)

// quickFermat returns 2^(n-1) - 1 modulo an odd n, times some power of two. It
// returns nil if this processor or size has no quick way.
func quickFermat(n *big.Int) *big.Int {
	if !cpu.X86.HasAVX512IFMA || n.BitLen() != 2048 {
		return nil
	}
	one := new(big.Int).Lsh(big.NewInt(1), 40*limbBits)
	one.Mod(one, n)
	x, modulus := toLimbs(one), toLimbs(n)
	inverse := modulus[0]
	for range 5 { // Newton's method doubles the correct bits, from three
		inverse *= 2 - modulus[0]*inverse
	}
	exponent := new(big.Int).SetBit(n, 0, 0)
	for i := exponent.BitLen() - 1; i >= 0; i-- {
		montgomerySquare(&x, &modulus, -inverse&limbMask)
		double, carry := exponent.Bit(i), uint64(0)
		for j := range x {
			carry += x[j] << (double & 1)
			x[j], carry = carry&limbMask, carry>>limbBits
		}
	}
	power := new(big.Int)
	for j := len(x) - 1; j >= 0; j-- {
		power.Lsh(power, limbBits).Add(power, new(big.Int).SetUint64(x[j]))
	}
	return power.Sub(power, one).Mod(power, n)
}

func toLimbs(n *big.Int) (l limbs) {
	rest := new(big.Int).Set(n)
	for i := 0; rest.Sign() > 0; i++ {
		l[i] = uint64(rest.Bits()[0]) & limbMask
		rest.Rsh(rest, limbBits)
	}
	return l
}
